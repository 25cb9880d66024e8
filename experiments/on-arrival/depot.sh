#!/bin/sh
# The profile depot with a late_s of 120, or with six graces at commit 17eafa39. Run it in the repository's root, after
#   go build -o bin/ ./cmd/...
# At that commit, first apply ../depot-for-0.9.0.patch, and graces-ahead-for-0.9.0.patch, which builds each grace a second before it is due.
late="--late-s 120"
if grep -q GRIDLINE_AHEAD internal/model/schedule/schedule.go; then
	late="--later-graces-ms 5500,15500,30500,45500,60500,120500"
fi
# shellcheck disable=SC2086
GRIDLINE_AHEAD=1 exec bin/gridline-lab bench --profile depot --node-binary bin/gridline $late "$@"
