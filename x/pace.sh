#!/bin/bash
X=$PWD/../candidate/x; F=$PWD/../candidate/target/release/splitsum; B=$PWD/target/release/splitsum; O=$(mktemp -d)
export PYTHONPATH=$PWD/../candidate/tests/cases
loads() { local cpus=$1; shift; for one in "$@"; do
  echo "${one%%:*}|$(timeout 80 taskset -c $cpus $X/../tools/figures/loads.py $B " ${one#*:}" --fleet $F --seconds 6 | tail -n1 | cut -d'|' -f2,3,4,6,7,14 | cut -c1-90)"; done; }
loads 0-15 "bulk60k:--mode bulk --rate 60000" "h2-60k:--mode http2 --rate 60000" "browsers10k:--mode browser --dap 9 --rate 10000" \
  "pings2k:--task ping --rate 2000 --mode http2" "pool3k:--rate 3000" "relay3k:--mode ohttp --rate 3000" "h2-20k:--mode http2 --rate 20000" > $O/a 2>&1 &
{ timeout 130 taskset -c 16-31 python3 $X/pools $B 2>&1 | tail -n1 | cut -c1-300; timeout 40 taskset -c 16-31 python3 $X/refusals $B 2>&1 | tail -n1 | cut -c1-200; timeout 60 taskset -c 16-31 python3 $PYTHONPATH/http/relay-rides-out-a-stall $B 2>&1 | tail -n1 | cut -c1-100; } > $O/b &
wait
cat $O/a $O/b
