#!/usr/bin/env bash
# Runs Apache Flink under the load of `gridline-lab bench`, and prints a report as one line of JSON.
#
#   peers/flink.sh counts|kll [the referee's flags, such as --scale 0.1 --seconds 30 --snapped]
#   peers/flink.sh install
#
# PARALLELISM (default 4), HEAP (24g) and JAVA_FLAGS tune it. It needs Go, Maven, and JAVA_HOME set to Java 25.
set -euo pipefail
cd "$(dirname "$0")"
way=${1:?want counts, kll or install}
shift
java=${JAVA_HOME:?set it to a JDK of version 25 or later}/bin/java

go build -o .cache/referee ./referee
if [[ ! -e .cache/flink/built || -n $(find flink -newer .cache/flink/built -type f) ]]; then
	rm -rf .cache/flink
	mvn -q -B -f flink/pom.xml -Dmaven.repo.local="$PWD/.cache/maven" compile dependency:copy-dependencies >&2
	touch .cache/flink/built
fi
[[ $way == install ]] && exit

# shellcheck disable=SC2086 # JAVA_FLAGS is a list of words
exec .cache/referee "$@" "$java" "-Xms${HEAP:-24g}" "-Xmx${HEAP:-24g}" -Xmn2g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages ${JAVA_FLAGS:--XX:+UseParallelGC -XX:ParallelGCThreads=8 -XX:MaxTenuringThreshold=1} \
	-cp '.cache/flink/classes:.cache/flink/dependency/*' peer.Job "$way" "${PARALLELISM:-4}"
