#!/usr/bin/env bash
# Lints and packs the browser package, and installs it outside this repository. Then it runs its tests, its cases and its README's
# example in Chromium and Firefox, on clusters of the command $1. It publishes nothing.
set -euo pipefail
splitsum=$(realpath "$1")
root=$(realpath "$(dirname "$0")/../..")

SITE=$(mktemp -d)
export SITE
trap 'rm -r "$SITE"' EXIT

cd "$root/crates/browser"
cargo clippy --locked --target wasm32-unknown-unknown -- -D warnings
npm ci --silent
npm run --silent lint
npm run --silent build
npm pack --pack-destination "$SITE"

cd "$SITE"
echo '{ "type": "module" }' >package.json
npm install --silent --offline ./splitsum-*.tgz
awk '/^```/ { inside = $0 == "```js"; next } inside' node_modules/splitsum/README.md >example.js
"$root/crates/browser/node_modules/.bin/tsc" --noEmit --strict --checkJs --module nodenext --target es2022 example.js
"$root/tools/interop/run.sh" "$splitsum" package
SPLITSUM_NPM=$SITE "$root/tests/cases/run" "$splitsum" --needing "the npm package"
