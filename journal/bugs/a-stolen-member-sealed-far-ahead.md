# A stolen member could stop its group for good, and have the future made void

Fixed. Security.

**How it showed.** In the simulation, with [random forgeries](a-malformed-entry-stops-a-station.md) of a stolen member's log messages. In 3 of 60 seeds a group's next log began thousands of years ahead, or its seconds were made void that far.
Nothing undoes either, and void seconds set aside the whole city's history. An independent review then showed each way by itself, and found one more in the thief's heartbeats.

**Cause.** Nothing bounded a second that a member gave for its log.

- The other members applied a stolen leader's seal of any second, or restored a snapshot with any seal and any jumps. They then truly reported those, so the coordinators had a majority's word.
- A jump that began at the least integer made a void span overflow, and the row was given that span again and again.
- A new log began after the newest second that any one member said it had used.

**Fix.** Two limits of an hour.

- A member refuses a peer's seal, `Close`, snapshot or jump that is over an hour ahead of both its own clock and the median of its peers', unless the group's row shows that the log has got so far. It also refuses a jump from a negative second. A true seal waits for the clocks of a majority, so that majority takes it.
- While a member says that its log has used a second over an hour beyond the clocks, no new log begins, and the status says why. To pass over the report could give two logs the same seconds.
  The coordinators do not store it, so it is gone once the thief is revoked and the leading coordinator has restarted.

In 300 seeds, the random forgeries then left no seal, log or void span far ahead.

An independent review found two faults in the first version.

- The coordinators allowed an hour beyond the log's own first second too. A thief stopped each new log and reported another hour, and in 30 s had put its group off by 14 to 21 hours. They now go by the clocks alone.
- A member with an empty disk refused its log's true seals while most clocks were hours behind them. When a second disk was lost later, so was the log, which it had not been before the fix.
  Members now take what the row has on record. So that a thief cannot raise the record and the seals in turn, a seal that is over an hour ahead is recorded only if a second member has applied it.

**What is left.** A thief can still stop its group, and have seconds made void, for up to an hour after it has gone. By the code, a false seal or end can add some minutes to that.
It can also give the others *readings* of a second that is far ahead. They truly report that, so if their log is stopped, the next one waits until an hour before that second.
To refuse such readings by the clock was tried, and stopped the thief. But a leader takes readings by the median of its peers, and not by its group's majority. When half of a city's clocks were a day ahead, an honest leader's entry was refused and its log stood still, in 4 seeds.
Left to try: a leader that takes no reading far beyond its majority's time. Logs from before that change may hold such readings for good, since they are not compacted, so members would have to tell those apart.

A thief's last report of a second that is far ahead holds up a stopped log's successor even when the thief is gone, until the leading coordinator restarts.

The fix has also brought a bug of its own. A member with an empty disk still refuses true seals that are over an hour ahead of most clocks and not yet recorded.
If a second disk goes meanwhile, the log is lost, or stands still until the clocks are within that hour. Without the members' limit it survives.
One more attempt was to waive the limit where the record itself is over 70 minutes ahead of a member's clocks. That cured clocks that step back, but not clocks that were ahead and whose seals were never recorded.
By the code it would also open the old way to a thief beside one member whose clock is far behind, where the thief's own clock decides the median. So it was not kept.
Left to try: let an operator tell a member to take its log whatever the clocks say.
The fix stays, because the old bug was worse. One stolen station could end its group and make the city's answers `incomplete` for good. The new one takes most clocks hours wrong, a missing record and two lost disks, and gives no wrong answer.

**Cost.** A member whose own clock and most of whose peers' are over an hour behind its log's seals does not catch up until they are set, or the last seal is recorded. That follows within a minute if the log stands still, two members report it, and the coordinators are up.
If a second disk is lost before then, the log is lost. A member counts as having only its own clock while it hears just one peer.
A log that would have begun over an hour ahead of the clocks is now begun only an hour before its first second, or once they are set. No format has changed.

**Test.** In internal/lab/sim, `TestAGroupRecoversFromAStolenLeaderThatSealsFarAhead`, `TestAStolenMemberCannotPutOffItsGroupsNextLogForGood` and, for the cost, `TestAnEmptyMemberCatchesUpOnceTheClocksAreNoLongerHoursBehind`.
For the review's findings, `TestAStolenMemberCannotPutOffItsGroupsLogsByOneHourAfterAnother`, `TestALogOutlivesTwoDisksInTurnWhileTheClocksAreHoursBehindIt` and `TestAStolenLeaderCannotHaveASealRecordedThatIsFarAhead`.
`TestALogGoesOnAfterItsLeaderHasTakenAReadingThatIsFarAhead` fails with the attempt, and `TestAGroupRecoversFromAStolenLeaderThatSendsReadingsFarAhead` was expected to fail.
So are `TestAGroupRecoversFromAReportThatIsFarAheadOnceTheThiefIsGone`, `TestALogOutlivesTwoDisksInTurnWhileTheClocksAreHoursBehindItAndNoCoordinatorRuns` and `TestALogOutlivesTwoDisksInTurnAfterSealsHoursAheadThatNoCoordinatorRecorded`.

**Closed** by [pairs](../../docs/replication.md). A backup refuses a mark that is over 4 s ahead, and an epoch is opened only when it is near. `TestAGroupRecoversOnceAStolenWriterThatRunsFarAheadIsGone` shows that. [What became of the earlier tests](../ported-tests.md).
