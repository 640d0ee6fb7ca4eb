#!/bin/bash
# The storms for a final build, one after another. About 25 minutes. `final.sh NAME...` runs only those.
cd "$(dirname "$0")"; common="--shards 2 --rate 60 --long 3"; old="--earlier $SPLITSUM_RELEASED --quiet 70 --slices 30 --round 30"
declare -A runs=(
  [all]="--seed 11 --seconds 170 --quiet 20 --fast 8 --slices 90 --round 100 --installs 8 --faults kill,reboot,whole,wipe,restore,pause,isolate,apart,driver,driver,narrow --chores pause,rotate,backup,split"
  [upL]="--seed 12 --seconds 170 $old --first leader --faults kill,pause,wipe,isolate,driver --chores pause,rotate,backup"
  [upH]="--seed 13 --seconds 170 $old --first helper --faults kill,pause,wipe,isolate,driver --chores pause,rotate,backup"
  [loseH]="--seed 14 --seconds 130 --patience 90 --quiet 10 --slices 30 --round 30 --lose helper --faults kill,pause,wipe,isolate,driver --chores pause"
  [loseL]="--seed 15 --seconds 130 --patience 90 --quiet 10 --slices 30 --round 30 --installs 4 --lose leader --faults kill,pause,wipe,driver --chores pause"
)
for name in ${@:-all upL upH loseH loseL}; do ./run.sh final-$name $common ${runs[$name]}; cat runs/final-$name.out; done
