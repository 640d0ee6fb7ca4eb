#!/usr/bin/env bash
# Builds the Python package's wheel, installs it outside this repository, and checks its types. Then it runs its tests, its cases, its
# README's example and the tutorial, on clusters of the command $1. It publishes nothing.
set -euo pipefail
splitsum=$(realpath "$1")
package=$(realpath "$(dirname "$0")/../../crates/python")

outside=$(mktemp -d)
trap 'rm -r "$outside"' EXIT
cd "$outside"
python3 -m venv venv
PATH=$outside/venv/bin:$PATH
ln -s "$splitsum" venv/bin/splitsum

pip install --quiet duckdb-cli==2.0.1 matplotlib==3.11.2 maturin==1.17.3 mypy==2.5.0
maturin build --locked --manifest-path "$package/Cargo.toml" --out .
pip install --quiet --no-index splitsum-*.whl
mypy --strict --package splitsum
stubtest splitsum._core
# The files run side by side, since they mostly wait.
basename -a "$package"/tests/test_*.py |
  xargs --max-procs 0 --max-args 1 python -B -m unittest discover --verbose --start-directory "$package/tests" --pattern
SPLITSUM_PYTHON=$outside/venv/bin/python "$package/../../tests/cases/run" "$splitsum" --needing "the Python package"
