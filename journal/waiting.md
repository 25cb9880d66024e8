# When a merger stops waiting

A second's frames come from 400 processes. On one machine they took about 60 ms from first to last
(`gridline_merger_build_wait_seconds` in `bench --profile city --seconds 25`), and one may never come. A query that waits for a station
must delay no query that does not need it.

## Instalments

1. *Build a query's pane only when all its cells are in.* Simple, but a group that returns after ten minutes needs ten minutes of
   everybody's frames again, for every large query. Not built.
2. *Build for each frame as it comes.* Each pane costs about the same however little is in it, so a city-wide query would pay 400 times. Not built.
3. *Build what is there, and the rest later as a further instalment*, merged into that second's pane. Late data costs its own size, and needs
   no other frames. Chosen.

`go test ./internal/merger -run '^$' -bench City -city.age 130 -benchtime 30x`, with 16 workers on a busy machine. Late groups are scattered over the city.

| groups that come late | core-s a second | last frame to last answer, median |
|---|---|---|
| none | 0.205 | 19 ms |
| 1 | 0.220 | 8 ms |
| 20 | 0.257 | 11 ms |
| 200 | 0.297 | 21 ms |

We expected that building in two halves would shorten the tail, at the price of some CPU. It costs 45% more and shortens nothing: nearly every large
query is in both halves. Going ahead pays only when few are missing. So a second is built when nothing is owed; or when no frame has come for 30 ms;
or 120 ms after the first. A group that has been silent for 1.5 s is not waited for at all. In that `city` run, 30 seconds took 35 instalments.

The same benchmark at larger sizes (`-bench City/steady -benchtime 10x`), in clusters too young for long windows to be full:

| | workers | core-s a second | last frame to last answer |
|---|---|---|---|
| `-city.queries 50000 -city.age 10` | 8 | 1.51 | 203 ms |
| `-city.rate 10000000 -city.age 25` | 4 | 0.36 | 81 ms |

## Once for each query

Instalments made a merger's work grow just when cores were short. Under an [overload](admission.md) frames trickle in for a second or more, a second was built every 120 ms,
and each large query made a pane and merged it every time.

So the first option now applies while it is safe: for 1.8 s after the seal, and only while a group that is not silent owes something. In that time a second is built just for the queries
that have all their frames, and keeps its data for the others. After that it is built for all, and the rest comes in instalments, so a group that stays away ties up no frames.
A query whose patience could end within that time is still told what it is missing.

| `-bench City -city.age 20 -city.workers 6`, core-s a second, single runs on a busy machine | instalments | once |
|---|---|---|
| no late frames | 0.205 | 0.182 |
| 20 groups late | 0.251 | 0.201 |
| 200 groups late | 0.280 | 0.186 |
| `trickle`: 20 bursts, 40 ms apart | 1.202 | 0.313 |

What still grows is the pyramid, whose tiles are merged again for each set of queries that becomes complete. The price is that a large query's whole pane is made after its last frame, unless it was precomputed.
Three kinds of wait became one: 10 ms of quiet, or 120 ms after the first frame.

We also considered doubling the wait after each instalment. That bounds their number, but a query that needs one slightly late station would then wait for another that it does not need.

## Whose clock

`incomplete` is due at a time, and the merger's wall clock may be an hour off. A frame proves that its second and the grace have passed, by two
stations' clocks. The quickest frame of the last half minute or so sets the time, and the monotonic clock carries it through any silence.
The estimate can only be behind, which adds patience ([too much, behind a narrow link](narrow-link-clocks.md)). Two limits follow:

- A merger that has never had a frame knows no time, and says nothing. The gateways give gaps.
- Two members of one group whose clocks are both far ahead would take the merger's time with them.

Patience is never less than the grace and half a second, or a city with a long grace would get nothing but `incomplete`.
When time leaps, the merger was paused: what it missed is filled as history, and patience starts again.

## Asking whether a window is whole

Each query keeps its seconds as runs of like ones: whole, or lacking the same weight from the same stations. A healthy window is one run,
and one with a lost station is two, so neither the test nor the covered fraction walks the window.

## How we know

`go test ./internal/merger -run RandomFaults -seeds 300` runs four real mergers among stand-in stations, with loss, repeats, delay, loans, thinning,
kills, pauses and changes of layout, and holds every answer against the readings. We planted six bugs. Five were caught at once. The sixth, which kept a
query's early instalment when a later one made it start the second afresh, needed a scenario of its own.
