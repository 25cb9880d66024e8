#!/usr/bin/env bash
# Runs the entrants of docs/peers.md one after another, each as tuned, and prints a line of JSON for each.
#
#   peers/compare.sh [ENTRANT ...]      by default all of them, which takes ten minutes and a quiet machine
#
# Flink needs JAVA_HOME set to Java 25.
# SEED (default 1) picks the city, the traffic and the queries. LENGTH (70) is a run's seconds; the snapped ones get 30 fewer.
set -euo pipefail
cd "$(dirname "$0")"
exact=(--seed "${SEED:-1}" --seconds "${LENGTH:-70}")
snapped=(--seed "${SEED:-1}" --seconds $((${LENGTH:-70} - 30)) --snapped)

run() {
	case $1 in
	gridline) ./gridline.sh "${exact[@]}" ;;
	gridline-no-churn) ./gridline.sh "${exact[@]}" --churn 0 ;;
	flink-counts) PARALLELISM=3 ./flink.sh counts "${exact[@]}" --warm-up 20 --cell-m 25 --levels 2,3,4,5,6 ;;
	flink-kll) PARALLELISM=16 ./flink.sh kll "${exact[@]}" --warm-up 20 --cell-m 50 --levels 1,2,3,4 ;;
	clickhouse) THREADS=12 ./clickhouse.sh "${exact[@]}" --warm-up 20 --cell-m 50 --levels 3,4,5,6 ;;
	flink-counts-snapped) PARALLELISM=3 ./flink.sh counts "${snapped[@]}" --warm-up 20 --levels 1,2,3,4,5 ;;
	flink-kll-snapped) PARALLELISM=16 ./flink.sh kll "${snapped[@]}" --warm-up 20 --levels 1,2,3,4 ;;
	clickhouse-snapped) THREADS=12 ./clickhouse.sh "${snapped[@]}" --warm-up 20 --levels 2,3,4,5 ;;
	*) echo "no entrant $1" >&2 && return 1 ;;
	esac
}

(($#)) || set -- gridline gridline-no-churn flink-counts flink-kll clickhouse flink-counts-snapped flink-kll-snapped clickhouse-snapped
for entrant; do
	report=$(run "$entrant")
	echo "{\"entrant\":\"$entrant\",${report#\{}"
done
