#!/usr/bin/env bash
# Checks that the unmodified @divviup/dap client gets exact totals from two running clusters.
set -euo pipefail
SPLITSUM=$(realpath "${1:?usage: interop/run.sh PATH_TO_SPLITSUM}")
cd "$(dirname "$0")"

npm ci --silent
npm run --silent lint
npm run --silent build

LOCAL_DIR=$(mktemp -d)
trap '"$SPLITSUM" local down --dir "$LOCAL_DIR"; rm -rf "$LOCAL_DIR"' EXIT
"$SPLITSUM" local up --dir "$LOCAL_DIR" --tasks tasks.toml
cat "$LOCAL_DIR"/{leader,helper}/ca.pem >"$LOCAL_DIR/both.pem"
SPLITSUM=$SPLITSUM LOCAL_DIR=$LOCAL_DIR NODE_EXTRA_CA_CERTS=$LOCAL_DIR/both.pem node --test dist/divviup.test.js
