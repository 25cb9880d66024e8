#!/bin/bash
# Prints a row for plot.py for each width and bound: sweep.sh "WIDTHS" "BOUNDS". The runs of one call are made at the same time.
# The city is a tenth of the one with 6 M readings a second and 500 queries. Exact delivery is the bound 0.
# It needs gridline-lab and jq on the PATH.
for bound in $2; do
	plan=full
	[ "$bound" = 0 ] && plan=fractions
	for mbit in $1; do
		gridline-lab bench --profile backhaul --stations 40 --rate 600000 --queries 50 --churn 0 --seconds 60 --checks 2000 \
			--centre-mbit "$mbit" --epsilon "$bound" --plan $plan --json 2>/dev/null |
			jq -r --arg bound "$bound" '[$bound, .profile.centre_mbit, .profile.seed, .latency_ms.p50, .latency_ms.p99,
				(.complete_fraction * 1000 | round / 1000), .wrong, .plan_response.links[-1].mbit] | map(tostring) | join(",")' &
	done
done
wait
