#!/bin/bash
# Runs the loads of journal/one-quota.md and journal/many-connections.md side by side, on 32 cores, in 75 s.
# The first argument is a peak that 100 stations on three cores may just bear, and the second their seed. Build with: go build -o bin/ ./cmd/...
out=$(mktemp -d)
run() {
	local name=$1 cores=$2
	shift 2
	TMPDIR=$out timeout -s INT -k 1 $((76 - SECONDS)) taskset -c "$cores" bin/gridline-lab bench --checks 100 "$@" >"$out/$name.log" 2>&1
}
quarter=(--profile overload --stations 100 --queries 1250 --node-cores 3 --seconds 54 --seed "$2")
one=(--profile vehicles --stations 3 --queries 30 --at-one 1 --vehicles 19000 --node-cores 3 --seconds 12)
exec 2>/dev/null
run full 0-11 --profile overload --seconds 45 &
run twice 12-19 "${quarter[@]}" --peak-rate 6000000 &
run steady 20-25 "${quarter[@]}" --peak-rate "$1" &
{
	run mqtt 26-31 "${one[@]}" --rate 19000
	run tls 26-31 "${one[@]}" --rate 50000 --tls
} &
wait
for name in full twice steady mqtt tls; do
	echo "= $name $(awk '/ saved .* not /{printf "%d ", ($3 - before) / 5000; before = $3}' "$out/$name.log")"
	[[ $name = mqtt || $name = tls ]] && lines='cores|memory|Readings' || lines='Phase|senders'
	grep -E "^($lines|Checked)" "$out/$name.log" | sed 's/ saved a second//; s/of windows complete//; s/answers exactly//; s/; the worst.*//' | tr -s ' '
done
rm -rf "$out"
