#!/usr/bin/env bash
# Compiles src/ into wasm/, and ts/ into dist/. `npm run build` runs it.
set -euo pipefail
cd "$(dirname "$0")"

rm -rf dist wasm
cargo build --locked --profile browser --target wasm32-unknown-unknown
wasm-bindgen --target web --remove-name-section --out-dir wasm --out-name core \
  "${CARGO_TARGET_DIR:-../../target}/wasm32-unknown-unknown/browser/splitsum_browser.wasm"
printf 'export const base64 = "%s";\n' "$(base64 <wasm/core_bg.wasm | tr -d '\n')" >wasm/base64.js
echo 'export const base64: string;' >wasm/base64.d.ts
tsc
cp ../../LICENSE .
