# The archive, tried as an office would

The archive, later graces, sums, overlapping imports and restore were each tested by themselves. An independent review then used them together,
with installed programs, and looked for a false figure under ordinary use.

## How

A script kept its own record of made-up readings, and worked out each answer's count, percentiles, mean and shares with pandas. It shared no code with Gridline.
It set `POST /v1/ask`, a standing query's history and a backfilled query's history against that record, and DuckDB's count of the archive's files too.
The city had three stations, and its store was a folder. The five questions had boxes, a corridor with a direction, classes, headings, a least speed, and both weights.

## What held

| tried | result |
|---|---|
| 300,000 readings in 12 daily files that overlap, out of order, and one twice; by steps, days and hours, over a change of the clocks, and in a zone at 5:45 | exact |
| A corrected file, a second fleet with `--add`, and `--covers` | exact |
| Sums of those days, before and after a further import | exact |
| 39,532 live readings, up to 100 s late. A grace was added, both mergers and a station were killed, and everything was stopped for 40 s. | All 67 bins were exact, in all three ways. |
| 5,859 live readings, with a simulated bucket that hung for 80 s, at a retention of 30 s. A merger and a station were killed meanwhile. | exact |
| A mask, and its undoing | `incomplete`, and then exact |
| The floor on `min_count`: questions, queries, collections, changes, history, a deleted query's history, and cells | It held in each. |
| A job of 17 s, with Ctrl-C, and with its gateway killed | The work stopped; the other gateway gave the same answer. |
| A new name, and a new id through a backup | The history stayed. |
| 71 re-saved forms of one CSV file | None was misread silently, but one had a header and no rows: see below. |

## What was wrong

All of these are mended.

| use | it said | the truth |
|---|---|---|
| A daily file with 20 minutes and three stray rows of the day before | About 245 bins of that day were an empty road, fully observed. | Each had about 85 readings. |
| A query was made between the imports of two fleets. | 11 readings, fully observed | 111 |
| `--covers` with a file that has only a header | It erased the earlier import, and called the road empty. | Nothing was known. |
| A question about a month from before the archive | `empty` | `incomplete` |
| A restore, while the old cluster's graces had not ended | 554 readings, `final` | 586 had been saved. |
| `--step 1d` after the clocks went back | Monday's row began on Sunday at 23:00. | |
| Any overlapping import, once a query had been backfilled | It was refused, with advice that would have erased another fleet. | |
| A restore after `graces add` | The backup lacked those graces. | |

The first five have one cause: "this source has nothing more" was taken for "there was nothing more".

## Steps of a day

The API's `step_s` stays a fixed length, since that is released. The command and the page instead divide a period into runs of equal days, so the day on which the clocks change is a request of its own.
The first version of that put the rows of several queries out of order, and `compare` refused them. Its test had only one query.

## Wrong guesses

- Just after the stop, answers that were not `final` counted more than the script expected. An acknowledgement's grace is only an upper bound, and the first copy of a resent reading may have been saved sooner. The final counts were exact.
- The rule for strays was expected to cut off quiet nights. With a usual daily curve it lost no reading, from 300 to 100,000 a day. It does cut them off if traffic leaps a hundredfold from one bin to the next. The command now says so.

## Not tried

A real bucket, the archive's expiry in real time, and sums of recorded bins, which need a day that has ended.
