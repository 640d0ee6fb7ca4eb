#!/bin/bash
# run.sh NAME [storm.py's options]: one storm on the newest binary. Its verdict goes to NAME.out.
cd "$(dirname "$0")"; name=$1; shift; mkdir -p runs
commit=$(cut -c1-8 "$SPLITSUM.commit"); [ -e s-$commit ] || { cp "$SPLITSUM" s-$commit.$$ && mv s-$commit.$$ s-$commit; }
{ echo "$(date +%T) $commit load $(cut -d' ' -f1 /proc/loadavg): $*"
  PYTHONPATH=$PWD/site timeout -s KILL 900 python3 -B recorder/storm.py s-$commit target/release/chk runs/$name "$@"; echo "exit $? at $(date +%T)"; } > runs/$name.out 2>&1
