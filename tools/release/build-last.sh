#!/usr/bin/env bash
# Builds the last release from this repository's history, under the absolute folder $1, and prints its binary's path.
set -euo pipefail

# The commit of release 0.8.0.
RELEASE=326bf794

mkdir -p "$1/$RELEASE"
git -C "$(dirname "$0")/../.." archive "$RELEASE" | tar -x -C "$1/$RELEASE"
cd "$1/$RELEASE"
CARGO_INCREMENTAL=0 cargo build --locked --bin splitsum --target-dir target >&2
echo "$PWD/target/debug/splitsum"
