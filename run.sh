#!/bin/bash
S=$PWD/target/release/splitsum; D=$(mktemp -d -p /var/tmp)
b(){ n=$1 c=$2; shift 2; taskset -c $c timeout 100 $S bench --json --dir $D --cores 4 "$@" 2>$D/$n.err | python3 -c "
import json,sys
try: f=json.load(sys.stdin)
except Exception: print('$n FAILED',open('$D/$n.err').read()[-100:]); sys.exit()
print('$n %.1f L%.1f H%.1f up%.0f/s mem%.0f pend%.0f'%(f['cpu_us_per_report'],f['leader_cpu_us_per_report'],f['helper_cpu_us_per_report'],f['uploads_per_sec'],f['peak_memory_bytes']/1e6,f['oldest_pending_secs']))"; }
A=0-11 B=12-23 C=24-31
P="--task ping --rate 3000 --workers 8 --mode http2"; L="$P --slices 800 --uneven --seconds 50"
b slices $A $L & NO_NOTES=1 b slices-no-notes $B $L &
b ping $C $P --seconds 20; b bulk $C --mode bulk --rate 60000 --workers 4 --seconds 12 --late 0.3; b tasks $C --many-tasks 500 --uneven --mode http2 --rate 10000 --workers 4 --seconds 10; wait
rm -rf $D
