#!/usr/bin/env bash
# Runs the stadium on small stations: once for each line of standard input, which is a name and then
# further flags for the benchmark. Prints a row for each run, and leaves the reports in OUT.
#
#   sudo AT_ONCE=5 experiments/roadside/run.sh ./gridline OUT < experiments/roadside/cpu.runs
#
# The nodes' data goes to DATA, by default in memory: each real station would have a disk of its own.
set -u
export gridline=$1 out=$2 data=${DATA:-/dev/shm}
mkdir -p "$out"
grep -v '^#' | xargs -L 1 -P "${AT_ONCE:-1}" bash -c '
  report=$(mktemp "$out/$0.XXXX.json")
  "$gridline" bench --profile stadium --stations 48 --queries 600 --seconds 28 --dir "$data" --json "$@" >"$report" 2>"${report%json}log"'
python3 "$(dirname "$0")/rows.py" "$out"/*.json
