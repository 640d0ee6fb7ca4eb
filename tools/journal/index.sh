#!/usr/bin/env bash
# Writes the journal's index, from each file's title.
set -euo pipefail
cd "$(dirname "$0")/../../journal"
export LC_ALL=C
shopt -s extglob

list() {
  printf '\n## %s\n\n' "$1"
  awk 'FNR == 1 { sub(/^# /, ""); print "- [" $0 "](" FILENAME ")" }' "${@:2}"
}

{
  cat <<'TEXT'
# The journal

Each file records one design decision or one check: the problem, the options with their numbers, the wrong guesses, and
the choice. A file describes the code as it was then. [The manual](../README.md#the-manual) describes it as it is now.
`tools/journal/index.sh` writes this page.
TEXT
  list "Decisions and checks" !(bug-*|README).md
  list Bugs bug-*.md
} >README.md
