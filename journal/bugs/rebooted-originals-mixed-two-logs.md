# Originals that were started again mixed the two sides of a fork

Fixed. Wrong answer.

**How it showed.** An independent review [forked a log](a-copied-machine-was-taken-for-a-restart.md) in the simulation, and booted the originals with their own disks in the copies' places, beside the third member.
If they had not reported first, the fork's seconds stayed `ok` without one side's readings. Some stations stopped at an entry that they could not apply. In other runs, also after a report, the members exchanged over 50 times their usual messages, without end.

**Cause.** Only a process that was still running could report a fork. And Raft takes it for granted that committed entries agree. A leader probed again at once for ever, or, if both sides had used one term, continued the other's entries with its own.

**Fix.** A log's status has the member's last terms with readings, and its last jumps. A member that starts applies what it has committed, and compares that with the other voters'. If they contradict each other, it stays out of the log, and reports from which second they may differ.
The log is then stopped for a successor, or given up if two members say so. The seconds become void once two stations have reported, in this way or as superseded processes.

A station whose log is dropped before it has rejoined keeps its last term with readings, and its last record. It reports those if the terms that the row has kept lack that entry, or, if the row has none, once two other stations have reported a fork of that log.
Such a report voids no second after the last on that disk, and [none of an earlier log](a-dropped-fork-voided-earlier-logs.md). It is needed when the third member restarts beside one original: that one reports only the seconds since its own last record, for [otherwise a stolen member could void a log's whole life](good-seconds-were-taken-for-a-fork.md).

What is left is a fork of which fewer than two stations report.

- **The other original never returns.** No fix exists where one station's word is all that there is. In one run it is true, and the seconds must become void. In another the station is stolen and says the same, and they must stay, with the history of every query for that time. Nobody can tell the two apart, and the seconds stay.
  A third member that restarts beside that original bears it out only from its own last record, [also in a log that has ended](an-ended-log-erased-its-record.md).
- **The originals boot when the row has no terms of the log,** since it was lost, or 8 later ones have been dropped. Their disks then look like any that were down or old. Believing them anyway was tried: a stolen member then had good seconds made void when a peer booted from an old copy.
- **The fork is one round long, and its originals boot again.** They have no record that its entry was committed, so it looks like any that a crash has left uncommitted.

Originals that boot while the third member is down wait for it, and then all three find the fork. The log is kept for 4 s after each such report, since the first two may be one of each side, and do not end together.
Both sides may have begun a term of one number, of which an original has applied nothing. So the first seals of each term are compared too, and where it starts, and digests of its first eight entries, committed or not. No seed has shown the last two cases, which were found by reading.
Entries that share no index are not compared, since Raft tells them apart. Comparing them made good seconds void after originals had only elected a leader.

**Cost.** A member starts Raft only after it has applied its committed entries. A status is up to about 1.4 kB longer. A group's load, a heartbeat and a dropped log on the disk each have one more field. The 10 s before the fork become void too.
A log that has forked is given up 4 s later, and later still if the coordinators' clock is set back meanwhile.
If two originals boot at once, the next log [may need an operator](a-copied-machine-was-taken-for-a-restart.md) in a small city. [A stolen member can pose as the other side](good-seconds-were-taken-for-a-fork.md) when a peer starts.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRebootWithoutReporting`, `TestNoOriginalMixesTheSidesOfAForkThatHaveUsedOneTerm` and `TestTheSecondsOfAForkAreVoidIfItsOriginalsRebootTwiceWhileTheThirdMemberIsDown` in internal/lab/sim.
The second of those met its case in about one seed of 250, and no longer does in its own. `TestTwoLogsContradictEachOtherIfTheyHaveBegunOneTermWithOtherSeals` in internal/station/replica fails without that fix.
So do `...IfOneHasAppliedNoSealOfATermThatBothHaveUsed` and `...IfTheyHaveOtherEntriesOfOneTerm` without theirs.
`TestTheSecondsOfAForkAreIncompleteIfOneOriginalBootsWithTheThirdMemberAndTheOtherLater`, `TestTheSecondsOfAForkAreVoidIfItsOriginalsBootAfterTheLogWasDropped` and `TestNoSecondIsVoidWhenAStolenMemberClaimsAForkOfADroppedLogAndItsPeerBootsFromAnOldCopy` in internal/lab/sim show the dropped logs.
`TestTheSecondsOfAForkedLogAreIncompleteIfOnlyOneOriginalReturns`, `TestTheSecondsOfAForkAreVoidIfItsOriginalsBootWhenNothingIsLeftOfTheLog` and `TestTheSecondsOfAForkOfOneRoundAreIncompleteIfItsOriginalsReboot` there were expected to fail.
So is `TestTheSecondsOfAForkAreIncompleteIfOnlyOneOriginalBootsWithTheThirdMemberAsTheirLogEnds`.

**Closed** by [pairs](../../docs/replication.md). Copies cannot go on with a log, so none forks. `TestNoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot` shows that. [What became of the earlier tests](../ported-tests.md).
