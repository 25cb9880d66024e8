# Did any check get weaker?

Between 0.7.0 and 0.8.0 the steps of CI were made to run side by side, three mechanisms were deleted, and a second way to replicate was added.
About 250 test functions went or were renamed. Each of these changes can hide a failure, so an independent review compared the checks of the two versions.

## What held

- **CI loses no failure.** In a copy of the script with stand-ins for its 17 commands, each that failed alone failed the run, on 2 cores and on 32. Every package is in exactly one set.
- **No long test has fewer seeds,** and only the quick set was cut. Four planted bugs went with the code that they broke, and one came.
- **The deleted tests** are of saved views, the coordinators' witnesses, forced resumption, and the estimates of `observed`. Those of faults that are still in the [fault model](../docs/guarantees.md#the-fault-model) have successors.
  The review judged most of them by their names and their successors, and read only the doubtful ones in full.

## What did not

| found | now |
|---|---|
| The scenarios ran with pairs on the quick seeds only. With all of them, a freeze of 300 ms cost 340 ms, where 330 are allowed. | They run with all. A pair waits longer before a switch that would not pay, and the limit is unchanged. |
| Six scenarios of copied machines and lost disks did not run with pairs, only because their last demand is about Raft. | They run, and their counts are checked. |
| CI ran neither the tests on real processes nor the fault injector with pairs, and the injector not with five coordinators. | It does. |
| Pairs give wrong counts in some scenarios outside their fault model that Raft passes. The known issues did not say so. | They do. |
| The check from outside that service is unbroken excused any `observed`, once more readings were refused than counted. | It excuses only as much as those refusals explain. A break that is smaller than that can still hide. |
| One open bug had lost its failing test, and ten closed ones still named theirs as expected to fail. | Mended. |

The changes that this review made to tests were read by a second reviewer: the one to F3 and the one to the import only make them stricter.

A wrong guess: tests that set a city's retention after it is made seemed to have lost their effect, now that a schedule holds the times. Nodes make their schedule from the file, so they have not.

## What is weaker, on purpose or still

