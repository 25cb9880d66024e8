# An independent review

The authors' fault tests share the authors' blind spots. So someone who wrote none of the code listed what the requirements, the public API and `docs/` promise,
and wrote a recorder and a checker that share nothing with the program: [review/](../review), whose README has the list. They were written before reading those tests.

**No run of this first review had a wrong answer, a doubled reading, a lost query, or a window missing or out of order. One run lost saved readings.** That and five lesser faults are mended.

## What it found

| | how it showed | the mend |
|---|---|---|
| **Replacing every disk in turn, as the runbook said, lost saved readings for good.** `/healthz` said 200 once the log had caught up, but the log brings back only the last minute. The older frames were still on their way when the next disk went. | Seed 8: three groups lost their first seconds. Windows over them were truthfully `incomplete`, for ever. The limit was written down, but the one signal that operators were told to wait for did not cover it. | A station is not healthy until it has compared its frames with both fellows, and synced what it lacked (`internal/station/framestore/restore.go`). |
| `up` would not resume if anything had taken one of its ports. Every cluster wishes for 8410, so that was likely. | A probe, by accident, beside another cluster. | It takes other ports, once it knows that none of its own nodes still runs. etcd's peer ports cannot move. |
| A dead node's port was given to another cluster's node, so its `argv` failed. | Seed 24, during a 35 s absence. | A launcher claims its ports for as long as it runs. |
| A station ignored a SIGTERM that came just before it ran itself again at its start. | Seeds 3 and 5 hung in a flap. | Signals are caught only after that. |
| An oversized body got a reset connection, not its 413, from any client that writes all before it reads. | A probe. | The rest of the body is read first, within limits. |
| A station with no `lon` and `lat` was put at 0, 0. | A probe. | It is refused. |

Each has a regression test. Only the first was about the protocol, and only a *sequence* of faults, each within the documented limits as an operator can see them, brought it out.
Thirty random faults did not. It is now the fixed end of every run.

## What was run

On one machine that was busy with other work (load average about 100), with 9 stations, and 2 or 4 mergers:

| commit | seeds | faults | result |
|---|---|---|---|
| aa89daf, 60400a8 | 1, 2, 4, 6 | 104 | all kept |
| the same | 3, 5 | | stopped by the lost SIGTERM |
| 800b7ce with that mend | 3, 5, 7 | 61 | all kept |
| 70e8ed8 | 8, 9, with the fixed end | 14 | seed 8 broke A6, and so S3 for that query: the lost frames |
| with that mend, and 6e50dd0 | 8, 10, 21, 22, 23 | 113 | all kept |
| 6e50dd0 | 24 | | stopped by the taken port |
| 0c4e4f1 | 24, 25 | 39 | all kept; and all 32 probes pass |

Until 6e50dd0 a run's length was in seconds, so a seed fixed only its first faults. A run of 33 faults saves about 500,000 readings and checks about 10,000 distinct answers.
After the loss of one node no window was incomplete or a gap. The slowest answer then took about 1.2 s when a station was paused.
`tamper.py` spoils a record in 21 ways, and the checker catches each.

On ten separate one-core machines: three for coordinators, mergers and gateways, six with three stations each, and the recorder.

| seed 11, at 60400a8: 458,038 readings saved, all promises kept | windows not whole | slowest answer, ms |
|---|---|---|
| a machine of stations is cut off; is unheard; is deaf | 0 | 1,207; 1,385; 1,489 |
| it loses power | 0 | 1,218 |
| its disk does 10 operations a second; is full | 0 | 582; 585 |
| its clock is an hour ahead; behind | 0 | 627; 575 |
| a machine of the centre is cut off; is an hour ahead; has a full disk | 0 | 584; 569; 570 |
| 10% loss, 40 to 80 ms of delay, reordering and repeats from all stations | 0 | 1,402 |
| the cluster is split in two for 10 s | 138 | 11,566 |
| all nine lose power within about a second, for 6 s | 169 | 11,123 |

Seed 12 (800b7ce with the first mends) gave the stations uplinks of 0.6 Mbit/s, so that cells were on loan. It had power losses, also on slow disks; a cut long enough for members
to be replaced; one-way and partial cuts; a clock 3 s ahead; and emptied disks. All 315,807 saved readings were counted exactly.

## What remains

