# A query's first answer

## The problem

In `city`, a new query that refreshes every second waited up to 1.6 s (p99) for its first answer, although its window was filled from memory at once. The time went in waiting.
Its first window was the first to end at least 100 ms after the commit, and was sealed 500 ms after that: 0.6 to 1.6 s, by the moment in the second at which it came.

## Which window is the first

The waits are arithmetic, for the default grace, without the time to build and deliver an answer.

| the first window is the first that | wait | against |
|---|---|---|
| ends after the commit (as it was) | 0.6 to 1.6 s | |
| **is not sealed at the commit** | 0 to 1 s | A query that comes just before a seal must backfill that second too. |
| was sealed last | none | Its answer is up to 1.5 s old when it is made, and with a long refresh far older than the 2 s that we promise. A query that is made again would repeat a window. |

We chose the second. Every window is still answered at its usual time. The lead of 100 ms had bought nothing: a merger that hears of a query late backfills the newest second like any other.
With a longer grace the first window still ends at most 1 s before the commit, which leaves 2 s of the promised limit for the commit itself.

`gridline-lab bench --profile city --stations 60 --queries 750 --seconds 60 --seed 9182`, with both versions at once on a busy machine, and 72 new queries:

| `first_answer_1s_refresh_ms` | p50 | p99 |
|---|---|---|
| before | 1,130 | 1,620 |
| after | 519 | 1,020 |

The full `city` ran only on an overloaded machine. In two runs the p50 was 662 and 624 ms, and the p99 1,930 and 1,730 ms, while that of all windows was 1,630 and 1,550 ms.

## Long windows

`go test ./internal/merger -run xx -bench City/new-queries -city.age 900 -city.queries 500 -city.workers 2 -benchtime 300x` has the real merger in a `city` that is 900 s old, with stations that reply at once
and a simulated clock. Each query comes 0.1 s before a seal, so its backfill has the least head start.

| window | p50 | p90 | slowest |
|---|---|---|---|
| 60 s | 0.1 s | 0.1 s | 0.1 s |
| 300 s | 0.1 s | 0.1 s | 1.3 s |
| 900 s | 0.1 s | 0.5 s | 5.3 s |

**The largest areas miss 3 s.** For 900 s of the whole city the stations read about 11 GB, of which `--fetch-mb` is charged a sixteenth: 5.3 s at the default rate.
We left the rate alone, since that work is done on the stations beside everybody's readings.

On real processes, in a town of 40 stations and 200,000 readings a second that was 20 minutes old, with a load average of over 300, twelve such queries came one at a time.
The six small ones took 0.7 to 2.5 s, and the six over most of the town 3.3 to 9.0 s. With one every 2.4 s, 18 of 40 were still incomplete long after, and those that we looked at waited for one station of 57,000 readings a second.
A group has one fetch in flight, and a fetch that times out is repeated for plain frames, which is the likely cause. That is not mended.
