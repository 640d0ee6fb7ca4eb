#!/bin/bash
# Measures what one install's day costs as the reference ping, against the same 50 values as separate reports, and what 800 uneven
# slices cost against one task. Every total is checked. It takes about five minutes, and needs 16 cores and jq.
#
# Usage: bench.sh SPLITSUM [BASELINE]     The nodes of BASELINE take the separate reports. By default it is SPLITSUM.
set -euo pipefail
splitsum=$1 baseline=${2:-$1}

separate=(--binary "$baseline" --rate 20000 --seconds 20)
for _ in {1..20}; do separate+=(--task '{ type = "histogram", length = 32 }'); done
for _ in {1..15}; do
  separate+=(--task '{ type = "sum", max = 255 }' --task '{ type = "sumvec", length = 8, max = 255 }')
done
# The reports of quiet slices wait for up to 16 s, so a shorter run would not be a steady one.
ping=(--task ping --rate 3000 --seconds 50 --workers 8)

bench() { "$splitsum" bench --json "$@"; }
{
  bench "${separate[@]}" --mode browser
  bench "${separate[@]}" --mode http2
  bench "${ping[@]}" --mode browser
  bench "${ping[@]}" --mode http2
  bench "${ping[@]}" --mode http2 --slices 800 --uneven
} | jq --slurp --raw-output '
  def row($name; $was; $is): "| \($name) | \($was | round) | \($is | round) | \($is / $was * 1000 | round / 1000) |";
  . as [$browsers, $http2, $ping_browsers, $ping, $slices]
  | "| For one install and day | 50 reports | One ping | Ratio |",
    "|---|--:|--:|--:|",
    row("Uploaded, in bytes"; 50 * $http2.report_bytes; $ping.report_bytes),
    row("CPU from browsers, in µs"; 50 * $browsers.cpu_us_per_report; $ping_browsers.cpu_us_per_report),
    row("CPU over HTTP/2, in µs"; 50 * $http2.cpu_us_per_report; $ping.cpu_us_per_report),
    row("Between the operators, in bytes"; 50 * $http2.operators_bytes_per_report; $ping.operators_bytes_per_report),
    "",
    "| For one ping | One task | 800 slices | Ratio |",
    "|---|--:|--:|--:|",
    row("CPU over HTTP/2, in µs"; $ping.cpu_us_per_report; $slices.cpu_us_per_report)'