- **On a thin uplink, history delays live answers.** Seed 12 broke T1 for 41 windows in two seconds, after its last fault, while the closing questions fetched the whole run.
  They were a little over 2 s late, and 7 were `incomplete`. It is [mended below](#a-second-look).
- **Answers are kept for five minutes only while somebody remembers them.** When both mergers and a gateway have restarted, it gives gaps for all but the last minute.
- **A flipped bit in an old frame** does not make a station unhealthy. It is repaired when it is found.
- The load was small, and thinning was not provoked. The README lists what else was not checked.

## Changes to fault tests

| change | verdict |
|---|---|
| d96958e: the rollback scenario forbids only the deposed leader's commit | The old assertion was wrong: with it, the test fails on a rightful election in term 3. The new one is narrower in words, but the harness still holds every log against all that was committed. Two planted bugs (keeping one's own term; ignoring the others') both fail it. |
| 2aa0d02: the deposed etcd leader is a copy, not a term changed under its own goroutine | As strict. The copy has the same fence and a live context. With the fence's comparison removed, it fails. |
| 915caff, 12ebe80: the coordinator's and station's tests stand on `sim.World` | As strict. Every assertion, fault and duration is the same, and sending to oneself still fails. The random draws differ. Coverage went from 88.2 to 87.7% and from 94.2 to 94.3%. Three error branches are no longer reached: a refused proposal, and two of a request to a coordinator that does not lead. |
| The bound on an acknowledgement, 310 to 330 ms, and in 8f219c6 to 360; on a frame, 510 to 525 ms | **Looser,** in tests without faults. 310 was never committed. The slowest acknowledgements at 6e50dd0 are 324 and 375 ms, against bounds of 364 and 440, so 330 would still do. |
| b028ab1: the simulation excuses late readings where `commit_ms` is not below the grace, and times a query from its acknowledgement | **Looser.** The second is fair. The first gives up a check for the seeds with such settings, and the limit that it admits belongs in the documents. |

## A second look

A second reader, who wrote none of this either, took up what remained and judged the later changes to the checks.

### History on a thin uplink

A reply to a fetch was up to 512 KB, which is 7 s of a 0.6 Mbit/s uplink, and nothing overtakes it. `TestHistoryAndRepairTakeOnlyWhatLiveTrafficLeavesOfANarrowUplink`
asks a station with such an uplink and 500 readings/s for 90 s of frames, in simulated time:

| asked by | | history took | slowest frame | readings `unknown` |
|---|---|---|---|---|
| a merger | before | 11.2 s | 11,227 ms | 450 |
| | after | 8.5 s | 611 ms | 0 |
| a fellow, for repair | before | 7.5 s | 502 ms | 450 |
| | after | 7.9 s | 502 ms | 0 |

A station now cuts replies to 100 ms of what live traffic leaves of its uplink, and spaces them to fit (`archive/pace.go`). A fetch of the newest five seconds does not wait.
Priorities in the mesh were not built: they need messages in pieces, and cannot reach into the kernel's queue anyway. The price is that the station must know its uplink.

### Long graces

Patience counted from the window's end, so a grace as long left 500 ms for a failover. Counting it from the seal would change its meaning in every city. Now a query
keeps, after the seal, what the usual grace would have left it, up to 3 s (`view.Query.Wait`). With the default patience nothing changes up to a grace of 2 s.
Of 500 seeds with graces of 50, 999, 1000 and 5000 ms, 20 failed before and none after. A question about an unsealed window, with a grace of 70 s, is answered after 71 s on real processes.

Answers older than a minute are still not computed again after both mergers restart. A merger answers each query in order, so five minutes of windows would stand before the live ones.

### The checks

| change | was the check wrong? | verdict |
|---|---|---|
| Late readings are excused if `commit_ms` is not below the grace | Only for readings that have one round left. | **Was looser.** All others are checked again. The default `commit_ms` is now at most half the grace, and the seeds draw it. |
| b028ab1 stopped requiring that some draft is confirmed, and did not say so | No. | **Was looser.** Restored, and it passes. |
| Seconds until the healing are excused if a replaced group had lent slots | Yes: its successor cannot begin before the borrowers answer. | **Was looser** than that needs, since it excused `expired` in every cell. Now only in that group's own. It still excuses any `incomplete` history of those seconds. |
| A successor may begin after its first second, and the simulation blamed the `expired` | Yes. | The excuse above lasts until 3 s after the healing. A borrower that is slower still would be blamed wrongly. None of 1,500 seeds was, so it has not been widened. |
| Promptness counts from a query's acknowledgement | Yes: nothing is promised before it. | As strict as the promise. |
| A replaced group's past may spoil windows for 26 s, not 20 | Yes: the longest window, patience and grace add up to 24 s. | Fair. Other seeds keep the 20 s. |
| A deleted query's answers after a hole are not judged | The promise ends with the deletion. | Looser, in that their values go unchecked too. Now a documented limit. |
| The simulated uplink is shared between peers | Yes: so is the mesh's. | Fair. Stations there are now also told its width, as real ones are. |
| The bound on an acknowledgement | Yes: 330 ms leaves out the hush. It holds for the test's seed, but 20 seeds gave up to 348 ms. | It had grown to 375. It is now the sum of its parts, 360 ms and four delays. |
| `faults` asks again when a query is marked `stale` | The failure was real, and the mark is its mend. | An unmarked reply is judged as before. A gateway that marked everything would have passed; the API's test now forbids that. |
| The short run has a second blackout | | Stricter. |
| The load generator waits 2 to 16 s after four quick refusals | | **Softened the fault runs,** which share it. They now resend as before. In the benchmark new readings still leave on time, but its overload figures are for senders that back off. |
| In `TestThinnedSharesKeepEveryBound...` the stations never hear of the newcomers | | Stricter: they used to hear after half a second. The assertions are the same. |

With all of this, 1,000 seeds of the simulation pass, and so does `gridline faults --faults 20` with seeds 701 to 703, on a busy machine.

## The last look

A third reader, who wrote none of the code, held the list of promises against the requirements and the documents again. One-off questions, `min_speed_mps` and `min_count`
were already in the record. Every run now also sends by MQTT, judges alerts against the saved readings, keeps trying three tokens, and drains a station. It can use TLS.
Six probes were added, for corridors, FeatureCollections, least speeds and counts, rights, revocation and TLS. No earlier check was loosened. `tamper.py` has 25 spoilings, and the checker catches each.

**On the final code, 15b11e2, every promise was kept, and all 38 probes pass.** The runs were side by side on a busy machine (load average about 35), each once:

| `review/run.py --seed` | faults | readings saved | late | distinct answers | of them `incomplete`; gaps |
|---|---|---|---|---|---|
| 4101 | 34 | 576,190 | 45,372 | 11,284 | 370; 38 |
| 4102 `--tls` | 34 | 553,565 | 24,712 | 9,882 | 41; 207 |
| 4103 `--rate 8000` | 34 | 3,812,457 | 572,207 | 13,143 | 724; 43 |
| 4104 `--faults 50` | 54 | 774,552 | 99,915 | 16,702 | 329; 265 |

The senders aim some readings at the edge of the grace, and go on through outages, so many are late. Each of those must be counted nowhere.

Two things looked like findings, and were not:

- **A merger vanished without a word** in a trial, seed 904 with `--faults 12 --rate 25000`. It was paused just when the shell that had started the run in the background ended.
  A paused `sleep` dies of SIGHUP in the same circumstances, and a running one does not. The merger's own exit status was not seen, since **`up` says nothing when a node dies**.
  With a line added to print it, the same seed passed that pause and kept every promise: 16 faults, 7,819 answers and 5,420,687 saved readings, about 29,000 a second.
- **Alerts seemed to fire without cause** in the first trials, seeds 901 to 903. The new checker took `startsAt` for the time of firing. It is the end of the breach's first window,
  which api.md did not say. The same records pass with that meaning.

What this does not show: the load is still a seventieth of the requirements', and nothing was done to provoke thinning. That every breach is announced was checked only 100 times,
since it is not asked for while several nodes fail. These runs had no cuts, wrong clocks or power losses; `gridline faults` has those.

## Changes to fault tests, 1 January 2027

A reader who wrote none of them compared every test and checker of e5e8908 with its state at d37c6a1.

| change | verdict |
|---|---|
| The simulation has six more entries among a storm's faults, and one more plot | **Weaker, and restored.** The earlier faults were drawn a quarter less often, so 270 seeds are played in place of 200. At bc785a1, 200 seeds with the earlier list broke no promise. |
| `TestARoundCostsOneMessageEachWayForEachPeer` sends no resends | **Weaker, and restored.** The old form had begun to fail, but its limit was wrong: it fails 4 of 20 seeds at e5e8908, and 5 at bc785a1. A second test has the old traffic again, on 20 seeds. It keeps the limit on forwards, and allows a further answer only for a forward that holds a resend. |
| The greeting's test refused an older version in place of a newer one | **Weaker, and restored.** It tries both. |
| A successor calls a reading late only after a pin, not after a notice | The old test demanded the fault that was mended. The old moment is still tested, must now give `saved`, and is audited. The successor has 25 ms to lead, not 120. |
| `faults` has new cards | As strict. A whole deck still deals every earlier card, and the suite names its cards. A run of a fixed length draws fewer of them, and an old seed deals another hand. |
| `faults` takes the usual delay from complete answers only | Stricter, since gaps raised the limits. |
| The witness reacts only when an epoch rises | As strict or stricter: it excuses no more than it did. |
| The coordinator may log the loss of a log as an error | As strict. Only the new test of lost disks allows it, and that test also checks when it must appear. |
| The simulation's subscriber drops answers of a replaced query | Stricter. The client does the same, and the excuse for a hole in a deleted query's stream is gone. |
| The check that a superseded process stops skips machines lost for good; `observed` may fall for the grace and 0.5 s before a fault | Both checks are new, and both exemptions are fair. Nothing reaches a machine without power, and a fault costs the seconds that are still open. |
| The rollback scenario has a second case | Stricter. The first case is the old one. |
| The review's areas touch or pass the city | As strict. An area far outside is now refused, which a probe checks. One with no point in the city is still asked about. |
| Specimens of version 2 replace those of version 1 | As strict. An old folder is refused, and that is tested. |
| The test of a slow adoption uses a later second | As strict. A loan now begins a second later, and the assertions are the same. The test that a successor lends no delivered slots has less to catch for that reason, and a new one covers adoption. |

At ed516e9, 1,000 seeds pass, and the simulation finds all 15 planted bugs.

**One seed in 1,000 failed at bc785a1.** In seed 203, `observed` was 0.982 where it should be 1, because [a hand-over raced the seal](observed.md#a-hand-over-that-raced-the-seal).
Later changes to the draws hid that seed, so the mend, da29caa, was tried on bc785a1 itself. The seed then passes.

## Changes to fault tests, from 7104cb2 to a604555

Another reader who wrote none of them went through every change to an existing test or checker. The commits that only renamed things were compared by counting
their numbers, comparisons and assertions, which showed no limit that had moved.

| change | verdict |
|---|---|
| c8642dc: a batch that the seal overtakes is `unknown`, and `late` when sent again | **It hid the case from the simulation, and a test now covers it.** The first status is more truthful, but the reading is lost as before. In seed 15 the leader had two surges and a narrow uplink, which is the documented exception. What makes that acceptable is a lower `observed`, and no test of the station failed with that mark removed. `TestAReadingThatTheSealOvertakes...` does. |
| The tests of slow stations try a moment every 60 ms for 40, after 5 s of traffic for 3 | **Weaker, and restored as far as the design allows.** With the old timing 1b51b34 fails: a freeze of 300 ms makes 64 readings late. That commit has a leader wait only for a router that has sent to it for three seconds in a row, where one was enough. So a router's first three seconds have lost that protection. The tests now start after 4 s, with steps of 40 ms. |
| After a twofold overload, resumed queries must be prompt in one window, not six | **Weaker, and restored.** It passes. |
| `unknown` for a resend from before a successor is no symptom | **Wider than needed.** One group's successor excused every cell. Now it excuses only the cells that the group owns or was given slots of. |
| The observer cannot compare speeds that arrive as panes | Forced, but it compared nothing. It now compares the counts, where the frame has them. Answers are audited as before. |
| The simulation forces a form on three seeds in four | Each form gets fewer seeds than the plain one had. The choice draws no random number, and the test requires that every form is seen. |
| Seconds in doubt may stay incomplete if a member is lost for good | Forced. As with a lost log, the excuse covers all earlier seconds of all groups, which is more than it needs. A group that has lost only one member must now find a leader without an operator, which is stricter. |
| A zombie's replacement has another machine name | Forced. The same address on the same machine is now the evidence that the old process has ended, and guarantees.md says so. |
| The ledger's harness ignores offers to lost epochs | Forced: the old check fails, since a ledger keeps such offers for a predecessor that may return. It keeps them for good if none does. Offers to every living epoch must still be settled. |
| Lost pins excuse 260 ms for 250 | Forced, since a round now crosses the city. It is capped there, though rounds are 500 ms apart. Fresh readings have lost their excuse of a missing round, which is stricter. |
| The limit on an acknowledgement, and the messages of a round | Forced by two rounds a second for four. Resends are allowed two more forwards a second, as before. One more fails. |
| `TestMembersThatRestartLoseNoPin` is retimed | As strict. It has the same three cases, one of which demands that no pin is found. |
| The deposed leader at 460 ms, and the excuses in `grace_test.go` | These came before 7104cb2. Both moments are still tested. The excuses are the first seconds of a log and the documented exceptions. |
| A flipped bit is tried in every byte of a frame | Stricter. |
| The archive's tests compare plain frames, and the station's recorder unpacks them | As strict. Repair sends 18.06 MB for 18.04 MB of frames, so the margin is still a tenth. |
| `lostAfterSpeculation` ignores relayed copies | As strict. It would otherwise strike a merger in place of a leader. |
| The mergers' random faults switch forms, and their stations keep a checksum for each | As strict. Both tests of thinned shares have successors with the same limits. |
| Four pending seconds may be left over | Only where a test makes mergers short of room. The others keep two, and forbid a skipped window. |
| A query's first window may have ended 600 ms ago | Forced, since it is now the first that is not sealed. The allowed span is as wide as before. |
| A group returns to plain frames within 25 s, not 15 | Follows the new rule for returning. It takes between 21 and 23 s. |
| The benchmark reports without a part's record | Looser, but the report says so, and that part's readings count as doubtful. |
| The review excuses seconds in doubt, a 429 from starved mergers, and old readings that stay `unknown` during a fault | Each belongs to a fault or a load that is new. The new faults also come at the end of every run. The earlier ones are drawn less often for the same `--faults`. This was read, and not run. |

With the stricter observer, the usual 270 and 60 seeds pass. Before it, 600 seeds with a dead member passed.

**The test of mutants once ran for over 15 minutes,** on `a-predecessor-trusts-two-members`. It did not happen again in 1,000 seeds, nor in 130 at each of eight earlier commits,
so the loop was not found. But the test had no limit of its own, and after a violation it waited for every seed that was still running.
Now it stops a mutant at its first violation, and fails with the stacks if there is none in ten minutes. A simulation whose time stands still for a million events panics.
At dd43471 only 14 seeds in 1,000 catch that mutant. All 26 mutants are still caught, in two minutes.

**Four seeds in 1,000 of `TestThePromisesHoldThroughAnyFaults` fail at 6d9c25d,** two of them among the usual 270. None fails a check that was tightened here, and none was excused or mended here.
Other changes move the draws, so replay them at that commit.

| seed | what happens | the likely cause |
|---|---|---|
| 235 | A window stays `incomplete` for ever. | The log that `replace-group` started was stopped for a successor before it had begun. A stopped log never begins, so nobody owns its four seconds. |
| 196 | A reading is `late` that reached a station 2.8 s before the end of its grace. | Its second belonged to a stopped log, which can save nothing. That is not among the three documented exceptions. |
| 469 | A subscriber still waits for a window 20 s after the healing. | Mended since. Two clocks that jumped together [looked like a queue](narrow-link.md), so a group stayed shed. |
| 974 | A merger stops as superseded, which the simulation did not expect. | Mended since. A leader that had been cut off called it dead, and an earlier process [took its name](saved-views.md#a-wrong-guess). |

Seed 235 was a bug, which is [mended](successor-logs.md#wrong-guesses). In seed 196 the reading was rightly `late`: a stopped log can save nothing, and its successor must not save the same seconds.
The guarantees now list that exception, and a test requires that such a second is unobserved. The check fired because it timed the wrong copy. The router was suspended for seven seconds, and sent the batch
again to another leader, which passed it back as a lookup 6 s after the grace. The observer goes by the last copy that reaches a station, and now counts lookups among those. It has no new excuse.
Both seeds pass at 6d9c25d with these changes.

## Later changes to fault tests

The first three were judged by a reader who wrote none of them.

| change | verdict |
|---|---|
| 174b065: the bounds of `TestTheFirstWindowIgnoresTheLeadersWrongClock` | As strict. Both move by 600 ms, which is the old lead plus the grace, and each keeps its 100 ms of slack. The test fails with the leader's own clock, and with a window one refresh early or late. |
| ec74bed: the simulation's `Knows` uses `AddressOf` | Fair. A real process finds its peers by the same call, so the simulation gives a node no address that it would lack. This was read, and not run. |
| The simulation's audit looks for acknowledged queries in the gateways' view | As strict. A merger's view now lacks distant queries by design, and a gateway's has all. Every node restarts before the audit, so that view is fresh. A query that the mergers lose still shows in its stream. This was read, and not run. |
| `TestALostFolderThatIsPutBack...` waits for the frame itself, not for a file's time | The test was wrong: it could kill the station after the file was created and before it was written. With a second's delay there, the old test failed with `incomplete`, as it had under load, and the new one passed four times of four. The assertion is the same. A new simulation of the story passes 300 seeds, with 198 successors. This is its author's verdict. |

## The second round

A reader who wrote none of the code checked what is new since e5e8908. The record now has a fleet that fills the dictionary of vehicles, bursts of old resends, shared areas and long windows,
and `observed` is checked. The new faults are duplicates, a bad disk beside a dead or paused member, restarts without some nodes, mergers that are short of memory, and nodes that never return.

**No reading was lost or counted twice, and no answer was wrong.** Three things cost more time or knowledge than they should. Each now has a test that fails without its fix.

| what was found | how | fix |
|---|---|---|
| If a successor's leader was the member that had lost its disk, every resend from before the successor was `unknown`, though the other member knew. A sender could not learn what was counted unless the dead station returned within the horizon. | R2, in seeds 5101 to 5105 | The leader passes the lookup on. |
| After a restart without coordinators, a merger gave up the whole last minute as `incomplete` at once, and a false alert of no data followed. The first frames are those of the outage, so its estimate of the time began 12 s behind and then ran through its wait in a moment. | L2, in seed 5105 | The wait after a start goes by the merger's own clock. |
| The first second of a transfer to a group outside the territory was always fetched, about 300 ms late. | Simulation, seed 720195 of the dead members, at a0044a5 | A merger subscribes when a speculative frame names the group. The seed then passes at that commit. |

| `review/run.py --seed` | fixes | faults | readings saved | distinct answers | broken |
|---|---|---|---|---|---|
| 5101 `--faults 9 --form panes` | none | 16 | 422,252 | 9,242 | R2 |
| 5102 `--faults 9 --form compact --for-good` | none | 17 | 501,211 | 15,307 | R2 |
| 5103 `--faults 12 --for-good` | none | 20 | 741,171 | 15,252 | R2, L2 |
| 5104 `--faults 3 --form panes --rate 3000` | none | 11 | 1,419,419 | 11,182 | R2 |
| 5105 `--faults 3 --form compact` | none | 11 | 385,473 | 9,184 | R2, L2 |
| 5105 again | the first two | 11 | 419,861 | 9,543 | none |
| 5107 `--faults 10 --rate 4000 --tls` | the first two | 18 | 2,297,771 | 13,654 | none |
| 5106 `--faults 8 --form panes --for-good` | all | 17 | 562,435 | 15,114 | R2 for 15 readings, T1, O1 |
| 5106 again | all | 17 | 461,583 | 11,756 | R2 for 1 reading |
| 5108 `--faults 6 --for-good` | the first | 15 | 484,193 | 12,793 | R2 for 10 readings |
| 5109 `--faults 0 --form compact --for-good` | all | 9 | 341,452 | 9,182 | none |

The machine's load average was 60 to 370. Seeds 5101 to 5103 ran before the fault that starves the mergers was added.

R2 was partly wrong at first. The near misses are first sent up to 50 s after their stamps, and an outage can take the rest of their horizon. Those are now excused if their last try met a fault.
That would have hidden the first bug, so each fault with a dead member now asks every group about an earlier second, and demands `late`.

**Two results are not fully explained.** In the first run of 5106, after the last fault, some answers took up to 3.7 s, and 11 seconds were partly unobserved, while leaders changed every few seconds.
The load average was over 300, but no probe ran that could show a stall. The second run had such a probe, and neither stalls nor these failures.
And the readings that broke R2 in 5106 and 5108 had two to four tries, at least one of them at the station that was lost for good. The other tries were refused, perhaps as overload.
The senders now leave such a station out, as they did in 5109.

**Seed 3 of the simulation** failed at b2be719 with "have a majority of their members, and no leader". It is really fixed, by 8a55cb4 and not by 2b90150: on b2be719 it still fails with the latter,
and passes with the former. The two runs are the same until the log is stopped. Only a member that was leaving waited for the dead one, and the coordinator did not read its report. That fix had no test, and now has one.

**Mended later.** At a0044a5, 900 new seeds of the usual simulation and 500 with a dead member had one failure besides the above, seed 710446. A gateway that had run from its saved view, and never joined,
took the name from its replacement while that was cut off from the coordinators. One process survives, and the guarantees list this limit, but the simulation demands that it is the later one.
Other changes have since moved that seed, and 8766897 does not cover a silent holder, so some seed will fail again. Yielding to a silent holder could leave no process at all, which is worse. The check is unchanged.

## After the last fixes

Another reader who wrote none of the code repeated the check with new seeds. **No saved reading was lost or counted twice, and no answer was wrong.**
Five runs failed, and none was repeated until it passed. [A later section](#what-became-of-those-failures) says what became of them. The load average was over 200 when the first runs began, and about 10 for those at cf16470.

| run | commit | seeds | failed |
|---|---|---|---|
| `review/run.py`: 65 faults, 1,993,480 readings saved | e854230 | 88101; 88102 with `--tls`; 88103 with `--form panes --for-good` | 88101 |
| `review/run.py --faults 4 --for-good`: 397,301 saved | cf16470 | 88104 | 88104 |
| `gridline-lab faults --faults 20` | e854230; cf16470 | 88201, 88202; 88203 | none |
| The simulation: any faults, a dead member, partial views | e854230 | 600 from 8830000, 300 from 8840000, 100 from 8850000 | 8830128, 8840037, 8840134 |
| The same three | cf16470 | 200 each, from 8860000 | none |

At e854230 the stations ran as `gridline station`, and at cf16470 as `gridline-station`.

| seed | what failed | why |
|---|---|---|
| 88101 | F1: beside a paused member, the first complete answer came after 15.2 s, not 15. | The last successor began after 10 s, but its first window waited behind one in doubt, for that one's 5 s of patience. The three like faults of that run took 12.7 to 13.4 s, so there is little slack. |
| 8840037, 8840134 | Beside a dead member, groups went on only within 17 and 26 s. | A surge filled the uplink of one of the two members that were left, and its Raft messages took about 3 s. |
| 8830128 | A query's first window ended 3.13 s before its acknowledgement, and 3 s are allowed. | A coordinator became the leader just after a cut, and took the cluster's time from heartbeats that had queued in it. |
| 88104 | R2: six readings stayed `unknown`. | Three are in doubt for good, but had once been `early`, which the excuse does not allow for. Three near misses had two tries each. One was at the dead station, which the senders still use if the launcher was restarted earlier in the run. In the other a whole batch was `unknown`, as MQTT makes it if one reading is in doubt; the record does not name the protocol. |

Seeds 8830128 and 710446 have since been mended. A new leader whose own clock is later than the heartbeats' waits for fresh ones, for up to 2.2 s.
A process that ran from its saved view gives a holder that the leader never heard the same 7 s as one that fell silent. A holder that stays cut off for longer still loses its name.

To see what follows, the three simulated seeds were also run without the check that stopped them. Each then passed all the others.

| change | verdict |
|---|---|
| R2 excuses old readings whose last try met a fault, and seconds in doubt | As strict for the earlier load, which first sends nothing 20 s after its stamp. Seed 88101 excused 150 readings, all first sent over 38 s late. The demanded lookup covers what this could hide. |
| T1 and S3 beside seconds in doubt | Only with `--for-good`, and the wait is forced. But T1 also excused an incomplete window that was not in doubt, which was **wider than needed**. That is now checked, and holds in seed 88104. |
| Q1 allows 429 while the mergers are starved | Fair. It is one documented status, during one new fault and its recovery. |
| 6b1f41d: the observer counts lookups as copies | As strict. It follows the existing rule of the last copy, and now also times stations that get only a lookup. Both planted bugs that were tried, which make readings late, are still caught by this check. |
| `TestAChangeOfLeaderBeforeThePinLosesNoSlowReading` | As strict. Only the name changed, and it fails if an intent binds without a pin. Slow readings no longer prevent a pin, so the documented loss in the last 50 ms now applies to them too. |
| `TestAProcessThatRanOffline...` | **Weaker, and restored.** Since 8766897 the holder that the saved view knows was also the older by uptime, so the tests passed without the comparison of incarnations. They also passed without the rule for a holder that was never heard. Each now has a case that fails without it. |
| `TestALostFolderThatIsPutBack...` and `expectsError` | As strict. The test waits for the very frame that it later asks for, with the same assertion. The further error is allowed only in the new scenario, which does lose a stopped log. |

## What became of those failures

The changes to checks in this section were made by one person, and have not yet been judged by another.

| | at fault | what was done |
|---|---|---|
| 8830128, 710446 | The system | Mended, as said above. Each passes at its own commit with that mend applied. |
| 8840134 | The system | Mended, as below. It passes at e854230 with that mend applied. |
| 8840037 | The system | Mended later, by smaller appends: see below. |
| 88104 | The recorder and the checker | The senders kept an old list of stations after a restart of the launcher, and so still used the dead one. Over MQTT one reading in doubt leaves its whole message `unknown`, so those are now asked again over HTTP, and the record names the protocol. A reading in doubt is excused even if it was once `early`. |
| 88101 | The system | The log of a dead leader is now stopped sooner ([successor logs](successor-logs.md)). It was not run again. |

**A full uplink beside a dead member.** The successor has two voters, and Raft's messages wait for 1 to 4 s behind whatever is queued on the link between them.
A scenario that forces the case missed the 15 s in 30 of 300 seeds. With [two mends](successor-logs.md) it misses in none of 1,000. We first took the limit to be wrong for a full link, and had written a looser check. That is withdrawn.

In 8840037 the link was held by a new member's catch-up instead: an append of 48 KB, sent twice, at 46 KB/s. With appends of 8 KB the seed passes at e854230.
That change made no difference to the forced scenario, so it was made only [later](#looking-for-failures).

Before those mends the scenario also failed in another way, in about one seed of 300. After the dead station returned, the planner went on moving slots for 20 s and more, since it took stations to be
"heading for 650% of their CPU" with 15 readings a second, and one window was up to 1.1 s late. It did not happen in the last 1,000 seeds, but nothing was done about it.

**Seed 88104** was run twice more, on a machine with a load average of about 100. With the old recorder it broke R2 for 13 near misses, in the same pattern, and F1 by 12 ms. It also found a new bug: the first window of a query
whose area lies outside the city could be `incomplete`, with nothing missing. That is mended (`TestAQueryOutsideTheCityIsNeverIncomplete`). With the new recorder all promises were kept, for 444,413 saved readings.

**Windows that "never came".** In a badly overloaded `region` the benchmark reported that for 17 queries. It waited 30 s for the last window of a query that was due to leave, and then deleted the query itself.
So of all the queries, only those that left during the overload could fail, and the others' late windows counted as latency. That run's record is gone, but `town` gives the same report if the mergers are paused for 42 s
and the gateways run for only 1.5 s in 3. A gateway gives no gap for 2 s after it has stalled, since the answers may be in its sockets. In that run every window of the other queries came, late and complete.
With only the mergers paused, the gaps came on time. So the checker was at fault: it now waits for every query until 30 s after the run's end. The guarantees say that a starved gateway delays its gaps.

## The third round

A reader who wrote none of the code checked what is new since f75193c. Readings now have headings and classes, queries have filters, weights and thresholds, and every bin of history is
counted again, through changes and deletions. `review/aimed.py` adds faults that outlast a lease, real cuts, and an overload. The machine's load average was 10 to 650.

**One aimed fault gave wrong answers. The random faults gave none.** Each of these now has a test that fails without its fix.

| what was found | how | fix |
|---|---|---|
| **`replace-group` gave wrong answers to an operator who took its own advice.** Two stations of four were cut off, and an empty one was started elsewhere in the name of one, to make up the grantors' majority. The old process went on granting leases. 747 answers marked `ok` had a wrong count, and 269 readings were both saved and `late`. | Reading the lease, then seed 914117 | The command is refused without `--earlier-stopped`. Nothing can stop the old side, so the guarantees say what is [still trusted](../docs/guarantees.md#2-an-answer-is-within-its-bound-or-is-incomplete). |
| **Old resends were not settled, even by an idle cluster.** Searches of the log were paced at one dictionary in 2 s, and whatever waited was shed. Some readings had eleven tries in 45 s. | R2 for 52,153 readings in seed 914131, and 2,106 in 914161 | The pauses are a tenth as long. See below. |
| After an overload, `observed` stayed near 0.15 for 45 s while every timely reading was saved. Resends of what had been shed looked like a late feed. | O1, in seed 914141 | Seconds up to the last outage or shedding are left out of that estimate. |
| The Kafka source committed `shed` as settled, so it would drop much of the backlog after an outage that was shorter than the grace. | Reading | It sends them again while their seconds are open. |
| `gridline load --unsaved` wrote its file from several goroutines, and failed with "short write". | An overload | A lock. |

The pace of searches is a trade. Six stations took 30,000 readings a second, and were asked for 60 s about 500 old readings a second, from all over the horizon. Each is one run, on busy cores:

| pause for each entry | settled at the first try | the stations' cores, above the 0.05 without lookups |
|---|---|---|
| none, at f75193c, which kept whole seconds in memory | 100% | 0.03 |
| 100 ms | 21% | 0.07 |
| **10 ms** | 94% | 0.28 |

Being able to learn what was counted is a promise, and searches still stop as soon as other work waits. But a whole city that is asked like this would spend about 18 cores on it. That was not measured.

What held:

| attack | result |
|---|---|
| No coordinators, in cities of 3, 4 and 9 stations, while stations are killed, frozen and restarted in turn. A leading coordinator without followers. All stations cut off from the coordinators for 55 s. | Every second was saved and wholly observed. |
| 110 stations with partial views: no coordinators and three stations dead; `replace-group` after a failover; most grantors dead while a coordinator leads | Every reading was saved. |
| A whole group is cut off until its lease ends, and the cut heals without coordinators. `replace-group` on members that senders still reach, in cities of 6 and 9. | No wrong answer, and service within 15 and 30 s. |
| One node of each role stays frozen. The stations cannot connect to a merger, whose partner then dies. In plain, compact and panes. | No wrong answer. With compact frames and a load average over 100, six windows of short patience were `incomplete`. |
| Copies of a reading with other speeds and classes reach four stations at once, while stations are paused | Live answers agreed with those made again from other members' disks. |
| Both mergers are down for longer than the retention. A cluster that f75193c wrote, with successor logs, is started by the new program. | Bins were right or missing, and counts exact. |
| The history route, sentence by sentence, with five zones whose clocks change or are offset by minutes | As specified. |
| The Go sender, with 600,000 readings a second, stations held to one core, paused and killed | It called 35,269,081 saved, and history counted as many. |

`observed` is only near the share that was taken. In that last run it was 0.87 where 95% was saved, since resends are shed and counted again, and 0.82 where 62% was, soon after a station restarted.

The checker had two faults of its own. It subscribed too late for a first window that had ended just before its query was made, and it forgot a reading that MQTT left `unknown` if HTTP then called it `early`.
O1 now excuses a second in which a station's part of the city had mostly late readings, as the guarantees do. `aimed.py` excuses R2 for readings from before `replace-group`, or whose horizon ends in its outage or overload.

### After this round's last fixes

**No run had a wrong answer, lost or doubled a saved reading, lost a query, or skipped a window.** Six broke a promise about time, `observed` or settling. None was repeated until it passed, and none of these is mended.

| commit | run | seeds | broken |
|---|---|---|---|
| 531042f | `run.py`: 1,483,421 saved | 914182, 914183, 914184 | 914183 |
| 531042f | `aimed.py unreachable_merger`, and all the probes | 914181 | none |
| 31d3c3d | `aimed.py`: an overload, no coordinators, `replace-group`, a cut, frozen nodes | 915001 to 915005 | 915005 |
| 31d3c3d | `run.py`, at a load average of 200 to 300: 2,656,913 saved | 915011, 915012, 915013 | all three |
| 31d3c3d | `gridline-lab faults --faults 30`: 2,594,092 saved | 915014 | none |
| 83238b0 | `run.py`: 834,711 saved; `aimed.py replace_beside_a_twin` | 915021, 915023; 915022 | 915023 |

| seed | what failed | why |
|---|---|---|
| 914183 | T2: 21 windows with a patience of 2 s were `incomplete` while a station restarted. | Probably the machine. Answers were already 1.6 s late before the fault, as several clusters had just started. |
| 915005 | F3: `observed` was 0.92 for three seconds after a frozen station woke. | It seems that the old readings in its sockets looked like a late feed. |
| 915011 to 915013 | R2 for 160 readings and one lookup, F1 twice, T1 for 170 windows at up to about 2.5 s, and one alert that was not announced. | Probably the machine. The three clusters failed in the same two spans of the wall clock, in different faults. |
| 915023 | F1: after a restart without coordinators, three groups waited for them. R2 for 2,019 readings, whose horizon mostly ended meanwhile. | A limit that was documented then. A station had woken 0.7 s before everything was killed, so its saved view lacked its groups' successor logs. |

The Go sender's count was again exact, at 34,604,530. While overloaded stations were paused, 28 to 65% of four seconds' readings were saved, and `observed` said 0.78 to 0.92.
What comes too late because a station was paused is not in that share. `tamper.py` catches all its 29 spoilings. One was first missed, since a reading in doubt excused the extra count, and now takes a reading away.
Nothing in this round was run on separate machines. Since the table of paces above, a busy station searches its log only while its timers are on time.

### Changes to fault tests

These were judged by reading them.

| change | verdict |
|---|---|
| The quick and the long set | As strict. The long set has the old seeds and sizes. |
| `Epoch == 1` became `!= 0`; a replacement is awaited for 3 s; a station needs its grantors' addresses and not their groups; an unheard holder gets 7 s | Each follows a rule that changed, and still checks the first second, the members, or both sides of the moment. |
| The 15 s beside a full uplink | It was loosened, and its author restored it. It is as it was at f75193c. |
| The benchmark waits for a leaving query until 30 s after the run | Fair. All other queries had that, and the wait still counts as latency. |
| The review: R2 for a reading in doubt that was once `early`; MQTT's `unknown` is asked again | Fair, but the second had the fault that is told above. |
| `shed` in place of `unknown`, in the tests of stations, of ingest and in the simulation | As strict. The simulation resends it, and counts it as a symptom. |
| A reading that the seal overtakes | Stricter: the log is really filled, where a counter was set. |
| A silent station, in the sender's tests | As strict. The late ack must now count, and the batch still be settled once. |
| A move of territories under a fault became a new layout under a fault | As strict for what is left. Territories no longer move by load. |
| Two planted bugs of successor logs get scenarios of their own, and each planted bug runs one test | As strict. The bugs and the checks are the same. |
| Readings have attributes in the simulation, except behind its narrow link | Stricter. The link's test with attributes is among the long ones. |
| Four more such scenarios; a seed counts only if it passes without the bug; the skipped sync gets 30 blackouts, not 6 | Stricter, and fair. These test the tests, and excuse nothing in the program. |
| The simulated operator says `--earlier-stopped` when that is true; a lost store lasts two bins longer; the simulation allows "cannot write history" once the store has failed | As strict. |
| Patience behind a narrow link is tried at 20 ms a byte as well as 10 | As strict. Only the guard that the link is too narrow has moved to the slower one. |
| The mergers' changes of service under random faults use a jumping clock and forced evictions | As strict for counts. The faults and the checks around them are the same. |
| `TestKafka`'s graces, and the alert test's URL | The graces were raised before the test landed, and it still kills for less than the grace. The URL keeps the delivery that was tested. |
| A leader that stays slow: within 2 s, where it was 150 ms more than usual | **Looser,** since leaders no longer resign. The guarantees say so. |
| A link that is too narrow for any form: a short queue, where a third of the queries had to stay prompt | **Looser,** since no group is given up any more. The guarantees say so. |
| Forms return to plain in 16 minutes, where it was 60 s | **Looser,** by the new rule for returning. |
| Under a twofold overload, queries that were being served must be on time, where they had to be prompt. A question's pacing, a merger that is behind in compiling, and the planner's inferred limit are no longer tested. | **Looser.** Those mechanisms are gone, and the promise of 2 s is still checked. |

The faster searches moved the draws of `TestALinkTooNarrowForAnyForm...`, which then failed, as it did for 7 of 20 other starting seeds without them. The test is unchanged: mergers no longer fetch frames that a station says are waiting.

The four looser tests cannot be restored without the mechanisms that were deleted on purpose. None concerns a count or a bound.

### 16,000 more seeds

At d4de19c, 12,000 new seeds of `TestThePromisesHoldThroughAnyFaults` and 4,000 of `TestThePromisesHoldWhileAMemberIsDead` gave no wrong count or value. Six failed, and so did seed 103 of the test that replaces a group that is only cut off.

| seed | what it reported | why | the mend |
|---|---|---|---|
| 1102394, 1102514, 1103238 | An answer took 1.9 s, and windows were `incomplete` during a drain. | Mergers ended their subscription to a station as soon as the view dropped it from a group. If it was the leader, it went on leading for up to 4 s. | They stay subscribed until it has left the log. |
| 1003870 | A group had no leader 21 s after all faults had healed. | For 44 ms, while leadership went back to the group's own station. `/healthz` said 503 meanwhile. | A member is healthy for as long as it would still refuse to vote for another. |
| 1200482, 103 | `observed` was 0.63 and 0.50, though nothing kept a reading from being saved. | Resends from the time of a cut looked like a late feed. | The stamps of a late feed [must move on](observed.md#resends-or-a-late-feed). |
| 1100076 | A reading was called `expired` too soon. | **The check was wrong.** A replaced group's new log waits for the groups that had its slots, and one of those had just started a successor, which began a second later. That is a documented limit. | The check allowed 3 s after the healing. It now also allows the first second of such a successor, which is **looser** by that case. |

## The fourth round

### Looking for failures

At 0f925a5, 84,000 new seeds of ten scenarios and 150 faults on real processes (seeds 200001 to 200003) ran on separate machines. **No count or value was wrong.** The real processes kept every promise. Fourteen seeds failed:

| seeds | what was reported | why | the mend |
|---|---|---|---|
| 2100725, a dead member | **A station panicked.** | Two chunks of a peer's log overlapped while the first was being written. Its entries were then evicted from memory, though the next write needed them. | They stay until that write. |
| 2000000, lost commits | A group saved nothing for over 15 s beside a dead member. | A new member's catch-up filled a narrow link, as in 8840037. | Smaller appends: see below. |
| 2120692, a dead member | The same. | A station forwarded 45 KB of old resends over an uplink of 46 KB/s. | None. |
| 2012045 | After mergers and gateways had restarted, a subscriber waited for over 20 s. | The query's patience was longer than the retention, and the gateway waited for windows that the mergers had skipped as too old. | It gives a gap for those. |
| 2060674 | A query's first window ended 3 s before it was made. | One wrong clock, and one heartbeat that had waited in a cut, outvoted the third station. | A node that has missed a heartbeat does not move an agreed time. |
| 2151921 | An answer was 1 s late after a merger was killed. | Its partner had restarted 5 s before, and was still fetching its windows. That is two faults at once, but the scenario waits only for the stations. | None. |
| 2002146, 2012427, 2062331 | `observed` was 0.92 to 0.99 after a drain. | Three seconds' late readings were compared with the timely ones of only the last. | Each second is compared. |
| 2020263, 2110186, 2110246, 2120305, 2130092 | `observed` was 0.70 to 0.94 after a cut. | Resends again. | The stamps must follow each other for three seconds. |

Each mend has a test of its own, and the seeds pass with it at the commit where they failed.

A scenario that forces the catch-up (a full uplink, a dead member that is replaced after 3 or 5 s, and a restart) ran for 1,200 seeds with each of three settings:

| bytes in an append | bytes queued, above which appends wait | seeds that missed the 15 s |
|---|---|---|
| 48 KB | 32 KB | 9 |
| 8 KB | 32 KB | 1 |
| **8 KB** | **16 KB** | 0 |

A follower that is in sync is sent each entry as it is proposed, so neither limit applies to it. One that is behind still gets 16 KB or one entry every 4 ms.

In `gridline-lab bench --profile stadium --seconds 70`, the stations took 3.85, 3.78 and 3.83 cores with appends of 8 KB, and 3.54 and 3.59 with 48 KB. That looked like a cost of 7%, so we tried 8 KB only for entries that are read back from disk.
It took 3.52 and 3.93, so one program differs by more than the settings do, and it was not kept. The machine's other cores were busy. Latency and bytes did not differ.

At 2c9f37c, about 61,000 more seeds and 200 faults on real processes (seeds 210001 to 210004) again gave no wrong count or value. The real processes kept every promise. Five seeds failed, and a sixth was found by hand:

| seeds | what was reported | why | the mend |
|---|---|---|---|
| 2210048, history | **A coordinator panicked.** | A station joined after a bootstrap had been cut short, when there were groups but no city. | It is checked. |
| 2240030, lost commits | **A subscriber missed a query's first window.** | The store had lost a whole term, and the next one gave a query a lower key than a lost one. An offset from a gateway that still had the lost query then seemed to cover the new one. Keys rise again as soon as any node reports its view, here after 0.4 s. | A new leader serves no request until a gateway has reported, or 2 s have passed. To cover nodes that are all cut off would take a new field in every event's id, so that is a [documented limit](../docs/guarantees.md). |
| 2250190, lost commits | A group saved nothing for over 15 s beside a dead member. | Two surges offered a remaining member twice what its uplink could carry. | None. A scenario that forces this fails for 19 of 800 seeds, and for 14 if a leader of two voters waits three times as long for its quorum. |
| 2213269, 2261634 | An answer was 0.4 and 0.5 s late. | A layout was retired at the moment of a seal, a second after a merger had restarted. In 2261634 a packed frame was therefore relayed to a new partner, and the old one had to fetch it. | None. |
| 26 of `the-operator-is-wrong` | A resend was `unknown` long after the healing. | A drained station has no peer to confirm its clock, so it never said `expired`. | It lets the group's leader decide. A station that starts an hour ahead now saves a fresh reading at once, and its test demands that. |

At fe7133e, 53,900 more seeds and 300 faults on real processes (seeds 220071 to 220073 and 220081 to 220083) gave no wrong count or value either. The real processes kept every promise. Six seeds failed:

| seeds | what was reported | why | the mend |
|---|---|---|---|
| 2300303, 2320458, partial views | A reading was called `expired` too soon. | A successor had waited for a destination for longer than the retention. Its predecessor had been dropped, so it was taken to follow a lost log. | The view says whether it does. |
| 2320087, 2350086, lost commits | A subscriber missed a query's first window. | As 2240030, before its mend. | That one. |
| 2310147, lost commits; 2320139, a wrong centre | A group saved nothing for over 15 s beside a dead member. | A surge filled a remaining member's uplink, as in 2250190. | None. In three such seeds a new member was copying the log during the election, but 8f10faf forbade that and gained nothing: 40 of 2,000 forced seeds failed, against 39. |

### The review

A reader who wrote none of the code read what had changed since 3dfabaf, and aimed at it. There are two new faults. In `careless_operator`, nodes are cut off, frozen and killed while somebody tries
`drain`, `forget`, `replace-group` and `resume-coordinators` on any target, some hundreds of times a run. In `many_directions`, 150 queries ask for a heading while stations and mergers keep freezing.
History was also checked on separate machines for the first time, in a bucket.

**No run gave a wrong answer, lost or doubled a saved reading, lost a query, or skipped a window.** That covers 21 aimed runs (seeds 3101 to 3114, 3201 to 3206 and 3403), two of `run.py` and one on separate machines.
Thirteen separate reproductions of the faults in [two-histories.md](two-histories.md) and [two-coordinators.md](two-coordinators.md), written before their mends, all held at f70e19c.

| what was found | how | the mend |
|---|---|---|
| **After one outage, old resends were shed for the rest of the run,** on a machine that was 70% idle. `observed` fell to 0.8, and false alerts of no data fired. | R2 and L2, in `run.py --seed 3401 --faults 12 --rate 3000`, in seed 3402, and on separate machines | Searches of the log slow down only on cores that are over half full. |
| A dead former member held up a group's fetches in every pass. | A test that had been deleted with its mechanism | Both are back. |

Searches were paced by the square of the idle share, so a half-idle machine made them four times slower. A horizon's lookups then took longer than a router waits, and each refusal brought another resend.
We first blamed the random wait before a search, and were wrong. These runs of seed 3401 shared eight cores with others:

| | the cores | readings that never settled, of 1.5 to 1.8 M |
|---|---|---|
| as it was | mostly idle | 10,390 |
| as it was | full | 19,364 |
| without the random wait | full | 23,060 |
| with that wait only after 10 s, and shorter least pauses | full | 19,590 |
| without the wait or any slowing | full | 70 |
| **as mended** | 70% idle | 19 |

So a machine whose cores are full still leaves resends unsettled, on purpose: there, searches keep an overload going.
Two runs also reported one speed alert as wrong. In the one that was examined, 306 readings of that second had never settled, and 263 of them were rightly counted. The check of alerts knows only those that were called saved.

### Changes to fault tests since 3dfabaf

The reviewer judged all but the reviewer's own two, which are marked, and which another reader checked.

| change | verdict |
|---|---|
| `TestAFormerMemberThatIsDead...` was deleted with its mechanism | **Looser, and restored** (own). It failed without the mechanism, which had mended [a failure in the simulation](simulation.md). |
| The benchmark put every unsaved reading in doubt while a backlog's feeds were live | **Wider than needed, and made exact** (own). A reading now counts if a feed's copy was saved, and is in doubt only if that copy is. With 35,342 unsaved readings, 5,585 answers were right. |
| After a stall in a surge, a station had to be overloaded at the round's end, where it had to shed at once | **Looser, and restored.** It passes. The limit must now end within 2 s, not 16, which is stricter. |
| Old readings give way before live ones: the load before was 9,000, not 7,000 | **Was looser.** The old case is back, for a shortage that is not of cores. On full cores, a rise of over a fifth is now shed by design. |
| Admission's tests offer ten batches a round, and have an idle clock | Fair, since real readings come that way. With one batch, one case takes 99.1% a second after a stall, and not all. |
| `TestAStationThatIsLateItselfDoesNotBlameTheLink` was deleted, and a station reports a full window a second sooner | **Looser** for a mechanism that is gone. The simulation's `TestAShortageOfCPUIsNotTakenForANarrowLink` checks the outcome, and is unchanged. The lost case of a window that runs out only once is back. |
| A late frame is fetched once its group is silent, and not before | Follows the new rule, and checks both sides of the moment. No limit on an answer's time has moved. |
| After a cut, live windows must be prompt from 5 s, not 8, with the backlog seen at 5 to 7 s | As strict or stricter. The seed, the load and the end are the same. |
| A lost group's new log may wait for a destination's successor | **Looser** by that case, which is a documented limit. It excused all groups' seconds until then. It now excuses only that group's windows and statuses, and only until it has begun after the loss. The checks of history and of the time to recover still wait for all groups. |
| A station that starts an hour ahead must save a fresh reading at once | Stricter. |
| Two tests of moved members start them with a folder, not empty | Forced, since a second empty one is no longer admitted. Each now has a twin with empty disks. |
| An empty station gets its view from its peers, where the test copied a file | Stricter. |
| The simulation's cut-off processes can be dialled, and senders reach them | Stricter. |
| A group is settled if it is healthy and also has a leader | As strict. Health used to imply that. |
| A window's sum may be emptied in one step | **Was looser:** it could be emptied at any time, and free any number of panes. Now it may only as a window ends of which no second stays, and the panes are counted. |
| The planted bugs follow the code that moved | As strict, with five more. |
| The found disk gets 48 seeds, not 12; a second scenario has two surges; the trace includes views | Stricter. |
| The review waits for deliveries that are under way before its record ends | Fair. One that ended later was never resent, and looked unsettled. |
| The review does not ask for the time before a doubt that begins with the run | Fair. That span is empty. Only the new `emptied_group` has one. |
| A test of successors has two surges as well as one; new tests of clocks, of a reset try and of a leaving voter | They only add. |

### After the last fixes of this round

**No run gave a wrong answer, lost or doubled a saved reading, lost a query, or skipped a window.** Each ran once, with a new seed, and most beside others on eight cores.

| commit | run | readings saved | broken |
|---|---|---|---|
| 4a04d78 | all 21 aimed faults, in 22 runs: seeds 52001 to 52022 | | none |
| | the 53 probes of the documents, and the 13 reproductions | | none |
| | `run.py` 51001 `--faults 30 --rate 3000` | 2,527,396 | R2 for 6 readings |
| | 51002 `--faults 20 --tls --form compact` | 751,036 | none |
| | 51003 `--faults 12 --form panes --for-good --rate 2000` | 1,137,384 | R2 for 17 |
| | 51004 `--faults 9 --rate 8000` | 3,851,395 | R2 for 2,052; L2, by false alerts of no data |
| | 51005 `--faults 3`, on a machine with a load average of over 100 | 390,489 | R2 for 288 |
| | separate machines, 53001 | 2,724,550 | R2 for 3; R3 and T1, by two wrong clocks |
| d7d8c7f | separate machines, 53002 | 3,174,807 | R2 for 23; H2 for one bin, which was the recorder's fault |
| with the next mend | seven aimed faults: seeds 62001 to 62007 | | none |
| | `run.py` 61001 `--faults 20 --rate 2000` | 1,461,128 | R2 for 25 |
| | 61002 `--faults 9 --form compact --for-good` | 538,222 | R2 for 1 |
| 8e91c51 | separate machines, 53003 | 829,627 | R3 and T1, by two wrong clocks |
| a937984, the last | `run.py` 71001 `--faults 15`, at a load average of about 70 | 744,091 | R2 for 526 |
| | `twins_of_a_group`, `careless_operator` and `emptied_group`: seeds 71002 to 71004 | | none |

The separate machines were three for the centre and six with three stations each, of one core, and a recorder. Times are from a window's end.

| fault | windows not whole | slowest answer, ms |
|---|---|---|
| a machine of stations is cut off; is unheard; is deaf for good | 0 | 652; 603; 1,296 |
| it loses power; its disk too | 0 | 532; 707 |
| its clock is an hour ahead; its disk does 10 operations a second | 0 | 601; 664 |
| a machine of the centre is paused; for good | 0 | 587; 597 |
| 10% loss, delay, reordering and repeats everywhere | 0 | 1,435 |
| the centre is 15 s behind, and two machines lose power | 0 | 658 |
| all nine lose power for 6 s | 0 | 10,825 |
| the cluster is split in two for 20 s | 553 | 13,010 |
| two machines are cut off for a minute, and `replace-group` is tried on every group | 1,094 | 12,128 |
| all lose power, and two stay away for 40 s | 765 | 15,817 |
| a machine loses power for good, while long windows still span the replaced logs | 9 | 5,057 |

The recorder's clock was about 35 ms behind the others, so those times are that much too short. For the same reason it demanded a bin that began 20 ms before its query was made.

**One group could lead a merger's time away.** In 53001 two machines were 3 s ahead for 20 s. Their groups sealed early, as documented, which is the R3. But queries with a patience of 2 s were `incomplete` all over the city, and still were 30 s after the clocks were put right.
A merger let one group move its time by only 2 s at once, and a group that catches up with its clock seals one second after another. In a test it led the merger by 8 s, which is more than the default patience.
The limit is now 2 s ahead of most groups. In 53003, with two machines 8 s ahead, only queries with a patience of 2 s were `incomplete`. The guarantees now say so.

### What still fails

- **Some old resends never settle,** even on a machine with room: up to 15 in a million at `--rate 3000` or less, and 500 in a million at 8,000. On a full machine it was 600 in a million. None is counted wrongly, but its sender cannot learn its fate.
  A leader searches 20 entries of its log at a time, and pauses after each search, so a busy group's horizon takes longer than routers wait. While they shed resends, `observed` can fall, and an alert of no data can fire.
  Letting the pause go on shrinking above half idle cut seed 51004's 2,052 to 105, with no false alert. It was not kept, since its cost to live readings under `bench --backlogs` was not measured.
- `tamper.py` was not run in this round. It needs a record that breaks nothing, and the one that was made for it broke R2. The checker has not changed.
- **With two wrong clocks in a group,** any query whose patience is under 3 s can be `incomplete`.
- **A flood of JSON** is decoded before it is shed. With nine stations on one core and 600,000 readings a second, five windows were `incomplete`, and the slowest answer took 3.9 s.
- The 15 s for a successor were missed once, on full cores, in a trial of the searches that was not kept.

## The fifth round

Independent reviews read the code of 0.3.0 and aimed at it. Each fix was then read or attacked by someone who had not written it, and those reviews found more: [the bugs](bugs) has them all.

A checker that shares nothing with the program recorded what clients sent and got back while real processes failed under load. It ran 24 seeds of about nine faults each, with 564 million saved readings.
**No answer was wrong, and no saved reading was lost.** Four seeds broke another promise:

| when | seeds that held | what the others found |
|---|---|---|
| during the fixes | 6 of 8 | [Resends that never settled](bugs/unknown-while-a-successor-waited.md), and [an emptied store that got no bins](bugs/an-emptied-store-was-taken-for-a-lost-mount.md). Both are fixed. |
| before the last fix | 7 of 8 | [Late answers at a gateway on an old copy](bugs/a-gateway-on-an-old-copy-joins-late.md), since fixed. |
| after it | 7 of 8 | [Shedding that outlasted a pause and a surge](bugs/an-overload-outlasted-its-cause.md), since fixed. |

Random faults do not reach the wrong answers that the [known issues](../docs/known-issues.md) list. Each of those has an aimed test.

The same check was repeated for 0.5.0. Three seeds held before its fixes. A fourth, during them, showed that [one fix](bugs/a-new-cluster-calls-the-past-empty.md) left a new cluster's first windows without a number, and that part was undone.
After the last fix, eight new seeds with 200 million saved readings **broke no promise.**