- The race detector sees only the simulation's random faults, and no longer its scenarios.
- Under pairs a stalled disk may cost 100 ms in place of 30, and two members that move at once may leave seconds in doubt.
- `TestNothingIsSwitchedForNothing` failed on one of its new seeds, and was made to avoid the 50 ms in which only some disks have synced. It has since been restored, and [the cause mended](the-pair.md#wrong-guesses).
- About 60 of the simulation's 205 tests ran only with Raft, and no planted bug showed that the whole simulation would catch one in a pair. They have since been [ported](ported-tests.md).
- Nothing reports senders that a dead station outside the area has stranded. The tests that asked for that went with the estimate, and it is a limit now.
- The fix for [substitutes from before 0.4.0](bugs/a-substitute-from-before-the-upgrade-is-a-stranger.md) in large cities went with signed rows.

## The port to pairs

When Raft was deleted, each scenario was to be [ported](ported-tests.md) as strict, unless its promise was given up or it lay outside the fault model. A second independent review checked that from the code.

It read the difference from `last-raft` of every test file that still exists, and the 38 tests that kept their name in another file. Of the table's 414 rows it drew 45 at random, and added 20 that had been matched by name, and 76 of stations and coordinators that name a successor.
It also read the 150 earlier deletions that nobody had. Of those, and of the rows, it read each test's own body, but not every function that one calls.

### Looser, with no such reason

Each old demand is back. Where pairs miss it, it is expected to fail, and the wider test runs beside it.

| what the port did | declared | with the old demand |
|---|---|---|
| A former member's forgery was tried only on chained seconds. | yes | [failed, and is fixed](bugs/frames-from-before-an-upgrade-have-no-chain.md) |
| Five limits on a frame's delay were raised. | yes | [fail](bugs/a-frame-waits-for-the-backup.md) |
| A shed reading was stamped 3 s ahead, and not 4. | yes | [fails](bugs/a-writer-takes-a-count-past-its-mark-with-it.md) |
| The end of an outage had no limit. | as 6 s | [fails](bugs/an-outage-outlasts-its-members-return.md) |
| A batch of resends lost its reading of a second in doubt. | no | [fails](bugs/a-second-in-doubt-holds-up-a-batch.md) |
| A restarted member had 30 s to be healthy, in place of 1. | no | [fails](bugs/a-restarted-member-waits-for-a-hand-over.md) |
| Two failing tests of the coordinators were deleted, which had nothing to do with Raft. | as limits | fail, as before |
| The power cut of all stations came before any log was cut, and had 23 s to heal in place of 5. | no | passes |
| The test of an overloaded owner lost its audit. | no | passes |
| A restarted station had 32 s to write again in place of 6, one with a wrong clock 10 s to route in place of 1, and a router with an old view 9 s in place of 3. | no | pass |
| Frames during loans could take 550 ms, in place of 520. | no | passes |
| A run of random faults had 8 in place of 25, none aimed at a loan's steps, and 80 s to heal in place of 5. | no | passes; in 3 seeds of 40 a frame's third copy comes later, which Raft's test did not ask for |
| A resend of what a borrower had saved beyond a cut could stay `unknown`. | no | passes |
| Slow disks took 400 ms in place of 1,500. | no | passes |
| A new leader without most stations no longer had to take a query. | no | passes |
| Two cases of one old disk beside an absent member were left to chance. | no | pass |

None of the undeclared ones hid a wrong count or status. Several had kept their name, and so had no row: a name is no evidence.

### The planted bugs, and the checker

- `logs-are-cut-before-frames-are-safe` now removes two guards at once, which is easier to notice. A new one skips only the sync of frames, and the simulation finds that too.
- The dropped one, a record on one member's word, is just what `TestTheRecordNeedsTwoMembersAlike` tries.
- `skipped-sync` has the same 30 blackouts and the same demand. Each short run has the same seed, so only real time varies them.
- `headings-lost-from-the-log` went unnoticed in CI, and the test was wrong. Raft made every frame from the decoded log, and a pair decodes only the open seconds at a switch.
  In both runs that missed it, one of those began a dictionary, where the bug is idle, and the other had no headings. It is now planted where readings are packed, for half of the vehicles.
  The decoder's is in the simulation, which has no such luck.
- With one grace, the checker's cut-offs excuse nothing, and it now checks in full an answer that leaves out every doubtful reading.
  It believes the cut-off that a step of history states. That such a step becomes final is demanded on real processes, and not in the simulation.

### Looser, with a reason

- `twins_of_a_group` loses three disks, and its wait for `autonomy_s` was given up. It once excused incomplete answers of every group, and now only of those that have two of the three as members. Unsettled resends and history's missing bins are still excused for the whole city.
- Scenarios with two copied or old disks now demand only that nothing is wrong, where some demanded complete answers.
- Of the 150, most are of witnesses, forcing, saved views and lost commits, and 66 of the [estimates of `observed`](observed.md). The others have successors, which were matched by their names or their cases.

### Still weaker

- Nothing guards the fields of messages within one version of the protocol. That matters once 0.8.0 is released.
- No test has an emptied member catch up over a narrow link. Only the station that serves it is tried.
- Loans take seconds to begin and end, where a transfer took 600 ms.
- A station may get five seats at first, where each had three.

## The work on cost and scale

A third independent review read every removed or changed line of the tests, planted bugs, checkers, load and benchmark from 70d65cd7 to d0873be1.
None of the changes hides a wrong count or status. Five tests that were expected to fail now must pass, or have given their strict limits to others. The three planted bugs that moved are the same bugs.

### The benchmark is no lighter

With one seed, two seconds of readings, their times of arrival, their repeats, and every query with its lifetime have the same hashes at 43cfbc69 and at fcabd33b.
That holds for `town`, `city`, `stadium`, `crash`, `cellular`, `field`, `tight`, `streets`, `overload` and `resends`. For those, latency, cores, memory and void runs are reckoned as before.

Two newer profiles need care:

- A short run of `feeds` is light, since no reading is made that would come after its end. By calculation, a run of 36 s is measured at about 81% of the full rate, and has no frames with readings of the grace of 2 min.
- `roadside` is void only for unsaved readings outside the dark district.

### Looser

| what | verdict |
|---|---|
| Three new faults of a district's links failed with later graces, and now hold the surges off. | The demand went beyond what is promised for a backlog that the links cannot carry. But the workload changed after a failure, and nothing now runs those faults with both surges and later graces. |
| The test of a flooded station required that senders are told `shed`. Its successor looks only at how many readings are held. | No reason. With that demand added it passes, but the demand is not in the test yet. |
| A station that has caught up may raise its limit. The old demand fails: 73,162 becomes 86,440. | Fair. The old rule distrusted room that was made by taking nothing, and a station now always takes its quota. |
| `silent_stations` may last 6 s after a crash, and covers all open seconds. | Fair. It is documented, and a test requires it. |
| After an overload, `observed` may be as low as late resends explain. | Fair. It holds only for a second of which the senders saw nothing shed. |
| A jam may begin anew after a window with nothing saved, and an `empty` window counts as prompt. | Fair. Both old demands refused right answers. |
| Two tests of etcd repeat a write that lost its term. | Fair. What must be read back is unchanged. |
| The injector's questions about the past may state a recent cut-off, and roads in columns state no area. | Fair. Their counts and ranks are checked as before. |
| Two new scenarios of cabinets run half their first seeds, and a flapping district may open more epochs at first. | Fewer seeds are weaker. The new limit for its last two minutes is stricter. |

### A link that the simulation never healed

At 282ecee4, seed 47 of `TestLaterGracesHoldThroughAnyFaults` has a former member unhealthy 20 s after healing. We guessed at the paced copies of frames, or the bench for stations that flap. Both guesses were wrong.

Nothing from station-0 reached station-4 after second 37. A message on a narrow uplink was due at second 72.75. At 39.6 the uplink was widened.
`SetUplink` moved the message's time forward, but not the event that delivers it, so 1,786 messages waited behind it until well after "all has healed" at 50.8.
With that event replaced, the same commit and seed are well within 10 s. The fault is the simulation's, and it makes a run harsher than it states. Later commits pass that seed only by chance.

The cure, in b26a7623, changes the course of other seeds. All 116 tests of the long simulation passed with it, in one run.

Of 600 further seeds at fcabd33b, one failed, for [a real cause that is mended](untidy-feeds.md): a writer's full disk made answers of a later grace late.

### Not read

- Most files that are new since 70d65cd7, apart from the lines that were later removed from them, and the lines added to `review/` after fcabd33b.
- The changes to `lab/audit` and to the benchmark's exceptions between 43cfbc69 and 70d65cd7, and the referee for Kafka and Flink.
- Any further rows of the [ported tests](ported-tests.md).

## A fourth review

| change | verdict |
|---|---|
| The test of an outside etcd campaigned again when it lost its lease in its set-up. | Looser: it passed over any error, five times for each 500 rows. The rows are now written by a term without a lease, and nothing is repeated. |
| A district's faults held the surges off. | Looser, and the guarantee lacked the condition. The surges are [back](cabinets.md#a-districts-links), and it has it. |
| `TestAFrameThatDoesNotFitTheRecordedChain…` sends its last resends only to living stations. | Fair. In 6 seeds of 150 all of a reading's last tries went to the dead one, and now in none. |
| `TestADiskThatStallsCostsNeitherReadingsNorTime` is at its limit. | It adds exactly the 30 ms that are allowed, in steps of 5. It is deterministic, so only a change of the code can fail it. |

It also read the simulation's rows of the [ported tests](ported-tests.md#deleted-with-the-raft-core) against their successors, and about 25 other rows. The rest, nearly all of Raft's own rules, leases and witnesses, were judged by name.

- Lost demands are back: that a loss is reported, that emptied members catch up, and that slots were lent at all. Old snapshots, and records with valid checksums, are fuzzed again.
- Three scenarios had been dropped as Raft's, though they are inside the fault model: a disk lost during a drain beside a dead member, a power cut with a lost disk during a hand-over, and a replacement beside a dead member. They pass.
- Three that were dropped as the limit *old disks* pass too, and are back. A fourth, in which the mergers restart before a coordinator has heard them, gives wrong statuses and frames: it is that limit.

## Since 0.8.0

Every line that a test lost since 7fa5b4f7 was read beside what took its place. Seven tests have lost their names, and each has a successor.

| change | verdict |
|---|---|
| The pair's check of vouching, and its planted bug, are gone. | Their mechanism is. `TestAReplacedWriterDoesNotTakeItsOwnReadingForTheOneThatWasSaved` fails if the digest leaves out the term. No storm tries that any more. |
| The planted `evidence-outlasts-a-resumption` was dropped. | Looser. It is [back](bugs/a-close-rested-on-a-replaced-log.md). |
| A frame whose digest is lost may be copied from two members that agree. | Meant. One member's word, and two that differ, are still refused. |
| A frame after a power cut in a long grace is awaited for 25 s, and not 3. | Meant: the epoch is resumed, and the second keeps its grace. |
| Tests of unarchived frames, of bands that touch, of 0.9 observed in an empty window, and the wait for seconds in doubt. | Moved, and as strict. |
| Kafka's crashes, a cut-off pair's statuses, and the simulation's seconds in doubt. | Stricter. |

The review's own programs gave three kinds of false alarm:

- An MQTT message that a station had no time to read has one `shed` for all its readings. The client took the rest for saved, which broke R1 and A1, and would mislead L1. The station's refusal has `error` and `"saved": 0`, as the manual says, and it cannot list readings that it has not decoded. The client now holds each refusal to its count.
- L2 wanted a new alert for a breach after a clear window, though that was too little observed to end the old one. It now takes the old one, if it is still open and no window since was fit to end it.
- L2 took `GridlineNoData` after the load for false. It now allows one only if each of its first ten seconds was answered as the manual's `no_data`.

F1's misses by a fraction of a second are the system's, and its limit stays. In seed 88101, beside a dead member and a bad disk, the first whole second began after 7.2, 7.8 and 9.6 s, and was answered after 12.2, 12.9 and 14.8 s: each time with the last window in doubt, when its patience ended.

`gridline-lab faults --archive` now checks the archive too, and CI runs it.

## Since 0.9.0

These changes were read by someone who wrote none of them. The tests were not run again for this.

| change | verdict |
|---|---|
| A backlog's test allows 0.85 of the CPU, where it allowed 0.6 (0f59917c, 3534f077). | The limit itself was raised on purpose. The test used to read it from the code, and now states it, and the uplink's 0.6 too. So its form is stricter. |
| The simulation excuses a close whose only two holders both lost their disks (d0e7ecb0). | Fair. It needs two bad disks in one epoch, no other holder and no copy left, and excuses only `incomplete`. It is a little wide: it does not ask whether the third member's log could have proved those seconds. |
| Two tests of narrow uplinks send no tags (67500cce). | They have the workload that their times were set for, so nothing that they had is lost. But with tags they failed in four seeds of four, and no test now times a tagged recovery on such links. The manual states the cost. |
| Schemathesis takes 431 for a refusal (f705c516). | Fair. It is a documented refusal, and valid requests still may not get it. |
| The archive must pass only the seconds that were given up (501751ef). | Fair for the half of the seeds that stop both replacements. Looser for the others, which d1845ff1 holds to the last minute again. |
| The lab takes a delayed acknowledgement after a give-up as `unknown` (263b9aad). | Looser: it no longer demands that such a reading counts. `review/cutoffs` demands that, in the archive and in every answer. |
| One vehicle's simulation kept the real rate for opening an area (1f7f6f55). | That hid a wrong standstill. 824f1c12 mended the product, and took the change back. |
| The mergers' tests close an area after one quiet second, and the product after ten minutes (84358088). | Fair, since closing would otherwise not be reached. A new test has the real time. |
| Mock servers have addresses of their own (0fe1ba2c), a test of routing has no backup (349a42bb), and the guide's test finds its files by a variable (09d04882). | Fair. No assertion changed. |
| The test of loans no longer excuses the seal after a router's traffic stops (5b522ba3), and the rolling upgrade tries an old coordinator too (2f1b1426). | Stricter. |
| A young cluster's rule has `no_verdict`, so the test gets `no_data` by removing its query; a test's slow segments go 3.5 m/s, and not 3 (b73e1f14). | Fair. Both asserted what was changed on purpose, and the new behaviour has two tests of its own. |
| The simulated operator starts a third station when only two are left (3d895dac). | Fair. The two must first have a writer for every group, and health is then demanded within the same time. |
| A window that still waits for readings when a fault sheds some may be less than fully observed (da239a1a). | Fair. The old demand refused a right answer. The new one is the exact share, and is still 1 if nothing was shed. |
