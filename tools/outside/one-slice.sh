#!/bin/bash
# one-slice.sh SPLITSUM: a short slice must make `collect` exit with 1 (docs/guides/slices.md). No faults.
S=$(realpath $1); D=$(mktemp -d -p $PWD); cd $D; export HOME=$D
printf '[[task]]\nname="t"\ndap=18\nvdaf={type="count"}\ntime_precision="1h"\nmin_batch_size=2\npublic_by={c=["a","b"]}\n' > t.toml
$S local up --dir D --tasks t.toml --shards 2 --set cores=2 >/dev/null
for c in a b; do $S upload t --dir D --at "2h ago" --public-by c=$c 1 >/dev/null; done
for filter in "" "--public-by c=a"; do SECONDS=0; timeout 45 $S collect t --dir D --at "2h ago" $filter; echo "'$filter': exit $? after $SECONDS s"; done
$S local down --dir D >/dev/null; cd ..; rm -rf $D
