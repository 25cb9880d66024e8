#!/bin/bash
# Grows a data centre from three machines to nine under load, and shrinks it to three, in network namespaces of its own, which needs root.
# Two of those that go have a coordinator and a merger, one has a gateway, and one is killed first. See journal/groups.md.
# The argument is the gridline program. It prints each query's windows by status, and how many are missing.
[[ $2 == inside ]] || exec unshare --net --mount "$0" "$1" inside
g=$(realpath "$1") dir=$(mktemp -d) h=10.9.0.
mount -t tmpfs none /run && ip link set lo up && ip link add switch up type bridge && ip address add ${h}1/24 dev switch || exit
cd "$dir" && mkdir store || exit
declare -A pid
trap 'kill "${pid[@]}" 2>/dev/null; wait; rm -rf "$dir"' EXIT
echo '{"bbox": [5.0, 52.0, 5.1, 52.06], "shards": 27, "late_s": 30, "resend_horizon_s": 20}' >city.json
three=${h}11,${h}12,${h}13 five=${h}11,${h}12,${h}13,${h}14,${h}15
machine() {
	ip netns add "m$1" && ip link add "m$1" up master switch type veth peer eth0 netns "m$1"
	ip -n "m$1" address add "$h$1/24" dev eth0 && ip -n "m$1" link set eth0 up && ip -n "m$1" link set lo up
	setsid ip netns exec "m$1" "$g" machine --city city.json --coordinators "$2" --host "$h$1" --machine-id "m$1" --dir "m$1" --stations "$1" --insecure-network \
		--history-store "$dir/store" "${@:3}" >"m$1.log" 2>&1 &
	pid[$1]=$!
}
step() { echo "$SECONDS s: $*" && timeout 200 "$g" "$@" 2>&1 | tail -2; }
groups() { "$g" status --json | jq '[.groups[] | select(.shards and .leader and (.voting | length) == 3 and (.copying | not)) | .leader] | unique | length'; }
await() { for _ in {1..120}; do [[ $(groups) == "$1" ]] && break; sleep 1; done; echo "$SECONDS s: $(groups) writers"; }

machine 11 $three --mergers 1
machine 12 $three --mergers 1 --gateways 1
machine 13 $three --gateways 1
until [[ -e m13/cluster.json && -e m12/cluster.json && -e m11/cluster.json ]]; do sleep 1; done
step found first --dir m13
export GRIDLINE_API=http://${h}12:8410,http://${h}13:8410
step query add short --window 10s
step query add long --window 60s
"$g" load --rate 20000 >load.log 2>&1 &
pid[load]=$!
sleep 3
"$g" watch --json >answers 2>watch.log &
pid[watch]=$!

machine 14 $five --mergers 1 --gateways 1
machine 15 $five --mergers 1
for n in 16 17 18 19; do machine $n $three; done
step coordinators add coordinator-3=${h}14 coordinator-4=${h}15
await 9
pkill -KILL -s "${pid[19]}"
sleep 5
step machine remove --lost ${h}{11,12,16,17,18,19}
await 3
sleep 10
for n in 11 12 16 17 18; do kill -0 "${pid[$n]}" 2>/dev/null && echo "machine $n still runs: $(curl -s "http://$h$n:10001/healthz")"; done
kill -INT "${pid[load]}" && sleep 5 && tail -4 load.log
jq -sc 'group_by(.query)[] | {query: .[0].query, statuses: (group_by(.status) | map({(.[0].status): length}) | add),
	missing: ((.[-1].end_ms - .[0].end_ms) / 1000 + 1 - length)}' answers
"$g" status | head -20
