# Filling windows from history

A new query must answer for a window that began before it existed, and a restarted merger must do that for
all its queries. Two queries come every second, with windows of up to 900 s.

Figures are from `BenchmarkCity` in `internal/merger`: the real merger on the `city` traffic and query mix, with
stations that reply at once and a make-believe clock. Its core-seconds include the stand-in stations' filtering and encoding.
The machine (32 cores) was busy with other work throughout, so waits, which are in make-believe time, are the firmer figures.

## The problem is larger than the live path

We took history for a side job. Arithmetic on the mix said otherwise: the mean window is about 170 s, so two
newcomers read some tens of city-seconds for each second that passes. The benchmark agreed. In a cluster 900 s old, with no
limit on fetching (`-bench 'City/(steady|newcomers)' -city.age 900 -city.fetch 100000 -benchtime 60x`):

| | core-s a second | fetched |
|---|---|---|
| 5,000 standing queries | 0.21 | 0 |
| and two newcomers a second | 0.70 | 144 MB/s, twelve times the live frames |

A run of 120 s hardly shows this, because nearly all of its history fits in memory. So history needs a budget, and an order.

## One mechanism for live seconds and old ones

The first sketch had a live path, a fill path and a repair path, each with its own idea of what had been counted. The hard
cases were between them: a late frame for a second that a fill is also reading; a group that was up then and is down now.

Now there is one thing, the *claim*: what some queries are still owed of one second, with an account that takes each slot once.
Each second of each query is in one claim at a time. A live second, a fill, a rebuild, the seconds missed in a pause, and a query
that could not use a thinned share differ only in who opens the claim. Every frame that arrives is offered to all claims on its
second, so the frames in memory are merely a cache, and may hold anything twice or not at all.

## Who goes first

- **Newest seconds first.** Windows slide, so the oldest may never be needed, and short windows are whole soonest.
- **A lone query reads only its own cells; the one with least left to read goes first.** Fills from memory have places of their own,
  so a district never waits behind a fetch.
- **Thirty-two or more are a crowd**, for which each second is fetched, and its pyramid built, once. A restart is just a crowd.
  We thought of sweeping all waiting queries together always. On paper each newcomer then pulls the sweep back to the present, and
  with two a second it never reaches the old seconds. We did not build that.

## Memory and rate

`-bench City/newcomers -city.age 900 -city.queries 400 -city.fetch F -city.history H -benchtime 150x`, on one core each. The wait is from a
newcomer's first window to its first whole answer, in whole seconds, over about 270 newcomers that refresh every second.
One that was still waiting at the end counts with its wait so far, so the largest figures are too low.

| memory, MB | limit, MB/s | fetched, MB/s | wait p50 | p90 | p99 | core-s |
|---|---|---|---|---|---|---|
| 150 | 64 | 63 | 1 | 9 | 122 | 0.22 |
| 1,500 | 32 | 31 | 0 | 7 | 122 | 0.20 |
| 1,500 | 64 | 61 | 0 | 4 | 60 | 0.25 |
| 1,500 | **128** | 101 | 0 | 2 | 12 | 0.35 |
| 1,500 | 256 | 103 | 0 | 0 | 4 | 0.36 |

We began with 64 MB/s and it was too little: below the demand, the largest queries wait for minutes. The default is 128, which is 0.3 MB/s
a station. Memory is what gives the common 60 s window its answer at once. A total does not protect one narrow uplink,
so a group that was slow to reply is also left alone for twice as long. That rule has not been measured on a limited link.

The collector runs at 30% growth, not 100%. With full memory and all windows full the process held 2.9 to 3.3 GB.

A restart in a cluster 280 s old, limited to 64 MB/s, took 1.25 core-s a second; after 30 s, 1,483 of 5,000 queries were still filling, and the
live answers took 18 ms at the median, as they do without it (`-bench City -city.age 130 -city.fetch 64 -benchtime 30x`).

## Windows that ended while nobody was there

A merger that starts, or wakes, also answers the last 60 s of windows, and its patience counts from then. Without that, a restart of the
whole cluster would leave gaps for data that is all on disk. The price is that it answers nothing for up to one patience, while its twin does.

## What went wrong

- A fetch that timed out moved only its own seconds on to the next member, so every further stretch tried the dead one first, a second each.
  A scenario test caught it: a fill of 180 s outlasted its patience.
- The count of bytes waiting to be built went negative, which switched off the bound on memory. It was Go's order of evaluation in a double
  assignment. No test saw it; the gauge on a real cluster did. The seeded test now checks it.

## Extracts: the stations thin old frames

All of the above left a merger in an old cluster at twice its budget of 0.35 core-s a second, and the largest newcomers waiting for 12 s. The demand itself had to go.

| option | |
|---|---|
| More memory | 900 s of frames is 11 GB a merger. |
| The merger keeps a thinned pane for each station's cells | About 500 MB at the strictest usual bound, of no use to an exact query, and every station on a border is still fetched. Not built. |
| Thinning orders, as for hot cells | They give a pane for each cell, and a cell's 100 readings do not compress. |
| **One pane for each frame, made at the station for that query** | Chosen. The station has to read and check the whole frame anyway. |

A lone query's fetch carries its bound and the clips of its border cells. The reply is an *extract* for each frame: the cells and slots that it accounts for, and one pane that
spends half of the bound. The account takes all of an extract's slots or none, so exactly-once counting rests on what it did before. If that fails, or the member does not answer, the next try is
for plain frames. A crowd still fetches frames, which it shares.

Extracts are small, so a stretch is now always 64 s, where one of the whole city was 5. The rate limit counts a sixteenth of the bytes that stations read for them.

`journal/measurements/history -city.workers 4` at `ca228b9`: a city 900 s old, on a Xeon with a load average of over 100. The stand-in stations' time is now counted apart, and leaves out their disks.

| | merger, core-s a second | stations | fetched, MB/s | newcomers' wait p50 / p90 / p99, s |
|---|---|---|---|---|
| no newcomers | 0.16 to 0.17 | | | |
| frames, at up to 128 MB/s | 0.37 | 0.03 | 117 | 0 / 5 / 25 |
| **extracts** | 0.30 | 0.06 | 4.3 | 0 / 0 / 1 |

So the gain is mostly in waiting and in bytes. Much of the CPU that we had blamed on fetching was the collector's, and both rows are after that was mended.
With extracts, memory for frames matters less: 1,000 MB costs the merger the same as 1,500 (0.32 both, at `-city.age 330`), and the process holds 2.3 GB in place of 3.0. That is now the default. It keeps 80 s of the city.

**The first measurement said that extracts were worse:** 0.83 core-s against 0.64. The stand-in stations' garbage was being charged to the merger, and made it collect far more often.
That collections were so dear was a real fault, and is in [slow-seconds.md](slow-seconds.md).
