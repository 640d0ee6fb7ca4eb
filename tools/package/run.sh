#!/usr/bin/env bash
# Checks that the client library can be used from outside this repository. It publishes nothing.
#
# It packages the library and the crates under it. Then it compiles the first Rust example of docs/guides/clients.md in a new
# project, whose only dependency is the line that the same page gives, and with it that of docs/guides/recorder.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
root=$PWD
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$root/target/package-check}

outside=$(mktemp -d)
trap 'rm -r "$outside"' EXIT

# Cargo's own verification keeps the first copy that it sees of each version, so a second run would build the client
# against stale packages. The packages are unpacked and compiled here instead.
cargo package --locked --allow-dirty --no-verify -p splitsum-dap -p splitsum-transport -p splitsum-client
for name in dap transport client; do
  version=$(cargo pkgid -p "splitsum-$name" | sed 's/.*@//')
  mkdir "$outside/$name"
  tar -xzf "$CARGO_TARGET_DIR/package/splitsum-$name-$version.crate" -C "$outside/$name" --strip-components 1
done
cargo check --manifest-path "$outside/client/Cargo.toml" \
  --config "patch.crates-io.splitsum-dap.path='$outside/dap'" \
  --config "patch.crates-io.splitsum-transport.path='$outside/transport'"

if cargo tree --locked -p splitsum-client --edges normal --prefix none | grep '^splitsum-crypto '; then
  echo "the client library must not link the server's cryptography" >&2
  exit 1
fi

# Prints the first block of code in the language $1 of the guide $2, and fails if there is none.
first_block() {
  awk -v fence="\`\`\`$1" '
    inside && $0 == "```" { found = 1; exit }
    inside { print }
    index($0, fence) == 1 { inside = 1 }
    END { if (!found) { print FILENAME " has no block that opens with " fence >"/dev/stderr"; exit 1 } }
  ' "$root/docs/guides/$2.md"
}

dependency=$(first_block toml clients | sed '/^\[dependencies\]$/d; /^$/d')
if [[ $dependency != splitsum-client* || $dependency == *$'\n'* ]]; then
  echo "docs/guides/clients.md must give splitsum-client as the only dependency" >&2
  exit 1
fi

# The manual's path assumes that the project lies beside a clone named splitsum.
ln -s "$root" "$outside/splitsum"
mkdir -p "$outside/example/src"
cd "$outside/example"
printf '[package]\nname = "example"\nedition = "2024"\n\n[dependencies]\n%s\n' "$dependency" >Cargo.toml
{
  echo '#![allow(dead_code)]'
  echo 'mod recorder;'
  first_block rust clients
} >src/lib.rs
first_block rust recorder >src/recorder.rs
# The repository's versions of other crates, so that the result does not change with the registry.
cp "$root/Cargo.lock" .
cargo check
echo "The client library packages, and the manual's example compiles."
