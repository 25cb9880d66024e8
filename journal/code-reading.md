# An independent reading of the code

Somebody who wrote none of it read the ledger, station, replica, archive, merger, sketch, gateway, coordinator and embedded etcd,
looking for what random faults seldom reach. Each finding had a failing test before it had a fix.

## Found

| what went wrong | why no test saw it | now |
|---|---|---|
| **Wrong frames.** A station that restarted after `replace-group`, and was first briefed by a deposed coordinator, applied the new epoch's log to a ledger made for the old one. It then declared the old epoch's seconds empty, beside their true frames. | It takes a new epoch, a restart and a stale view within seconds of each other. | The station waits for a view as new as its logs. `TestALogIsNotAppliedByTheViewOfAnEarlierEpoch` |
| **One group could silence every query.** A merger set its clock by the furthest seal. One frame from a group with two clocks an hour fast made it give up the next hour's windows of all queries, and it passed that time on to the gateways. | Two wrong clocks are outside the promises, so no fault made them. But the page promised only late readings. | The clock leaps by over 2 s only when most groups have. `TestAGroupThatSealsAnHourAheadHarmsNoQueryThatDoesNotNeedIt` |
| **A wrong clock won a tie.** With one fellow silent for 4 s, a station had two clocks left and believed its own. An hour off, it would then turn every reading away as early or expired. | Each fault was tested alone. | Silent fellows' clocks break the tie, for ten minutes. `TestAWrongClockIsStillOutvotedWhileOneFellowIsAway` |
| **Ten of twelve forged Raft messages panicked a station:** a commit or an acknowledgement beyond the log, the last term, impossible rosters, excerpts that undo commits. | `Host.Receive` had no fuzz test. | They are dropped (`replica/sound.go`). `FuzzReceive` ran 310,000 inputs in 40 s without another. A well-formed lie is still believed. |
| **The runbook led to needless loss.** With one member dead for good and another restarted, its only way out was `replace-group`. It also said that a living leader is enough to rejoin, which is false. | | An empty station under the dead one's id frees the group and loses nothing, and `/healthz` names whom it waits for. `TestAnEmptyStationInADeadOnesNameFreesItsGroupsAndLosesNothing` |

A flag to "trust this disk" was considered for the last one. It is not needed: the empty stand-in makes the same assumption, that the dead
member is the group's one bad disk, and it cannot be left switched on.

## Suspected, and sound

By argument, unless a test is named.

| suspicion | why not |
|---|---|
| A deposed leader delivers a draft that its successor then changes | The notice is committed first, and is in snapshots. A successor starts with that second closed to parcels and to hand-overs. The old leader delivers only when none of its own proposals could touch it. |
| A head start counts a draft that was never confirmed | It is used only if the claim has taken every reading in it. A share that comes thinned instead discards it. |
| Extracts or thinned shares overspend a bound, or count twice | Slacks add, and each pane is held to the query's bound on arrival, also at epsilon 0. An extract is taken whole or not at all. A query that cannot use a thinned share starts that second afresh. |
| A log is cut before its frames are safe, or a snapshot skips frames that nobody has | A member cuts only behind its own synced archive, so whoever sends a snapshot has the frames before it. |
| An outage longer than the horizon or the retention | One seal covers it, and makes its frames before it forgets any loan. `TestAnOutageLongerThanTheHorizonOrTheRetentionEndsLikeAnyOther` |
| A window as long as the retention | Frames outlive the retention by 120 s. |
| Overflow at 20 million readings a second for an hour | That is 37 bits. A window widens to 64 when it must, and a gateway keeps 56. |
| An id is deleted and made again in one commit | One row is written, and every node goes by the key. |
| A refresh longer than the window | Only panes that were summed are subtracted. |
| etcd's recovery votes twice, or drops a commit | It takes a log that is at least as advanced as any, with its vote in the highest term spent. |
| etcd grows with queries that come and go | It compacts every minute, and about 5,000 removals of each kind are remembered at most. |
| Odd cities | Areas are already checked in big integers at the corners of the globe. 60 seeds of the simulation passed at 179° E, 89° S, with stations that shared a place or stood on the other side of the antimeridian. A box across it is refused. |
| Odd rounds | 200 seeds with `grace_ms` of 50, 999, 1000 or 5000 and `commit_ms` of 30, 333, 499 or 999 gave no wrong answer, nor did 300 with 3500 in place of 5000. Three seeds broke other rules of the simulation; see below. |

