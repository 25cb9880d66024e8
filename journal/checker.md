# Checking a quarter of a billion readings

## The problem

A `city` run sends 240 M readings, and `region` ten times that, from up to a thousand machines. The truth has to come from what the
senders were told, since anything read back from the cluster would share its mistakes. Writing the readings down takes 26 bytes each:
6 GB for `city` and 62 GB for `region`, on the disks that are being measured.

## The record: exceptions, not readings

| what a sender keeps | size for `region` | |
|---|---|---|
| every reading and its verdict | 62 GB (arithmetic) | |
| an exact histogram of its own readings for each sampled answer | about 45 MB for 2,000 answers (an estimate; not built) | Each sender would also do the checker's geometry, on machines of one or two cores, and the sample would have to be fixed beforehand. |
| only the readings that were not saved | 54 KB a part of 1,000, with 1% unsaved at random (`go test ./internal/lab/bench -run Thousandth -v`) | Chosen. |

The last needs readings that can be made again cheaply. `internal/load/traffic` makes one in 9.8 ns (`-bench Heard`), as a pure function of seed,
station and second, so all of `region` is made again in under a core-minute. A real run in 25 parts (100 stations, `stadium`, 20 s) left 226 KB in all.

The price is in the traffic. A vehicle's speed is drawn for its place and time and is not the distance between its reports, because
that would need state from one second to the next. Streets are laid out in floating point, so every record carries a fingerprint of
them, and `combine` refuses one that differs from its own.

The senders and the checker share the generator. A mistake there would give both the same odd traffic, which is still a fair test.
They share nothing with the grid, the clipping or the sketch, and a test holds the checker's imports to that.

## The counting: ranks, not histograms

A machine that was busy with other work; `go test ./internal/lab/bench -run '^$' -bench Check -cpu 6 -benchtime 1x`, for 4,000 answers of a 120 s run:

| way | core-s | wall, 6 cores |
|---|---|---|
| each answer tests every reading of its window, box first | 6,600 (from one reading in 1,000) | |
| each second is put in buckets once; only buckets on an edge are tested | 39 | 7.0 s |
| the same for `region` | 128 | 21.5 s |

The first plan was a histogram of speeds for each sampled answer. That is too much memory to check all 23,000 answers of `town`, and is
not needed: an answer turns on its count and on four ranks for each value. So a second is counted by speed once for each query, and reduced
at once to those ranks for every window that includes it. Ranks add up, so seconds are done on all cores in any order.

The buckets are an index of our own, and so a second place for geometry to be wrong. A property test holds them against testing every
reading, on lattices where many points lie exactly on edges, and with coordinates that span the globe.

## That it can fail

Bugs are planted with the compiler's overlay, so the program has no switch for them. With 4 stations, 30 queries and 5 s
(`go test ./cmd/gridline -run PlantedBugs -v`), of about 250 answers:

| bug | faults | the first |
|---|---|---|
| one station's frame emptied every fourth second | 39 | count 7,221 for 7,368 |
| the same frame doubled | 21 | count 14,264 for 14,251 |
| vertices snapped to the grid | 139 | count 118 for 148 |
| four times the budget spent on thinning | 162 | admits an error of 0.19, with a bound of 0.05 |
| the same, with the stated error divided by four | 49 | true error 0.0128, claims 0.0097 |

The fifth was added because the fourth can be caught without looking at a reading: the answer confesses. In healthy runs the worst true error
is 0.66 to 0.87 of the bound, so the bound is tight enough for the rank check to bite.

## Measurements that misled

- **Bytes written.** `/proc/PID/io` said that `city` wrote 550 bytes a reading, 1.1 GB/s. In a `stadium` run where it said 443, the disk itself
  took about 120, other programs included. The likely cause is that the kernel charges a whole large page each time that any of it is dirtied.
  Both figures are upper bounds, and the report gives the lesser.
- **First answers.** Their 99th percentile was 8 s, on a cluster that answered everything in 0.55 s. Those were queries that refresh every 10 s,
  waiting for their first window to end. The report keeps that figure, and adds one for queries that refresh every second (1.6 s).
- **Leaving hides lateness.** A query deleted on time takes its overdue windows with it, and those are the very ones that matter. So a query is
  deleted only once its last window has come.
- **The first seconds are the tail.** In the first `city` run (30 s, a busy machine) p99 was 1,420 ms over the first windows and 663 to 840 ms
  after them. A warm-up would have hidden that, so latency is counted from the first second, and only costs wait for the steady part.

## Planted bugs that were caught by luck

After leases were added, the simulation's mutants took over ten minutes. The pattern that chose a test also matched a second one, whose 1,000 seeds ran first.
Our first guess, that leases had made a bug unreachable, was wrong. But counting showed that several bugs were met by few seeds, so that any change of the
schedules could lose one. And one had been "caught" by a seed that failed without it too. Now a seed counts only if it passes without the bug,
and each rare bug has a scenario that aims at it (`internal/lab/sim/directed_test.go`).

| bug | seeds that show it, with random faults | with its scenario |
|---|---|---|
| a stopped member stays in Raft | 3 of 400 | 26 of 32 |
| a predecessor trusts two members | 9 of 400 | at least 8 of 16; some never end |
| a new log awaits no lease | 6 of 400 | 6 of 32 |
| a successor asks no destination | the first was seed 254 | 13 of 32 |
| a predecessor has no end | not counted | 9 of 32 |
| a relocated station can promise | not counted | 26 of 32 |

With real processes, six blackouts missed the skipped sync in 4 runs of 13, since all three members of a group must have skipped one together.
A bug that skips every sync would always show, but would ask less of the check. So it skips half of them, and gets 30 blackouts. All stations skip theirs [in the same half of each second](bugs/a-mutants-run-could-end-too-early.md).

## Cut-offs

An acknowledgement's grace is only an upper bound, since a copy that got no reply may have been saved sooner. So a sender's record gives each reading a range of due times, from the grace in which it was first sent.
Calling every such reading doubtful would leave almost no large area to check exactly: in each second, some readings are sent just before a seal and miss it.

But doubtful readings can only add to a count. So an answer whose count is that of the certain readings holds no others, and is checked in full. That also made the check stricter for cities with one grace.
In undisturbed runs of `feeds` no answer is then undecided. With `--faults` so many are that the run is void. Resending each reading after its last grace would give its true grace, and is not built.
