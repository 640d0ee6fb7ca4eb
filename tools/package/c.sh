#!/usr/bin/env bash
# Installs the C library outside this repository. Then it runs its tests and its README's example, on clusters of the command $1.
# It publishes nothing.
set -euo pipefail
splitsum=$(realpath "$1")
crates=$(realpath "$(dirname "$0")/../../crates")

PREFIX=$(mktemp -d)
export PREFIX
trap 'rm -r "$PREFIX"' EXIT
"$crates/c/install.sh" "$PREFIX"
mkdir "$PREFIX/bin"
ln -s "$splitsum" "$PREFIX/bin/splitsum"
PATH=$PREFIX/bin:$PATH

# The library must export just what the header declares.
diff <(grep -oP '^\w.*\b\Ksplitsum_\w+(?=\()' "$PREFIX/include/splitsum.h" | sort) \
  <(nm --dynamic --defined-only --just-symbols "$PREFIX/lib/libsplitsum.so" | sort)
PYTHONPATH=$crates/python/tests python3 -B -m unittest discover --verbose --start-directory "$crates/c/tests"
