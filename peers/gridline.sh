#!/usr/bin/env bash
# Runs Gridline under the city's load, and prints the figures that the peers' reports have, as one line of JSON.
#
#   peers/gridline.sh [flags of `gridline-lab bench`, such as --seconds 30]
#   peers/gridline.sh install
set -euo pipefail
cd "$(dirname "$0")"

go -C .. build -o peers/.cache/ ./cmd/...
[[ ${1:-} == install ]] && exit

# The two mergers do the same work, so half of their cost is that of one.
.cache/gridline-lab bench --profile city --seed 1 --checks 20000 --json "$@" | tail -1 | python3 -c '
import json, sys
r = json.load(sys.stdin)
print(json.dumps({
    "cores": r["cores"], "one_merger_cores": r["cores"]["mergers"] / 2, "memory_mb": r["memory_mb"],
    "p50_ms": r["latency_ms"]["p50"], "p99_ms": r["latency_ms"]["p99"],
    **{name: r[name] for name in ("complete_fraction", "unsaved_fraction", "checked", "wrong", "worst_error_over_bound", "void")},
}, separators=(",", ":")))'
