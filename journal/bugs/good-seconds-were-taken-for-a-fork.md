# Seconds were made void although the log had not forked

Fixed. Lost data.

**How it showed.** An independent review found three ways in the simulation. The coordinators' store lost some restarts of stations whose clocks were 0.1 s ahead, and every group gave up ten seconds, with no copy anywhere.
Two members were each cut off alone, and booted again from copies. Their originals had committed nothing, but their return made ten seconds `incomplete` for good.
And once those two were mended, it still did so if the originals had been running through an outage of the coordinators.

**Cause.** Any two processes that did not hold their names, and had sealed equally far, were taken for [the originals of a fork](a-copied-machine-was-taken-for-a-restart.md).

**Fix.** The logs are compared. For each of its last 64 terms with readings, a member keeps a digest of the first such entry and the index of the last. A superseded process reports its latest, and the present members look for it in theirs.
Seconds become void only if most of them, or [a third member](a-fork-was-missed-once-its-copies-were-off.md), lack what two originals have saved. A report counts only from a process that is earlier than the holder of its name.

When a log is dropped, its group's row keeps its last 16 terms, if most members report them and none reports others. Later reports are compared with those. The row keeps that of its last 8 logs.

A stolen third member could claim a fork in its verdict, because [its word was enough](a-fork-was-missed-once-its-copies-were-off.md). Now a majority decides while both copies are up, which they show by readings of a later term than the reports'.

Four cases are left. In each, two runs look the same to every node, and one of them is a real fork. Its answers would be wrong, so the seconds become void in both.

- **The log can no longer be compared.** It was lost, or has had too many more terms, or 8 later ones have been dropped. Whether the originals' last entry was in it is then known nowhere. Larger limits would move that and not remove it, since an original may return after any time.
- **The originals restart while the copies and the third member are down.** In one run the copies were taken after the originals' last entry, and in the other just before it. Only the disks that are down differ, and they may never return. [Waiting for them](restarted-originals-denied-their-fork.md) left the answers wrong.
  Holding the seconds in doubt until the third member returns was tried too. It gave the good seconds back. But when the third member returned with an old disk, it also gave back those of a real fork, in 2 of 12 groups, so it was dropped.
- **Both followers have acknowledged an entry that their copies lack, and the leader has lost it in a power cut.** In one run the leader got both acknowledgements, and called the readings saved. In the other it did not, and the followers cannot tell.
  Version 0.6.0 [counted only applied entries](a-follower-kept-quiet-about-a-brief-fork.md). Of 40 seeds, it left answers wrong in 7 in the first run, and made seconds void in 7 in the second. Now those are 0 and 27.
  A follower that was paused may acknowledge long after its leader has gone. Leaving out such late acknowledgements has not been tried.
- **A stolen member says what an honest one would after a fork,** in its verdict while a copy is down, or [to a peer that starts](rebooted-originals-mixed-two-logs.md). In the other run it is honest, and copies ran beside it while the coordinators were down.
  That needs no copy, only a restart of one peer, and at first it could void all the seconds of the log. Now a member keeps with its log the last seal that the coordinators recorded while it took part, and reports no earlier second.
  So the void is the time for which the peer was down, and the seconds since the record on its disk. That is older on an old copy, and a folder of 0.5.0 has none at its first start, so there the whole log can still become void.
  Taking the record from the saved view was tried first, and missed a real fork whose originals had booted twice.
  For a folder of 0.5.0, taking the coordinators' present record was tried if the log is in that record's term. That stopped the stolen member. But both sides of a fork often begin a term of one number, and a real fork then kept its wrong seconds in 18 seeds of 20, so it was dropped.
  Showing the copies' signed runs was tried too. Stations kept all earlier runs, and a member believed in a fork only if it was shown a run in its own name that its folder had never held. That stopped the stolen member in both tests.
  But only an original can be shown such a run. Where one original booted beside the other two members, those no longer bore it out, and answers stayed wrong in 13 seeds of 16, so it was dropped. To those two the signed runs look like honest restarts.
  Believing such restarts would still spare a peer whose other peer has not restarted since its record. That has not been tried, and would cure neither test.
  A member that was down meanwhile [reports its own last seconds](rebooted-originals-mixed-two-logs.md) once the log has been dropped, so the stolen one can have those made void as well. Without that report a real fork kept wrong answers.

**Cost.** A snapshot has one more field, of up to about 1 kB, which older programs ignore, as they do one more field of a log on the disk. A group's load has four more. A group's row keeps up to about 0.4 kB for good for each of 8 dropped logs. What a row of 0.5.0 has kept is not read. A fork's seconds become void about 3 s later.
Because of the limit, a real fork that only one original and the third member report [is void only in part](rebooted-originals-mixed-two-logs.md) until the other original returns.

**Test.** `TestAStoreThatHasLostSomeRestartsTakesThemForNoFork` in internal/coordinator; `TestNoSecondIsVoidWhenTheOriginalsOfTwoCopiedMachinesHaveStoodStill`, `TestNoSecondIsVoidWhenTheOriginalsHaveStoodStillDuringAnOutageOfTheCoordinators` and `TestNoSecondIsVoidWhenTheOriginalsStoodStillLongAgoAfterAnElectionWithoutCoordinators` in internal/lab/sim.
`TestNoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTheirLogHasEnded` and `...AndTwoLogsHaveEnded` there show the dropped logs.
`TestNoSecondIsVoidWhenAStolenThirdMemberClaimsAFork` and `TestNoSecondIsVoidWhenTheCopiesOfOriginalsThatStoodStillRestartWhileTheThirdMemberIsDown` show the copies' word, and `TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoSecondLongBeforeItsPeerStopped` the limit.
`TestNoSecondIsVoidWhenOriginalsThatStoodStillRestartWhileTheThirdMemberIsDown` and `TestNoSecondIsVoidWhenAStolenMemberPosesAsTheOtherSideOfAFork` there were expected to fail, as is `TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoLastSecondOfAMemberThatWasDown`.
So is `TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoOldSecondAtAnUpgrade`, for a folder of 0.5.0. `TestTheSecondsOfAForkAreVoidIfItsOriginalsBootWithFoldersThatHaveNoRecord` and `TestTheSecondsOfAForkWithoutCoordinatorsAreIncompleteIfOneOriginalBootsWithTheOtherMembers` show what a fix must keep.
`TestNoSecondIsVoidWhenALeaderHasMissedTheAcknowledgementsOfTwoCopiedFollowers` was expected to fail too, and `TestTheSecondsAreIncompleteWhoseReadingsOnlyTwoCopiedFollowersHaveSaved` is its other run.

**Since.** In [0.8.0](../three-or-five.md) the store no longer loses restarts, and the test of that is gone.

**Closed** by [pairs](../../docs/replication.md). No log forks, and nothing is made void. `TestAStolenMemberCannotSpoilRecordedSeconds` shows that. [What became of the earlier tests](../ported-tests.md).
