#!/usr/bin/env bash
# Lists the runs of journal/runs-of-the-plan.md, for run.sh.
#
#   list.sh CORES [SPILL]
#
# CORES is the quota. It depends on the processor: take about as much as the busiest station's cores in
# a run with "--station-cores 1 --plan off", which is 0.1 for journal/runs-of-the-plan.md. SPILL is a build of the commit "Try spill owners: a station lends on its own word".
cores=$1 spill=${2:-}
thrice() { for _ in 1 2 3; do echo "$@"; done; }
for limit in "cpu --station-cores $cores" "64 --station-mbit 64" "40 --station-mbit 40"; do
  set -- $limit
  thrice "$1-fractions" "$2" "$3" --plan fractions
  thrice "$1-full" "$2" "$3" --plan full
  thrice "$1-calm" "$2" "$3" --profile city
  [ -z "$spill" ] || thrice "$1-spill" "$2" "$3" --plan off --node-flags station=--spill --node-binary "$spill"
done
for allowance in 0.1 1; do thrice "40-allowance=$allowance" --station-mbit 40 --node-flags coordinator=--error-budget=$allowance; done
for epsilon in 0 0.001 0.01 0.05; do thrice "40-epsilon=$epsilon" --station-mbit 40 --epsilon $epsilon; done
thrice 24-fractions --station-mbit 24 --plan fractions
thrice 24-full --station-mbit 24 --plan full
thrice cpu-off --station-cores "$cores" --plan off
thrice 64-off --station-mbit 64 --plan off
thrice lesscpu-fractions --station-cores "$(awk "BEGIN { print 0.75 * $cores }")" --plan fractions
thrice 12-full --station-mbit 12 --plan full
