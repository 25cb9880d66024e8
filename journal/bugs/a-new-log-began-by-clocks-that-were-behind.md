# A new log began inside the old one's seconds, because the clocks were behind

Fixed wherever the store, a member, a merger or half the stations show it. Wrong answer.

**How it showed.** In an independent review's simulation, two members with right clocks were cut off, and saved readings on their lease. The other stations' clocks stepped back 15 s, and `replace-group` was accepted.
The new log began inside those seconds, and they were answered `empty`. The same then showed for a log that was lost with its disks, and for a successor beside a dead member and an emptied one.
In those two cases the answers stayed wrong for good.

**Cause.** A new log's first second came from the clocks that the leader could still read, and from the last second that a member had reported. Nothing counted the time since that report.
And only a log that an operator had replaced was ever checked afterwards.

**Fix.** A new log also begins after the old one's own time, which no wall clock tells.

- That is its newest reported seal, and the time since by the leader's monotonic clock. A member without a leader says how old its last seal is, so a new leading coordinator knows it too.
- If a log that is lost or given up has had no leader in this term, the store's record bounds it: its seal, the time between two records, and a lease.
- So does the last note that a grantor or a merger has of it, with a lease, if no member knows as much. A member must have signed a grantor's, and [a merger is trusted](a-mergers-last-note-was-not-believed.md) to have its own from one. Either may be five minutes ahead at most.
  At first any other node's signature would do, so two stolen stations could put off any group's next log, and one could have the leader check signatures without limit.
- A seal that is over five minutes ahead of the cluster's time counts only if a second member bears it out. At first one false report could put off the next log for good.
- Every log that has ended is checked when one of its members is heard again, and the seconds that two logs have used are `incomplete` from then on.
  For a predecessor that goes by its committed entries. The row remembers the last four that were dropped before they had settled.

What is left needs the clocks to be behind, a leader that has not heard how far the log got, and no member, grantor or merger that has heard its last seals and kept running. With clocks over five minutes behind, it takes two such members. For a log that is lost or given up, it must also have gone on by its grantors' leases after the store's last record.
Answers then lack its readings until a member with its disk is heard, and for good if none ever is. So they do if the cut-off members' own clocks leap ahead, until they are heard.
The mark is put at most 4 s ahead of the leader's time, so that a stolen member cannot void the future. That member must therefore stay in touch until the clocks have caught up.

Refusing while the centre's clocks contradict the stations' was weighed, and not built: it fails when the centre steps back too, and a wrong centre would keep a group down.
When all that heard the log have restarted, nothing on this side differs from a city whose clocks are right, and no rule can tell.

**Cost.** None while the clocks are right and the leader stays. After a change of leader, the log that follows a lost one can begin up to about 20 s later than before, and 70 s with 400 stations.
If the clocks of a group's majority have stepped back, its next log waits for the time that they had, and for what has passed since. After a change of leader, a successor can begin up to 15 s after the last seal, if only witnesses know that. A stolen member's false seal or note can put off its group's next log by about five minutes, even once it has stopped lying. A lost log now stays in its row for good, as a replaced one does.
A stolen member can make its group's seconds since a successor began `incomplete`, as it could after `replace-group`. So can one that has since left the group, while the row remembers that log.
No second member can be asked, since the one that tells the truth is often the only one that knows. A limit on the span would leave wrong answers where the clocks are further behind.
Asking a second member about a predecessor alone was tried. It stopped the thief, but where only the absent member knew, saved readings were answered `empty` in 6 of 40 seeds.
A prototype of 70 lines had members sign the newest second of their log in each append and its acknowledgement, but none over five minutes ahead of their clocks.
Each kept a peer's latest signature on its disk, and the coordinators believed an overrun only up to a few seconds after one. In the simulation that works: a thief that lied once the log had ended made nothing `incomplete`, in 6 of 6 seeds, where it had in all.
The two scenarios in which only a returning member knows passed 40 seeds each. It was not kept, for these reasons:

- A member without a signature cannot tell of a true overrun. With none, answers lacked readings in 7 of 12 seeds. Folders from before an upgrade have none, and those of a former authority none that holds, so each log would need a mark for that.
- A stolen leader that had a peer sign a false seal beforehand still made its successor's seconds `incomplete`, in 6 of 6 seeds. By the code that is about five minutes of them.
  Its seal was a day ahead, which members [now refuse](a-stolen-member-sealed-far-ahead.md). One that is less far ahead was not tried.
- It changes Raft's messages and the log's files, and adds signatures and their checks to every second of every log. That was not timed.

