#!/usr/bin/env bash
# Builds a release with profile-guided optimisation, under the absolute folder $1, and prints its binary's path.
# It builds once with counters, runs two local clusters for a minute, and builds again (journal/decisions/release-profile.md).
# It saves a few percent of the CPU. It is not the default, since it takes two builds and a tool that Rust does not ship by default.
# Use it for a fleet that is large enough for that to matter.
# LLVM_PROFDATA names an llvm-profdata of the LLVM version that `rustc -vV` gives.
set -euo pipefail

# Cargo calls this script in place of rustc, for the workspace's own crates. The cryptography gets no profile, since with one
# the compiler may turn a selection by a secret into a branch.
if [[ -v SPLITSUM_PROFILE_FLAG ]]; then
  [[ ${CARGO_CRATE_NAME:-} == splitsum_crypto ]] || set -- "$@" "$SPLITSUM_PROFILE_FLAG"
  exec "$@"
fi

out=$1 script=$(realpath "$0") profdata=${LLVM_PROFDATA:-llvm-profdata}
splitsum=$out/release/splitsum
"$profdata" merge --version >/dev/null
cd "$(dirname "$script")/../.."

build() {
  cargo clean --release --workspace --target-dir "$out"
  SPLITSUM_PROFILE_FLAG=$1 RUSTC_WORKSPACE_WRAPPER=$script cargo build --release --locked --target-dir "$out"
} >&2

fleet() { "$splitsum" fleet --dir "$work/local" --seconds 8 "$@" >/dev/null; }

build -Cprofile-generate
work=$(mktemp -d)
# Only the nodes' counts are wanted. They write them when they stop.
export LLVM_PROFILE_FILE=$work/other.profraw
trap '"$splitsum" local down --dir "$work/local" >/dev/null; rm -rf "$work"' EXIT
LLVM_PROFILE_FILE=$work/nodes/%p.profraw "$splitsum" local up --dir "$work/local" >/dev/null
fleet --mode bulk --rate 20000 page-load errors
fleet --mode http2 --rate 20000
fleet --mode pooled --rate 3000
fleet --mode ohttp --rate 10000
fleet --mode browser --rate 2000
"$splitsum" local down --dir "$work/local" >/dev/null
"$profdata" merge -o "$out/splitsum.profdata" "$work/nodes"
build "-Cprofile-use=$out/splitsum.profdata"
echo "$splitsum"
