#!/usr/bin/env bash
# Runs ClickHouse under the load of `gridline-lab bench`, and prints a report as one line of JSON.
#
#   peers/clickhouse.sh [the referee's flags, such as --scale 0.1 --seconds 30 --snapped]
#   peers/clickhouse.sh install
#
# THREADS (default 16) and BLOCK (16) tune it. TIMINGS=1 prints each statement's CPU and wall time. It needs Go and Python 3.9.
set -euo pipefail
cd "$(dirname "$0")"

go build -o .cache/referee ./referee
if [[ ! -e .cache/venv/installed ]]; then
	python3 -m venv .cache/venv
	.cache/venv/bin/pip install -q chdb==4.6.0 chdb-core==26.11.1 >&2
	touch .cache/venv/installed
fi
[[ ${1:-} == install ]] && exit

exec .cache/referee --levels 2,3,4,5 "$@" .cache/venv/bin/python -B clickhouse/run.py
