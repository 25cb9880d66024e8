#!/usr/bin/env bash
# Runs Gridline, and then Kafka with Flink on the same readings and queries, and prints a line of JSON for each.
#
#   peers/compare.sh                  three pairs of each kind: about 25 minutes on a quiet machine with 32 cores
#   peers/compare.sh steady kill      one pair for each word; in "kill" two processes die, one after the other
#   peers/compare.sh install          only fetches and builds
#
# JAVA_HOME must name Java 25. STATIONS (400), QUERIES (5000) and SEED (a new one for each pair) change the load,
# and LENGTH (80, or 360 for depot) the seconds of a run. PROFILE is Gridline's: centre, depot, or city, which alone can have other STATIONS.
# OURS holds further flags for Gridline's benchmark, such as --routed, and RIVAL for the referee.
set -euo pipefail
cd "$(dirname "$0")"
: "${JAVA_HOME:?set it to a JDK of version 25 or later}"
profile=${PROFILE:-centre}
if [[ $profile != city && -n ${STATIONS:-} ]]; then
	echo "STATIONS needs PROFILE=city" >&2 && exit 2
fi
length=${LENGTH:-80} rival=()
if [[ $profile == depot ]]; then # As in Gridline's benchmark, costs count from the middle of the run, or from three minutes.
	length=${LENGTH:-360}
	rival=(--depot --cell-m 50 --levels "0,1,2,3,4,5" --warm-up $((length < 360 ? length / 2 : 180)))
fi

go -C .. build -o peers/.cache/ ./cmd/...
go build -o .cache/referee ./referee
if [[ ! -e .cache/built || -n $(find flink -newer .cache/built -type f) ]]; then
	rm -rf .cache/flink
	mvn -q -B -f flink/pom.xml compile dependency:copy-dependencies >&2
	mvn -q -B -f ../deploy/kafka/pom.xml dependency:copy-dependencies -DoutputDirectory="$PWD/.cache/kafka" >&2
	touch .cache/built
fi

# Shortens a report to the figures that both systems have. The windows of the 20 s from each kill on are charged to it.
summary() {
	python3 -c '
import json, sys
system, kind, *kills = sys.argv[1:]
r = json.loads(sys.stdin.readlines()[-1])
out = {"system": system, "kind": kind, **{k: r["profile"][k] for k in ("seed", "stations", "queries")}}
out |= {k: {p: r[k][p] for p in ("p50", "p99", "max")} for k in ("latency_ms", "ack_ms")}
for name, second in (kill.removeprefix("--kill=").split("=") for kill in kills):
    waits = r["by_second"]["latency_max_ms"][int(second) - 1 :][:20]
    out.setdefault("slowest_ms", {})[name] = None if None in waits else max(waits)
out["memory_mb"] = {role: round(mb) for role, mb in r["memory_mb"].items()}
figures = "cores bench_cores compiler_cores unsaved_fraction complete_fraction checked wrong worst_error_over_bound miscounted worst_miscount repeated void"
print(json.dumps(out | {k: r[k] for k in figures.split() if k in r}, separators=(",", ":")))' "$@"
}

(($#)) || set -- steady kill steady kill steady kill
for kind; do
	case $kind in
	install) continue ;;
	steady) ours=() theirs=() ;;
	kill) ours=(--kill=merger=30 --kill=station=55) theirs=(--kill=taskmanager-1=30 --kill=broker-1=55) ;;
	*) echo "want steady, kill or install" >&2 && exit 2 ;;
	esac
	load=(--queries "${QUERIES:-5000}" --seed "${SEED:-$((1 + SRANDOM % 1000000000))}" --seconds "$length")
	[[ $profile != city ]] || load+=(--stations "${STATIONS:-400}")
	# A void run fails, but its report counts too.
	# shellcheck disable=SC2086 # OURS is a list of words
	.cache/gridline-lab bench --profile "$profile" "${load[@]}" --churn 0 --no-history --json "${ours[@]}" ${OURS:-} >.cache/gridline.json || true
	summary gridline "$kind" "${ours[@]}" <.cache/gridline.json
	origin=$(grep -o '"start_ms":[0-9]*' .cache/gridline.json | cut -d: -f2)
	# shellcheck disable=SC2086 # RIVAL is a list of words
	.cache/referee "${load[@]}" --origin-ms "$origin" "${rival[@]}" "${theirs[@]}" ${RIVAL:-} >.cache/rival.json
	summary kafka-flink "$kind" "${theirs[@]}" <.cache/rival.json
done
