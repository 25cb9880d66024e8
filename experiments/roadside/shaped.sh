#!/usr/bin/env bash
# The stadium with uplinks that the kernel limits: each station is in a network namespace of its own,
# behind a token bucket. Prints the report as JSON. Station flags may be '--uplink-mbit N', to tell them of the limit.
#
#   sudo experiments/roadside/shaped.sh ./gridline MBIT off|fractions|full ['STATION FLAGS']
set -eu
gridline=$(realpath "$1") mbit=$2 plan=$3 flags=${4:-}
stations=48 centre=198.18.0.1 net=gridline$$ seed=$((RANDOM + 1)) work=$(mktemp -d -p "${SCRATCH:-/dev/shm}")
clear_up() {
  kill $(jobs -p) 2>/dev/null || true
  wait
  for space in $(ip netns list | grep -o "^$net-[a-z0-9]*"); do ip netns delete "$space"; done
  rm -rf "$work"
}
trap clear_up EXIT
machine() {
  local space=$1
  shift
  ip -n "$net-$space" link set lo up
  ip netns exec "$net-$space" "$gridline" machine --insecure-network --city "$work/city.json" --coordinators $centre \
    --dir "$work/$space" "$@" >"$work/$space.log" 2>&1 &
}

"$gridline-lab" bench city-file --stations $stations --seed $seed >"$work/city.json"
ip netns add $net-centre
ip -n $net-centre link add name hub up type bridge
ip -n $net-centre address add $centre/24 dev hub
machine centre --host $centre --mergers 2 --gateways 1 --node-flags coordinator="--plan $plan"
for i in $(seq 0 $((stations - 1))); do
  ip netns add $net-$i
  ip -n $net-centre link add name "to$i" master hub up type veth peer name uplink netns $net-$i
  ip -n $net-$i address add 198.18.0.$((10 + i))/24 dev uplink
  ip -n $net-$i link set uplink up
  tc -n $net-$i qdisc add dev uplink root tbf rate "${mbit}mbit" burst 32k latency 50ms
  machine "$i" --host 198.18.0.$((10 + i)) --part "$i/$stations" --node-flags station="$flags"
done
for i in centre $(seq 0 $((stations - 1))); do
  timeout 90 sh -c "until [ -e '$work/$i/cluster.json' ]; do sleep 0.2; done"
done

ip netns exec $net-centre "$gridline-lab" bench part --profile stadium --queries 600 --seconds 28 --seed $seed \
  --part 0/1 --dir "$work/centre" --out "$work/record" >&2
"$gridline-lab" bench combine --city "$work/city.json" --json "$work/record"
