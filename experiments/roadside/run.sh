#!/usr/bin/env bash
# Runs the stadium on small stations: once for each line of standard input, which is a name and then
# further flags for the benchmark. Prints a row for each run, and leaves the reports in OUT.
#
#   experiments/roadside/list.sh 0.1 | sudo AT_ONCE=6 experiments/roadside/run.sh ./gridline OUT
#
# The nodes' data goes to SCRATCH, by default in memory: each real station would have a disk of its own.
set -u
gridline=$1 out=$2 started=0
mkdir -p "$out"
while read -r name flags; do
  report=$(mktemp "$out/$name.XXXX.json")
  "$gridline-lab" bench --profile stadium --stations 48 --queries 600 --seconds 28 --dir "${SCRATCH:-/dev/shm}" --json $flags \
    </dev/null >"$report" 2>"${report%json}log" &
  # Runs go in step, because checking one takes every core.
  ((++started % ${AT_ONCE:-1})) || wait
done
wait
python3 "$(dirname "$0")/rows.py" "$out"/*.json
