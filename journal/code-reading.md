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
