#!/bin/bash
S=$PWD/target/release/splitsum; D=$(mktemp -d -p /var/tmp)
b(){ n=$1 c=$2; shift 2; taskset -c $c timeout 110 $S bench --json --dir $D --cores 4 "$@" 2>$D/$n.err | python3 -c "
import json,sys
try: f=json.load(sys.stdin)
except Exception: print('$n FAILED',open('$D/$n.err').read()[-100:]); sys.exit()
print('$n %.1f L%.0f H%.0f up%.0f/s mem%.0f pend%.0f op%.0f B%.0f'%(f['cpu_us_per_report'],f['leader_cpu_us_per_report'],f['helper_cpu_us_per_report'],f['uploads_per_sec'],f['peak_memory_bytes']/1e6,f['oldest_pending_secs'],f.get('operators_bytes_per_report') or 0,f.get('report_bytes',0)))"; }
h(){ printf '[[task]]\nname="h"\ndap=18\ntime_precision="1h"\nmin_batch_size=50\nmax_report_age="10h"\nvdaf={type="histogram",length=%s}\n' $1 > $D/$1.toml
 b h$1-single $4 --tasks $D/$1.toml --rate $2 --seconds 8 --workers 3 --mode http2; b h$1-bulk $4 --tasks $D/$1.toml --rate $2 --seconds 8 --workers 3 --mode bulk --bulk-size $3; }
A=0-11 B=12-23 C=24-31
if [ -d tools/pings ]; then
 P="--task ping --rate 3000 --workers 8"; L="$P --mode http2 --slices 800 --uneven --seconds 50"
 b slices $A $L & OLD_WAIT=1 OLD_BUSY=1 b slices-old $B $L &
 b ping $C $P --mode http2 --seconds 15; b ping-browser $C $P --mode browser --seconds 10; h 1000 2000 200 $C; wait
 OLD_WAIT=1 b slices-oldwait $A $L & FEWER=1 b slices-fewer $B $L &
 h 2500 800 90 $C; h 10000 200 24 $C; wait; h 100000 30 2 $A
else
 T=(); for _ in {1..20}; do T+=(--task '{type="histogram",length=32}'); done
 for _ in {1..15}; do T+=(--task '{type="sum",max=255}' --task '{type="sumvec",length=8,max=255}'); done
 b sep $A "${T[@]}" --rate 20000 --seconds 12 --mode http2 & b sep-browser $B "${T[@]}" --rate 10000 --seconds 12 --mode browser &
 h 1000 2000 200 $C; wait
fi
rm -rf $D
