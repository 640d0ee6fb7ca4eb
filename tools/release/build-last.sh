#!/usr/bin/env bash
# Builds the last release from this repository's history, under the absolute folder $1, and prints its binary's path.
# Beside it goes 0.7.0's, which makes tasks that later releases must keep and would not make.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/../..")
folder=$1/releases
mkdir -p "$folder"
exec 9>"$folder/lock"
flock 9

# Builds the version $1, whose commit is $2.
build() {
  [[ ! -f $folder/splitsum-$1 ]] || return 0
  mkdir -p "$folder/$2"
  git -C "$repository" archive "$2" | tar -x -C "$folder/$2"
  CARGO_INCREMENTAL=0 cargo build --locked --bin splitsum --manifest-path "$folder/$2/Cargo.toml" --target-dir "$folder/target" >&2
  mv "$folder/target/debug/splitsum" "$folder/splitsum-$1"
}

build 0.7.0 f3045f90
build 0.8.0 326bf794
rm -rf "$folder/target"
echo "$folder/splitsum-0.8.0"