## Left as it is

The first and the third were [mended later](independent-review.md#a-second-look).

- **Patience counts from a window's end, not from its seal.** With a grace as long as the patience, a query waits only 500 ms after the seal, which is less than
  a silent failover takes. Two of the seeds above had an incomplete answer for that reason. Give such a city's queries more patience.
- **A new epoch can begin after its first second,** when a borrower of the old one gives its slots back later. Readings in between are `expired`. That is the
  design, but the simulation excuses only the seconds before the first, and so blamed the third seed, in which the epoch began 2 s later.
- **A one-off question about a window that is not yet sealed** fails with an error, if the seal is further off than its patience and 15 s. That takes a grace of about 45 s.
- **If every clock steps back,** the mergers carry on by their monotonic clocks and give up the windows of the wait. Those cannot be answered again when their readings come.
  A step back of an hour therefore costs two hours of answers.
- **An archive expires by the newest seal of any of its groups,** so a group that seals an hour ahead costs its three stations an hour of frames.

## A second reading: size and words

Another reader, who also wrote none of the code, looked for what is dead or repeated, counted what is left, and read twenty files as a newcomer would.
The figures compare f75193c with 8ff8006. **The aims were under 60,000 lines and about 25 mechanisms, and both are missed: there are 68,113 and 41.**
The mends that followed brought the lines to 68,285.

### Lines

Product code is Go outside tests, `internal/lab`, `cmd/gridline-lab`, `internal/load`, `experiments` and `peers`, with its comments and blank lines.

| folder | before | now | change |
|---|--:|--:|--:|
| `internal/station` | 12,629 | 13,368 | +739 |
| `internal/coordinator` | 8,776 | 9,619 | +843 |
| `internal/merger` | 7,431 | 7,814 | +383 |
| `internal/gateway` | 5,550 | 7,111 | +1,561 |
| `internal/quantile` | 5,697 | 7,010 | +1,313 |
| `internal/platform` | 6,360 | 6,437 | +77 |
| `cmd` | 2,625 | 4,251 | +1,626 |
| `internal/model` | 3,651 | 3,970 | +319 |
| `client` | 1,506 | 2,025 | +519 |
| `internal/history` | 0 | 1,460 | +1,460 |
| `internal/cluster` | 1,067 | 1,170 | +103 |
| `internal/streets` | 0 | 846 | +846 |
| `api` | 543 | 739 | +196 |
| `internal/kafka` | 0 | 651 | +651 |
| `internal/gtfs` | 269 | 607 | +338 |
| `internal/demo` | 333 | 478 | +145 |
| `internal/importer` | 0 | 233 | +233 |
| `internal/backup` | 163 | 163 | +0 |
| `internal/limits` | 98 | 100 | +2 |
| `web` | 49 | 50 | +1 |
| `third_party` | 0 | 11 | +11 |
| all | 56,747 | 68,113 | +11,366 |

The work on overload was meant to leave fewer lines and constants in these packages. It left more of both. A constant here is a named one whose value has a number or a duration in it.

| lines and constants, subfolders included | f75193c | 7f6c403, just before that work | now |
|---|--:|--:|--:|
| `internal/station` | 12,629 and 193 | 12,889 and 201 | 13,368 and 206 |
| `client` and `internal/load` | 4,092 and 49 | 4,711 and 53 | 4,972 and 64 |

Little is dead. `deadcode -test` and `staticcheck` find nothing. A count of each name's readers and writers, `unparam` and two searches for repeated code found about 80 lines, which are gone:
methods and fields that only tests used, a field and two parameters that nothing used, and second copies of ending a slot transfer, clamping a point, finding a station and opening a file of readings.
Reading nearly all of the station, the client, the load generator and the commands, and much of the merger, found nothing larger. So a much smaller program would have to do less.

Some code that only the benchmark uses stays where it is, since it needs its package's private parts: `cgroup.Limiter`, `Cluster.Duplicate`, and the queries of `load/traffic`.

### Mechanisms

These are the parts that measure something and change their behaviour by it. There were 46. Thirteen are gone, two have become one, and nine are new. The count is a reader's, and a limit that is fixed is not counted.

| where | mechanisms |
|---|---|
| Clients, 2 | A sender hedges on silence and resends within a retry budget. A subscriber leaves a silent gateway. |
| Stations, 16 | Admission control. Twice the rounds when busy. A seal waits for a late router. A commit for a batch that just missed its round. A router looks for a new leader. Connections are made beforehand. Elections back off. The lead returns to the preferred member. A pin is asked of the second follower. A frame goes out before its seal. Syncs linger and busy sockets are polled. Catching up is throttled. Replies about the past are paced. Searches of the log are paced. The heap is warmed. Timeouts wait for the messages that have arrived. |
| The link to the centre, 8 | The planner chooses the form. A station picks the smaller form for each frame. One merger relays to the other. Orders are sent again. Fetches are retried, demoted and limited. *New:* the send window; a merger asks for a smaller form; a station gives up clipping that takes too long. |
| Mergers, 6 | A build waits for missing frames. Queries that do not fit are suspended. Expensive ones are deferred. *New:* one that overruns is stopped; garbage is collected between seconds; missing bins are remade. |
| Coordinators, 7 | New queries are refused. Slots are transferred, and return. A station that keeps dying is replaced. A stalled log gets a successor. Witnesses record which coordinators are in sync. View updates are paced. *New:* leases come from grantors when no coordinator renews them. |
| Elsewhere, 2 | *New:* a gateway drops the unread answers of deleted queries; the Kafka source skips a backlog. |

Gone are: the adaptive window on uncommitted bytes; a slow leader's resignation, and the rule that restrained it; the further round for slow readings; a link's estimated delay, its probes, its shed groups and its rate for fetches;
the cuts of a merger's CPU and memory capacity; the pacing of backfill; the CPU limit inferred from refusals; and territories that follow the load.

Not counted are the page's and Python's copies of failover and retries, and noticing a late feed, which only reports.

### Twenty files

Ten were drawn at random from the files that had lately changed, and ten from all. Four needed nothing: `merger/layout/layout.go`, `httpapi/answermetrics.go`, `stationcmd/warmup.go` and `cluster/parent_linux.go`. The others now define these in place.

| file | what had to be looked up elsewhere |
|---|---|
| `replica/peer.go` | run, which the glossary called random although this one rises |
| `replica/membership.go` | wanted, in sync, a voter's status |
| `replica/catchup.go` | evicted |
| `wire/load.go` | predecessor; "packed" in a third sense; a comment on `RefusedUnread` that was no longer true |
| `speculative/precompute.go` | increment, taken |
| `merger/answers.go` | slice, behind, summed |
| `exchange/owner.go` | owner, part |
| `recorder/check.go` | first key |
| `sketch/window.go` | weight, within; "form" in a second sense |
| `sketch/builder.go` | "error budget" in a second sense |
| `sketch/list.go` | contents, and its heavy, light and packed entries |
| `etcd/recover.go` | a log that "covers its past", image, stage, install, generation |
| `coordinator/witnesses.go` | what a witness records |
| `client/stationlink.go` | period of silence |
| `api/plan.go` | home, plain, "the sum" |
| `gridline/historyqueries.go` | why `History` is set for a query that keeps none |

The tour used slot, home, grace, frame, clip, pane and patience without saying what they are, and now says so. The glossary has gained *in sync*, *hedge*, *run number* and a query's *owner*.
