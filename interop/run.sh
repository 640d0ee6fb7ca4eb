#!/usr/bin/env bash
# Checks two running clusters against @divviup/dap, Chromium and Prometheus. Further arguments name tests in src/.
set -euo pipefail
SPLITSUM=$(realpath "${1:?usage: interop/run.sh PATH_TO_SPLITSUM}")
cd "$(dirname "$0")"

# Names what is missing before anything starts.
if (($# == 1)); then hash node npm chromium prometheus promtool; fi

npm ci --silent
npm run --silent lint
npm run --silent build

LOCAL_DIR=$(mktemp -d)
trap '"$SPLITSUM" local down --dir "$LOCAL_DIR"; rm -rf "$LOCAL_DIR"' EXIT
"$SPLITSUM" local up --dir "$LOCAL_DIR" --tasks tasks.toml
cat "$LOCAL_DIR"/{leader,helper}/ca.pem >"$LOCAL_DIR/both.pem"
export SPLITSUM LOCAL_DIR NODE_EXTRA_CA_CERTS=$LOCAL_DIR/both.pem
shift
# The status test comes last, since it stops nodes.
for name in ${*:-divviup monitoring browser status}; do
  node --test "dist/$name.test.js"
done