Left to try: to finish it, with that mark.
A group whose clocks were far ahead can no longer be freed by emptying its disks: its next log waits for that time too.
Heartbeats have two more optional fields, and rows one.

**Test.** `TestNoAnswerLacksReadingsWhenAGroupIsReplacedWhileClocksAreBehind`, `...WhenALogIsLostWhileClocksAreBehind` and `...WhenASuccessorBeginsWhileClocksAreBehind`, and
`TestNoAnswerLacksReadingsWhileOnlyWitnessesShowThatAllClocksAreBehindALog` and `TestTheSecondsOfALogThatClocksEndedTooEarlyAreIncompleteOnceItIsHeard`, in internal/lab/sim; `TestWhatAStolenMemberOnceSaidOfItsSealsDoesNotPutOffTheNextLog` and the others in internal/coordinator/seals_test.go. `TestNoAnswerLacksReadingsWhileNothingShowsThatAllClocksAreBehindALog` was expected to fail.
So is `TestAStolenMemberCannotMakeTheSecondsOfASuccessorIncomplete` in internal/coordinator.

**Now a limit.** An epoch begins past the marks of the last, and no report makes seconds void. Several wrong clocks beside both a bad disk and an absent member are outside the [fault model](../../docs/guarantees.md#the-fault-model). [What became of the earlier tests](../ported-tests.md).

A change to the stations' rounds later made `TestNoAnswerIsWrongWhenALogIsLostWhileClocksAreBehind` fail. It had passed by its seeds: 3 of 30 failed before that change too. A new leader counted the time from a stored record, which can be 13 s old.
It now also goes by when the ceilings were last set, which is every 3 s.

**Found again, and narrower.** The two deleted cases with an emptied disk are back as `TestNoAnswerIsWrongWhenADiskIsLostBesideADeadMemberWhileClocksAreBehind`, and passed unchanged. It also takes a group that went on without the coordinators.
The next epoch now begins after the stopped members' notes. If the clocks are over 3 s behind the store's own time, as after a boot without a clock battery, it also begins after the short ceiling. That needs no clock, and costs at most 15 s more of an outage that those clocks cause anyway.
`TestNoAnswerIsWrongBesideABadDiskAndADeadMemberWhenTheStoreShowsThatClocksAreBehind` shows that.

That left clocks that are behind by no more than the coordinators were away: `...WhenNothingShowsThatClocksAreBehind`. Every running node then sees what it would after a shorter outage with right clocks.
To wait for the short ceiling always mended it, and to wait beside a disk that is known to be lost mended that half. Both stop a group for longer in ordinary faults, failed `TestAGroupSavesWithinTenSecondsOfARestartBesideADeadMember` and the simulation, and were undone.

**The fix.** The wait was long only because a new leader raises the ceilings before it freezes an epoch. The marks from before its term are bounded by the ceiling that it *inherited*, which runs out 15 s after the outage began.
So without whole evidence, a leader that has not seen the epoch's record rise now opens the next one after that ceiling. The test passes.

Two more forms turned up meanwhile. A group that has passed the short ceiling by its notes may come back as one member with a bad disk. Mergers now report the second of their newest stamp, and if that is ahead of the clocks, the next epoch begins after it
(`TestNoAnswerIsWrongWhenOnlyTheMergersShowThatClocksAreBehind`). At first the long ceiling was lowered before they had replied, so that waits up to 2 s.
And the leader counted the time from a record's second, which hid clocks that were behind by less than a long grace (`TestNoAnswerIsWrongWhenALogWithALongGraceIsLostWhileClocksAreBehind`).

It costs nothing unless a group needs a close without whole evidence across a change of leader. Saving then resumes no sooner than 16 s after the last leader's last ceilings.

**What no fix can do.** Run one: the power fails everywhere at T, and at T + 1 min one member returns with an empty disk. Run two: the coordinators stop at T, the group saves for ten minutes, the power fails, and the same nodes return with clocks that say T + 1 min.
They have the same bytes and the same clocks, unless [their disks show those minutes](clocks-behind-beside-restarted-mergers.md). So in both, the group's mergers and most other stations return with empty disks, or too late. The guarantees have the first go on at once, so the second does too. Only a wait for `autonomy_s` would be safe in both. A node that knows better and returns after that comes too late, since no decision is taken back.

**An independent check of the proof.** It holds where nothing that is running has a trace of those minutes, and the second run is outside the fault model, so this may stay a limit.
The two runs are alike only if history's store and the gateways are lost or away too: bins from those minutes would show the time, and nothing reads them for that. A minority of stations with notes is ignored, since they may be stolen.
