#!/usr/bin/env bash
# Checks two running clusters against @divviup/dap, Chromium, Firefox and Prometheus. Further arguments name tests in src/.
set -euo pipefail
SPLITSUM=$(realpath "${1:?usage: interop/run.sh PATH_TO_SPLITSUM}")
cd "$(dirname "$0")"

# Names what is missing before anything starts.
if (($# == 1)); then hash node npm chromium firefox-esr nginx prometheus promtool; fi

npm ci --silent
npm run --silent lint
npm run --silent build

# Runs the tests named in $1 on new clusters. Further arguments go to `local up`.
on_new_clusters() (
  LOCAL_DIR=$(mktemp -d)
  trap '"$SPLITSUM" local down --dir "$LOCAL_DIR"; rm -rf "$LOCAL_DIR"' EXIT
  "$SPLITSUM" local up --dir "$LOCAL_DIR" "${@:2}"
  cat "$LOCAL_DIR"/{leader,helper}/ca.pem >"$LOCAL_DIR/both.pem"
  export SPLITSUM LOCAL_DIR NODE_EXTRA_CA_CERTS=$LOCAL_DIR/both.pem
  for name in $1; do
    node --test "dist/$name.test.js"
  done
)

shift
# The status test comes last on its clusters, since it stops nodes. Firefox gets clusters with the stock tasks.
names=${*:-divviup monitoring browser status outage figures firefox}
others=${names//firefox/}
others=${others//outage/}
others=${others//figures/}
others=${others//package/}
if [[ $others == *[a-z]* ]]; then on_new_clusters "$others" --tasks tasks.toml; fi
if [[ $names == *outage* ]]; then on_new_clusters outage --many-tasks 1000; fi
if [[ $names == *figures* ]]; then on_new_clusters figures --tasks tasks.toml; fi
if [[ $names == *firefox* ]]; then on_new_clusters firefox; fi
# tools/package/browser.sh asks for this one, once it has installed the package in $SITE.
if [[ $names == *package* ]]; then
  node --input-type module -e 'console.log((await import("./dist/package-tasks.js")).taskFile)' >"$SITE/tasks.toml"
  for engine in ${ENGINES:-chromium firefox}; do
    ENGINE=$engine on_new_clusters package --tasks "$SITE/tasks.toml" --shards 2
  done
fi
