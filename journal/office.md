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

## Queries as files

An office that edited one name in a backup of 5,040 queries lost that query's history, and what it removed from the file stayed. Options without figures were reasoned about, and not built.

| option | |
|---|---|
| The gateway takes the folder and makes the plan | One body would hold 40 MB, and the question about history would come between two requests anyway. |
| The command compares the JSON as it is | A default that is spelt out, or `0.010`, would replace a query at every run. |
| **The command compiles each query with the gateway's own code, and compares that** | A bad area is found before its old query is deleted. It costs some seconds at 100,000. |

The files are the API's JSON, so there is no second schema. YAML would need one more reader, and guesses at types.
Of 49 re-saved forms of a file none was misread. One was refused that pandas would write, with `60.0` for a whole number, and is now taken.
The first version called another order of `classes` a change, made it, and found it again at the next run. A change is now only what a `PATCH` could alter.

The times are of 100,000 corridors of four points in 20 files, with a window and a refresh of 60 s, at 5,000 readings a second.
The command, four stations, two mergers, two gateways and three coordinators shared two cores of a busy machine.

| all 100,000 are | seconds, in each run |
|---|---|
| added | 22, 29, 23, 23 |
| unchanged | 10, 11, 11, 11, 11, 11 |
| dumped | 4, 4 |
| changed in place | 38, 39 |
| replaced | 117, 119 |
| deleted | 85; a second run was cut short |

**Ending 100,000 histories misses the minute.** Each deleted query gets a synced file. A program that wrote only such files would have needed 40 s for as many with 16 writers, 83 s with 64,
78 s without syncing the folder, and 14 s without any sync (one noisy run of 6,400 each). So more writers do not help. One file for each request would, but that is a new format, and finding a query's record by its file's name would go.
Making 200 files, syncing each, and then renaming them all would have needed 22 and 24 s, against 72 and 99 s one by one (6,400 files each, on ext4 without a journal, whose sync of a new file also writes its folder).
It is not built: a gateway takes a store that finishes no file within a second for stalled, so on a slow disk batches would make it drop records.

## One rule for many queries

| option | |
|---|---|
| A hidden rule for each match | Each has three goroutines, a subscription and records of its own, which is why there may be only 5,000 rules. |
| A rule in Prometheus | It needs a scrape of all the series, and its user must rebuild the care about bands and missing data. |
| **One subscription, and a small state for each match** | Every gateway still evaluates everything, by the same function as for one query. |

Only states with an episode are saved, in 16 compressed records. A quiet city saves nothing. Notifications go 1,000 at a time, and one gateway has the turn to post; a receipt for each alert would be 100,000 commits.
A query's labels were at first not copied to its alerts: Alertmanager knows an alert by its labels, so a new label makes a second alert of one jam. But nobody could then route by district or team.
They are now, as in Prometheus. Saving them with each episode would prevent the second alert, but labels that differ for each street would swell the records, so a gateway that starts looks them up.
A match that is mixed with another road has no verdict, where a rule of its own has `no_data`. A city has hundreds for good, and they would hide a real outage.

`go test ./internal/gateway/alert -run - -bench Matches`, one run: a window of 100,000 queries takes 46 to 49 ms however many are jammed. The records have 38 kB with 5,000 jams, and 723 kB with 100,000.

In the cluster above, with one rule on all 100,000 and a plain webhook:

| | first run | second run |
|---|---|---|
| Cores of the two gateways over a minute, without the rule | 0.007, 0.010 | 0.009, 0.006 |
| The same with it | 0.014, 0.008 | 0.009, 0.010 |
| All stations were paused, and a gateway was killed after 30,000 of the 100,000 alerts for missing data. All had come within | 20.5 s | 4.2 s |
| Repeats | 1,000 | 0 |

Those times fit a kill of the gateway that had the turn in the first run, and of the other in the second. The second went on: each gateway was killed and started again in turn, and the rule was deleted.
Every alert that had fired was resolved under its id, and none was resolved that had not fired. The first run ended early, since its script did not start the gateways again.

Tried from the documents, the demo's streets lacked `kind`, and `--relabel` changed queries that had their labels already, and said nothing. A test against a cluster found that Python's list sent empty parameters, which are refused. All are mended.

## From the documents alone

A second independent review used a release's archive, Keycloak, Chromium and GDAL, and imported one minute of ten buses, six of them standing, in 59 forms. These are mended:

| use | it said | the truth |
|---|---|---|
| Times without their seconds, as a spreadsheet saves them | median 14 m/s, fully observed | 0. Each standing bus had become one reading and 59 repeats. |
| Two files joined, with heading and speed in another order | p85 90 m/s | 14 |
| Headings in radians | The eastbound street was empty. | 600 readings |
| Gridlock in a cluster's first five minutes | "Standstill" beside a ranking that had none | |
| A new `limit_mps` in a dumped file | The share above the old limit | |

A feed that is down still empties its roads. Never letting an empty road end a jam would leave a bus line's alert firing all night, and break a released rule.
Having sources report to the cluster would need a new kind of member, and a way to forget one. So the resolution says why it came, and Prometheus watches the sources.
