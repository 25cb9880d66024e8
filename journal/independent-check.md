# An independent check of 0.8.0

The [check of 0.10.0](independent-check-0.10.md) has an entry of its own.

Authors' tests share their authors' assumptions. So reviewers who wrote none of the code listed the promises, and held real processes to them:
first [while there were two cores](#the-earlier-check-with-both-cores), and again once the pair was the only one, and later graces and the archive were built.
It was repeated after the work on speed, and [on the last code](#the-last-check-of-080).

**In the second check, no saved reading was lost or doubled inside the fault model. One kind of wrong answer was found:** of two copies of a late reading that differ, the later could stand.

## What the second check found

| | how it showed | what was done |
|---|---|---|
| **Around a hand-over, the later of two differing copies could stand.** The new epoch took late readings while the old one was stalled. The old one then resumed, and logged later copies in earlier seconds of arrival. | Seed 9118: 9 of 407,305 readings had their second copy's class, so 15 answers for a class were one off. A fault aimed at it, `lagging_hand_overs`, then gave 127 and 80 readings. | A writer takes late readings only once the epochs before its own can take no more. |
| An added grace did not hold from the time that the reply stated, if a fault held up a group's hand-over. | Six runs. For up to 15 s, readings were `late` and `expired` as if it had not been added. No count was wrong. | It is a [published limit](../docs/late.md#raising-it). The check now counts such readings, and does not fail for them. |
| `expired` came up to half a second before the documented horizon. | Every run, until it was mended. | Mended. |
| In a city of four stations, an emptied one was not healthy within 90 s of a fault. | Seeds 9113 and 9115, with a surge on uplinks of 2 Mbit/s. | The surge overloaded the uplinks, which left little for the copy. In a repeat it ended within 22 s of the surge. Seed 9113 held at 16 Mbit/s. |

## With one grace

The checker of the earlier check ran again, failing also on the documents' exceptions. It was changed only for founding, and for the promises that were given up.
Three runs shared six cores, so the steady load was 30% of its own: 16,000 to 24,000 readings a second. Its surges and floods were whole.

| seed | commit | saved | answers counted again | seconds in which the machine was stalled or full | broken |
|---|---|---|---|---|---|
| 73200 | 8be8cf30 | 8.4 M | 14,676 | 11 | none |
| 73201 | 8be8cf30 | 9.4 M | 13,959 | 4 | none |
| 73202 | 8be8cf30 | 15.2 M | 16,985 | 20 | none |
| 73203 | 8be8cf30 | 11.9 M | 15,739 | 15 | none |
| 73204 | 8be8cf30 | 14.4 M | 19,417 | 18 | none |
| 73205 | 8be8cf30 | 21.1 M | 22,987 | 12 | none |
| 73206 | 8be8cf30 | 10.6 M | 15,018 | 49 | none |
| 73207 | 8be8cf30 | 11.1 M | 20,143 | 49 | none |
| 73208 | 215456f0 | 2.3 M | 10,985 | 67 | none |

The last ran the five faults that the others had no time for. In it, one second in which too few readings were saved was excused, since the machine was stalled or full. That `observed` is 1 was judged in only about five calm seconds a run.

A city of 36 stations, at 215456f0, lost power in a district for two minutes. No promise was broken, and every new query was accepted.

| dark | what followed |
|---|---|
| a third | From 20 s on, every reading was saved. |
| a half | So were those of the 33 groups that had a survivor. |
| one of three zones | Every window of the whole city was complete and on time. |

## With later graces and the archive

[review/cutoffs](../review/README.md#late-readings-roads-and-an-operators-work) is new. It sends 1,000 new readings a second, or 5,000 in a surge, of which about half are late. Every kill also drops what was not synced.

An acknowledgement gives only an upper bound on a reading's grace, and an `unknown` reading may or may not count. Allowing for both would give each count a range, in which a double could hide.
So the archive's files are held against the acknowledgements, and then say when each reading was due. Every answer must be exact for that. The check caught each of 25 spoilings of a record.

| seeds | commit | faults | broken |
|---|---|---|---|
| 9101 | 8be8cf30 | switches, an added grace, members emptied in turn | `expired` |
| 9102 to 9105 | d501f769 | closes, power cuts, old and damaged disks, a copied machine, clocks, a drain, no mergers, no store, loans | that; the added grace |
| 9111 to 9113 | 4d710ca0 | emptied and drained stations while the store was away beyond the retention; a grace of 90 s | those; slow repair |
| 9114 to 9118 | 4d710ca0 | drawn from all of those | those; the later copy |
| 9121 to 9126 | 215456f0 | two or three lost disks, a stop of over two minutes, clocks, stale members during loans | none |
| 9131, 9132 | 215456f0 | `lagging_hand_overs` | the later copy |

These 23 runs saved 8.5 million readings, and counted 334,000 answers again. After several lost disks, windows may stay `incomplete`, so those two runs check only that no answer is wrong.
No grace was over 90 s, and no city had over seven stations.

A wrong guess: the faults were aimed at what a group keeps for its later frames, and that held throughout. The wrong answer came from a full uplink that happened to stall a hand-over.
It showed only because the repeats differed from their originals.

## The repeat at 40626d91

Four strict runs on new seeds held, with 42.6 M readings and 69,281 answers. Eight aimed ones had no wrong answer in 137,801, but three failed on time:

- Seeds 9202 and 9203: with later graces on uplinks of 2 Mbit/s, stations were unhealthy for over 90 s. At 16 Mbit/s the first recovered in 14 to 16 s. Repair's quarter of the uplink is the suspect.
- Seed 9203: 42 of 1,442 answers in calm times were late or incomplete, after five hand-overs at once on a busy machine. It is not traced.
- Seed 9205: with one grace, `expired` came up to 0.5 s early.

## After the work on speed

Since 70d65cd7 the stations' loop, log entries and ways in, the mergers' [steps](steps.md), the [query log](query-log.md) and the gateways' rings were rebuilt.
None of the three checkers would have reached most of the new code: hardly a query of theirs had a step, and none had one of over 5 s. So each got:

- 90 to 140 small areas, mostly by distance, with refreshes of 5 to 60 s and windows that are no multiple of those. Most keep no history, since a bin of 5 s caps the step;
- changes in bulk all through the run, and without pause while leaders die;
- mergers that restart in turn, each before its partner has had time to settle.

The first checker and `review/cutoffs` also do that while seconds are in doubt, and read Arrow beside the events. `review/run.py` has MQTT.
The new checks of `cutoffs` caught each of five spoilings of a record's Arrow rows.

**No count, bound or final status was wrong, and no query was lost.**

| found | how it showed | what was done |
|---|---|---|
| **After a rolling restart, the last minute's answers were gaps.** A merger that filled its windows from its partner skipped those that the partner had answered, so in the end neither had them. | A probe of that sentence in the guarantees. All before the first restart, 11 s back, was "no longer kept". 70d65cd7 gave all 52 s. No checker fails for a gap. | Mended in 6550474e, and the probe holds. |
| **The history of a deleted query with `min_speed_mps` said `standing: 0`,** where it must say nothing. | Seed 8602, 29 answers. | Mended in 11b3b6ea. |
| A gateway that had been paused or cut off refused a grace that was just added, with a final 422. | Seeds 8502 and 8503. | Mended in 11b3b6ea. |
| With one member away and another back with a bad disk, a resend from before the fault stays `unknown`. | R2, in six tries of seven, and two of three at 70d65cd7. | A [known issue](../docs/known-issues.md). |
| In the same fault, the city's first whole answer came 14.2 to 16.3 s after the restart. The check allows 15. | F1. Side by side it took 15.2, 15.3 and 15.7 s, and at 70d65cd7 14.2, 14.0 and 15.0. | In the two runs that failed, saving resumed after 10.5 and 11.2 s, as documented. The answer then waits behind the patience of those in doubt. Since b2182756 the fence comes 2 s sooner. |

The machine's load was 200 to 400 on 32 cores, so the first checker judged few times. It had 15 to 20% of its steady load, and whole surges and floods.

| checker | seed | commit | saved | broken |
|---|---|---|---|---|
| the first | 84000 | 3a624808 | 6.0 M | none |
| | 84001 | 3a624808 | 18.5 M | none |
| | 84002 | 6550474e | 10.1 M | none |
| | 84005 | 6550474e | 7.3 M | none |
| | 84003, 84004, 84006, 84007 | 11b3b6ea | 39.4 M | none |
| `run.py` | 8602 | 3a624808 | 0.5 M | `standing`, R2, F1 |
| | 8603 | 3a624808 | 0.5 M | R2, F1 |
| `cutoffs` | 8501 | 3a624808 | 0.3 M | none |
| | 8502 | 9925ed3a | 0.3 M | the refused grace; `expired` 0.2 s early with one grace, which is known |
| | 8503 | 9925ed3a | 0.5 M | the refused grace |
| | 8504, 8505 | 9925ed3a | 1.3 M | only by the checker's mistake |
| | 8506 | bb8619ce | 0.4 M | none |
| | 8502 again, 8508 | 11b3b6ea | 0.6 M | none |
| | 8507 | 11b3b6ea | 0.4 M | A6, V3 |
| `aimed.py overload`, `flood`, `unreachable_merger` | 8701 to 8703 | bb8619ce | 0.4 M | none |

In seed 8507 all stations were down for 167 s, which outlasted the retention of 60 s and the last grace of 40 s. Two were then down again. Ten seconds at the start of the outage stayed `incomplete` for good,
also in the archive, though no saved reading was missing from it. 70d65cd7 fails alike with `--graces 1500 12500 40500 --only long_stop,close`.
It was traced afterwards, and is mended. Stations leave out the later frames of an outage that is beyond the retention, since those may be millions. The archive waited for them, and then recorded them as missing.
A merger now takes a grace as empty if the group had no epoch from the reading's second to the grace's end.

Two mistakes were the check's own. Seeds 8503 to 8505 asked for windows beyond a retention of 60 s, and failed for being rightly refused.
And in a first try of 8602 a paused gateway died without a word, which looked like a crash on waking. It had been sent SIGHUP when the shell that started the run ended.

300 connections that sent their MQTT packets and batches a few bytes at a time, with and without TLS, had each reading acknowledged and counted once.

### The repeat at d0873be1

**Again no count, bound or final status was wrong, and no saved reading or query was lost. Four runs failed on other promises.** Eight or nine ran at a time, on twelve cores.

| checker | seeds | saved | answers counted again | broken |
|---|---|---|---|---|
| the first, with 30% of its load | 96400 to 96407 | 75.0 M | 323,457 | none |
| the first, with all of it | 96408 | 22.2 M | 29,542 | none |
| `cutoffs`, at 16 Mbit/s | 9651, 9654 to 9656 | 1.0 M | 78,572 | none |
| | 9653 | 0.4 M | 44,285 | H2 |
| at 2 Mbit/s | 9652 | 0.2 M | 30,442 | G7, H2 |
| `run.py` | 9661 | 1.1 M | 36,504 | R2 |
| with TLS | 9662 | 0.5 M | 37,287 | R2, R3, O1, S3, T1, L2 |
| `aimed.py overload`, `stutter` | 9671, 9672 | 0.3 M | 12,368 | none |

In the first checker's calm seconds, answers came after a median of 530 to 544 ms, and at worst 685. The machine was stalled or full in 2 to 11 s of its first three runs, and far more often in the others.

- **R2** is the known issue above, at least for the lookups that the check demands. In all, 48 and 75 of its checks failed, and the others are not traced one by one.
- **G7, seed 9652.** The mergers had restarted in turn while two members were down. Nine seconds after all were healthy, 36 streets' windows were `incomplete`, with packed frames on narrow uplinks. The next windows were complete.
  Slow backfill is the suspect: a shorter run of that fault at 16 Mbit/s held.
- **H2, seeds 9652 and 9653.** The audit may ask for 30 s until history is final. On full cores its first pass over all the streets took about 60 and 110 s, so the queries that it had asked first were never asked again.
  It should ask again for those alone. Whether a read of history has become slower was not measured.
- **Seed 9662** was starved: over half of its readings were `late`, and its batches first left the senders a median of 1.6 s after their stamps. That probably accounts for O1, S3, T1 and L2, but it was not repeated on a calm machine.
  So faults with TLS have not had a clean run.
- **Its R3,** for five MQTT messages, looks like the checker's mistake. An overloaded station now refuses a message undecoded, with 0x97, an `error` and no `others`, which `mqtt.py` takes for a contradiction.
  The record does not keep the packets. The counts were right with those readings taken as not saved by these messages.

No limit was changed for any of these.

### What those failures came from

The system's authors traced these, so they are no independent check.

**R2 was mostly a promise that two copies cannot keep, and partly a bug.** With one grace only the pair's logs name a second's vehicles. If one of the pair is away and the other has lost its disk, no station in reach can tell
`saved` from `late`. In a city of nine, several groups share the same three stations, so nearly every try of that fault hits such a pair. Seed 9661 again failed two lookups, both after an emptied disk, and nothing else.
A third copy of the identities would cure it, for [three fifths more bytes](delayed-readings.md#what-is-kept) on every reading. Waiting loses nothing, so the guarantees now state the exception.
The check leaves out the groups that may be such, and instead demands the lookup of every group once the absent member is back. All 28 lookups then held in 14 tries of that fault (seed 9663).

We had suspected the rule that a station which a group has gone on without is not asked. It did not cause those failures, but it was wrong: a former member that had returned with the only log was never asked while its epoch stayed in doubt.
It is now asked last, and only about recorded seconds. A first test, with a paused member, passed without the fix too.

In one of those 14 tries the first whole answer took 15.15 s, and the check allows 15. The restarted process had taken 6.5 s to listen, on cores that other tests filled. The other tries took 12.5 to 14.9 s:
about 2 s until the fence, 6 s until the next epoch, and the 5 s of patience of the windows in doubt that go before.

**Seed 9662, with TLS, held every promise** on cores with room, at 7ccb6a63: 1.6 M readings saved, through 39 faults.

**H2 was the check's.** With bins of 5 s the store has some 350 files that are not yet compacted, and one query's history takes about 0.7 s on busy cores. A pass over 60 queries thus outlasts the 30 s.
Each query is now asked until it is final, within one deadline for all. It held in two runs.

**G7 was not reproduced,** in seed 9652 whole, nor in four more tries of its fault. One delay on its path is mended: a merger asks ever more seldom for a frame in doubt, up to every 8 s, and did not ask sooner when the epoch was closed.
That alone is less than the failure needs, so slow backfill remains the suspect. The guarantees now say that mergers too take time to catch up over narrow uplinks.

### The reproductions of earlier bugs

At b26a7623, 116 of 142 held as they were. At 8adba15f, 16 more held once their scripts were brought up to date. Those had waited only 40 s for a drain, which now waits for the resend horizon,
or had used `replace-group`, where they now wait for the group to go on by itself, or names that have changed. **None of the other ten is a bug inside the fault model:**

| | why |
|---|---|
| Two still give wrong answers | Unmarked old copies of all of a group's disks, or of the whole cluster. No fix exists. |
| Three put all the coordinators' stores back | The coordinators stop with an alarm. |
| One has two restarted coordinators lead without the third | They wait. |
| Three need `resume-coordinators` or the witnesses | Those are gone. |
| One is a test of Raft's code | That is gone. |

Of 23 probes, 13 held, two of them with such changes. Two others failed on time while three ran at once beside the simulation, and held twice each alone. Five need `resume-coordinators` or the witnesses, and four ask that nodes start without all three coordinators.
The last registers 300 areas of 10,000 vertices at once, and allows other answers to be 250 ms later. They were 270 to 390 ms later in four runs alone, and with 0.7.0 200 and 400. That is a [published limit](../docs/reference/limits.md#overload).

## The last check of 0.8.0

Since d2e8fba3 came rules with selectors, `apply`, the audit log, the archive's order by heading, and more work on speed. The changes to the data path were read, and the checkers were aimed at them:

| new code | what now reaches it |
|---|---|
| `apply`, the audit log, rules with selectors | `review/run.py` keeps applying a changing file, reads the log, and has one rule for three queries. The new checks caught each of four spoilings. |
| The archive's order, and mergers that leave readings out | The first checker asks about periods, for polygons, headings and directions within its busiest cells. `cutoffs` asks for headings. |
| Building and counting ahead, and the shared sync | A first grace of 150 ms; writers that freeze or die just before a seal; power cuts in a row. |
| Late steps | 400 streets, and mergers that run for a few percent of the time. |
| Fewer frames at a merger | Even seeds ask about nothing old for their first 170 s. Whether frames were evicted was not measured. |
| Former members | One returns, mostly with an old disk, while its epoch is in doubt and old readings are sent again. |
| Sending ahead | Surges with no stated uplink. |

**No count, bound or final status was wrong, and no saved reading, query, rule or entry of the log was lost.** The first checker also failed on the documents' exceptions, and `expired` was held to the grace as well as the horizon.

### At f4194a36

An independent review repeated the check. **No count, bound or final status was wrong, and no saved reading or query was lost. Four of 14 runs failed, and two bugs leave resends `unknown`.**
Up to eight ran at once, on cores with room. During the runs of `run.py` the machine never stalled for over 8 ms. No limit was changed.

| checker | seeds | saved | answers counted again | broken |
|---|---|---|---|---|
| `run.py --tls` | 54000 | 1.5 M | 45,307 | R2, for 31 readings |
| `run.py --for-good` | 54001 | 1.5 M | 48,326 | L2, for six alerts |
| `run.py --rate 4000 --faults 15` | 54002 | 4.0 M | 34,107 | R2, for 37 |
| `run.py --tls --faults 30` | 5303 again | 1.6 M | 49,193 | R2, for one; the first time for 1,093 |
| `cutoffs`, at 2 Mbit/s | 54010 | 0.2 M | 21,342 | none |
| at 16 Mbit/s, the second with power cuts and bad disks in turn | 54011, 54012 | 0.9 M | 70,428 | none |
| `aimed.py cut_off_two`, `stutter`, `overload`, `cut_without_coordinators`, `empty_after_a_close`, `frozen`, `cut_from_the_centre` | 54020 to 54026 | 1.2 M | 38,212 | none |

**Seed 54000 led to both bugs.** They are inside the fault model, and open. Each was reproduced with four idle stations and one grace, by saving 24 readings and resending them for 40 s.

| | in the run | by itself | cause |
|---|---|---|---|
| **Old disks in turn** | Two stations were rolled back, the second once the first was healthy. 25 earlier readings stayed `unknown`. | Roll each station back, and wait for `/healthz` between. All 24 end as `unknown`, in two tries of two. With emptied disks, or plain restarts, none does. | Only a member with another folder [copies the log](bugs/emptied-members-forgot-what-was-saved.md). An [unmarked old one](bugs/old-disks-in-turn-forget-what-was-saved.md) is healthy without it, though the guarantees then count its disk as good. |
| **The last second before a writer dies** | A station died, and another lost files. Six readings of the second that had just been sealed stayed `unknown` after the first was back. | Kill a writer 60 ms after a seal, empty a second member, and start the writer 16 s later. The group's two readings of that second stay `unknown`. That happened in four tries of four with one member emptied, in none of four with the other, and in none of two with the disk kept. | [Since proved](bugs/a-dead-writer-doubts-its-last-second.md): a writer syncs its newest entries as `unsure`, and the backup's reply clears that only in memory until the next sync. After a restart it does not vouch for that second. It is back with its disk, so the published exception does not cover it. |

- **Seed 5303** shed nothing while its mergers were starved, so the first run's thousand did not return. That fits the suspected benchmark, and does not prove it.
  The one reading was first sent 27 s late, into three faults in a row, and had its last try in the second before a fourth. It is also from the second before a station lost files, so the second bug is not ruled out.
- **Seed 54002 is a published limit.** Every try fell while one member was paused and another had a damaged disk, or in the full restart that followed and outlasted the horizon. The check excuses that only for readings first sent over 20 s late, and these were 16 to 18 s late.
- **Seed 54001 was the check's mistake.** At the end its senders send nothing new, but go on resending. Those seconds had many refusals and hardly a reading, for which `GridlineNoData` is [documented](../docs/alerts.md#rules). All six began after the load had stopped.
- The first starts of 54010 and 54011 were refused, before any node ran: `cutoffs` must be the first process of its namespace.

**Empty variables.** With 24 `GRIDLINE_` variables empty, `up --tls` and `status` work. Without the change `up` fails, and so does `status` for an empty `GRIDLINE_CA`, `GRIDLINE_DIR` or `GRIDLINE_TOKEN_FILE`. A wrong or missing token, and an unknown authority, are still refused.
An empty `GRIDLINE_TOKEN_FILE` now gives the root token of a local `cluster.json`, as an empty `GRIDLINE_TOKEN` already did. `gridline-lab` does not have the change.

Not run: the first checker, the `test_*.py`, and `tamper.py`. `review/README.md` neither checked these promises nor listed them as unchecked, and now lists them:

- a reading that reaches a station 150 ms before its seal is saved;
- an expensive query hurts only itself;
- a stalled disk costs 100 ms, a slow merger 600 ms, and the Go client leaves a deaf gateway within 5 s;
- a station that keeps dying, or whose link flaps, loses its seats; a full disk loses nothing; scrubbing repairs old frames;
- `generation` in streams, `stale` and `silent_stations`.

### At 7cce5ed7

All ten runs held, on new seeds. They ran at once, on 16 cores. The odd seeds of the first checker had the archive.

| checker | seeds | saved | answers counted again | broken |
|---|---|---|---|---|
| the first, with 30% of its steady load, and whole surges and floods | 53000 to 53007 | 99.1 M | 227,287 | none |
| `run.py --tls --faults 3`, which ends with nine more | 5304 | 0.9 M | about 25,000 | none |
| `cutoffs`, at 16 Mbit/s | 9731 | 0.5 M | 30,290 | none |

In the first checker, the machine was stalled or full in 9 to 49 s of each run, and times were not judged there. Where they were, answers came a median of 10 to 51 ms after the grace, and at worst 486 ms.
The run with TLS is its first clean one. Not checked: signing in, expiring tokens, buckets, and an archive of over a few minutes.

### Before that

| checker | seeds | commit | broken |
|---|---|---|---|
| the first, with 30% of its load | 51200, 51201 | ec2d4d26 | none |
| with all of it: 150 M saved, and 198,513 answers counted again | 52000 to 52006 | ee314412 | none |
| | 52007 | ee314412 | no verdict |
| aimed | 52100 to 52102 | ee314412 | none |
| | 52103 | ee314412 | shedding after a cut |
| `run.py` | 5302 | ec2d4d26 | none |
| with TLS and 30 faults | 5303 | ee314412 | R2 |
| `cutoffs` | 9701 | ec2d4d26 | none |
| | 9702 to 9704 | ee314412 | none |
| the long stop that failed in seed 8507 | 9718 | 67ae77b5 | none |

- **Seed 52103 found a bug:** [shedding outlasts a cut](bugs/shedding-outlasts-a-cut.md). It is open.
- **Seed 5303** left 1,093 of two million readings unsettled, and broke nothing else. All but about 13 are from 30 s in which the stations shed resends, while the mergers were starved of memory. A benchmark had been seen on the machine a minute before, at a higher priority, and is the suspect.
  An overload is a published limit. The first five minutes of that seed, repeated on idle cores, shed nothing at that time. The others were first sent over 20 s late, and had their last try in the seconds between two faults, which the check does not excuse.
- **Seed 52007 was the check's mistake.** After two lost disks its new audit of the archive asked 102 questions in turn, each of which waits for what is lost, and ran out of time. It now asks fewer after a loss, and six at once.
- A first try of `run.py`, seed 5301, was stopped: it passed an empty `GRIDLINE_CA`, which the commands took for the present folder. An empty variable now counts as unset.

A wrong guess: the aimed faults went for counting ahead and for the archive's columns, and both held. The one bug came from an ordinary cut, in code that had not changed.

### Tests that their authors changed

Each was compared with what it replaced. Two of the replacements demand less, and say so:

- The cut-off district runs without surges again, beside a new test with them that lets readings be dropped. That also passed a reading which a station had called `late` at once. It now passes only those that were called `unknown`.
- R2 no longer demands a lookup of a group whose writer is one of two faulty stations, even if its backup is the third. A simulation holds the exact rule.

Two tests that were expected to fail now hold a published limit. That of Kafka allows as many readings to be missing as were made during the stop, so it cannot see a smaller loss elsewhere; its twin with a later grace is exact.

## The earlier check, with both cores

The coordinators, the founding and `observed` changed under both kinds of replication, and pairs are new. Their authors' tests pass, but share their authors' assumptions.
So a reviewer who wrote none of it listed what the documents promise, and held real processes to that list.

**No run had a wrong count, a wrong bound, a changed final status, a lost query or a crash.** Pairs broke promises about statuses and time, and two of those faults are mended.

### The method

A checker that is not in this repository gives each node a network namespace, sends 54,000 to 80,000 readings a second with repeats and resends, and keeps about 75 queries
that come and go. It records what clients send and get back, counts every answer again with its own geometry, and in the end asks emptied mergers for every second.
It was written for an earlier version, and changed only where a promise was changed on purpose:

| promise | now checked |
|---|---|
| A city restarts with no coordinator | Every node says that it waits, keeps running, and saves nothing. |
| Two coordinators resume without the third | Those that run go on. After a restart the third is started, even empty, or there are five. |
| `replace-group` | With pairs no command is given, and a group with one survivor saves again within 30 s. |
| A new cluster's past is empty | `gridline found first` is run once. |

The check that `observed` hides no outage needed no change. New are checks of `cutoff_ms`, `refused` and `silent_stations`, and faults *aimed* at the new code:
members that freeze in turn, single links within a group, reboots that only the hardware's id can prove, copied machines, wrong clocks, and a bare majority of coordinators of which one goes back.

### Every run

Commits are those of the main branch as it moved. The machine was shared, so a missed time is excused in a second in which it stalled or its cores were full: the column "busy", of 220 to 350 s.
Only one was, in seed 8017.

| seed | commit | replication | stations, coordinators | faults | saved | answers checked | busy | broken |
|---|---|---|---|---|---|---|---|---|
| 8001 | 0e23525d | Raft | 12, 3 | random | 22.2 M | 13,948 | 212 s | none |
| 8004 | 8a700ccf | Raft | 6, 3 | aimed | 19.8 M | 15,864 | 83 s | none |
| 8012 | 2607a02b | Raft | 7, 5 | random | 28.9 M | 18,388 | 6 s | `refused` too high (4) |
| 8014 | 417e632f | Raft | 6, 3 | random | 16.4 M | 20,260 | 56 s | `refused` too high (4) |
| 8007 | 47225162 | Raft | 6, 3 | clocks, coordinators | 11.7 M | 19,856 | 37 s | `refused` a second late (4) |
| 8018 | 7e239529 | Raft | 6, 3 | random | 14.9 M | 13,362 | 5 s | none |
| 8002 | 0e23525d | pair | 6, 3 | random | 17.2 M | 19,824 | 223 s | `late` too soon (1); its logs showed (2) |
| 8003 | 8a700ccf | pair | 7, 3 | aimed | 17.0 M | 16,072 | 148 s | `late` too soon (1) |
| 8013 | f1de366c | pair | 6, 5 | random | 28.5 M | 19,302 | 23 s | `late` too soon (1) |
| 8005 | ee4712ef | pair | 6, 3 | aimed | 12.6 M | 16,418 | 2 s | `refused` too high (4) |
| 8015 | 89ad0ac7 | pair | 6, 3 | random | 12.4 M | 15,586 | 48 s | `refused` too low (3) |
| 8006 | 47225162 | pair | 9, 3 | copies, clocks, two dead | 17.0 M | 15,160 | 87 s | `refused` too low (3) |
| 8017 | d710e0ce | pair | 9, 3 | aimed, all in a surge | 30.9 M | 14,492 | 18 s | no recovery (6) |
| 8008 | d710e0ce | pair | 6, 5 | emptied and drained members | 15.4 M | 20,790 | 11 s | a resend never settled (5) |
| 8020 | 7e239529 | pair | 12, 3 | random | 28.5 M | 22,411 | 52 s | two resends never settled (5) |

After the last fixes it was repeated with new seeds. None of these empties members in turn or replaces three beyond a cut, so they say nothing of (5) and (6).

| seed | commit | replication | stations, coordinators | faults | saved | answers checked | busy | broken |
|---|---|---|---|---|---|---|---|---|
| 8021 | cd80a634 | pair | 6, 3 | a surge, single kills | 11.4 M | 12,091 | 2 s | none |
| 8022 | ea5a4eee | pair | 7, 3 | aimed | 13.7 M | 13,962 | 20 s | none |
| 9012 | ea5a4eee | pair | 7, 3 | random | 24.9 M | 20,449 | 21 s | none |
| 9003 | ea5a4eee | Raft | 9, 3 | random | 24.9 M | 17,732 | 56 s | none |
| 9006 | ea5a4eee | Raft | 7, 5 | aimed | 14.8 M | 15,772 | 7 s | none |

The changed checker still catches all of 32 ways of spoiling a record. None of those tests its three new checks.

A city of 36 stations with pairs, at 28,800 readings a second, broke nothing:

| failure | seed | commit | groups with a survivor saved again within | new queries accepted meanwhile |
|---|---|---|---|---|
| A third of the stations lose power for two minutes | 81 | f1de366c | 20 s, all 36 | 60 of 60 |
| Half of them | 82 | ee4712ef | 20 s, all 36 | 60 of 60 |
| One zone of three | 83 | 6b4dd159 | 5 s, all 36, and no window of the city was incomplete | 60 of 60 |
| All coordinators, mergers and gateways, for three minutes | 84 | 89ad0ac7 | every reading was saved | none, until 1 s after their return |

Of 24 groups in three zones, none had two members in one zone (f1de366c).

### What it found

1. **After a close, pairs said `late` before the grace had ended,** for the empty seconds up to the next epoch. The status was true, but tells the sender to send sooner. Mended.
2. **A coordinator that was merely cut off fenced four healthy epochs of six.** It took its own deafness for their stall, and each lost about 3 s of readings when the cut healed.
   No check failed for it, since none looked past the healing. One now does. Mended (`TestNoBriefCutFromTheCoordinatorFencesAnEpoch`).
3. **With pairs `refused` was 8% too low for 7 s after a close.** [Mended](bugs/counts-went-to-a-former-writer.md).
4. **Refusals that miss their frame go in the next,** so the first second after an outage had 982,727 of them and `observed` 0.12, although 99.7% of its readings were saved.
   That errs on the safe side, and dropping them would not, so the guarantees now say so. The new check was changed to allow it, after which those four records pass, and the two of (3) still fail.
5. **With pairs, `/healthz` does not wait for an emptied station's old log.** Three members were emptied in turn, each after the last said 200, and an earlier reading then stayed `unknown`
   for the rest of its horizon. Raft copies the log. This weakened a promise that was not given up. [Mended](bugs/emptied-members-forgot-what-was-saved.md).
6. **Three members that are replaced beyond a cut stop their groups for `autonomy_s`,** an hour, although the originals came back and stopped. Windows were `incomplete` and readings `unknown`.
   It is outside the fault model, and is the price of having no `replace-group`. Open, and in the known issues.

One more promise is a little weaker with pairs: a stalled disk may delay answers by 100 ms once, where it was to delay none.

### Earlier bugs

Of 142 reproductions of earlier bugs, run with Raft at 417e632f, 126 held as they were, and six more once they were made to compile.

| the other ten | why |
|---|---|
| Two still fail: unmarked old copies of all of a group's disks, or of the whole cluster | No fix exists, as before. |
| Three need `resume-coordinators` or the witnesses | Those are gone. |
| Two put all the coordinators' stores back | The coordinators now refuse to lead. |
| Two start a station with no coordinator, and one has two restarted coordinators lead | Those now wait. |

Of 19 other probes, of recovery and of hostile queries (d710e0ce), 14 held. Four ask for what was given up: two coordinators that lead after a restart, or a station that starts without one.
One reads `shed_groups`, which is gone. Five more, which need `resume-coordinators` or the witnesses, were not run.

### Not judged

- Power cuts drop no unsynced data here, and links have no delay. `gridline-lab faults` does those.
- A surge's effect on other queries' times was judged only in seed 8021. That one killed node delays no answer was judged in few runs, and that `observed` is 1 in about ten calm seconds a run.
- TLS, tokens, feeds, alerts, upgrades, `ban` and `mask`; outages as long as `autonomy_s`; any city of over 36 stations.
