# Seconds were made void although the log had not forked

Partly fixed. Lost data.

**How it showed.** An independent review found three ways in the simulation. The coordinators' store lost some restarts of stations whose clocks were 0.1 s ahead, and every group gave up ten seconds, with no copy anywhere.
Two members were each cut off alone, and booted again from copies. Their originals had committed nothing, but their return made ten seconds `incomplete` for good.
And once those two were mended, it still did so if the originals had been running through an outage of the coordinators.

**Cause.** Any two processes that did not hold their names, and had sealed equally far, were taken for [the originals of a fork](a-copied-machine-was-taken-for-a-restart.md).

**Fix.** The logs are compared. For each of its last 64 terms with readings, a member keeps a digest of the first such entry and the index of the last. A superseded process reports its latest, and the present members look for it in theirs.
Seconds become void only if most of them, or [a third member](a-fork-was-missed-once-its-copies-were-off.md), lack what two originals have saved. A report counts only from a process that is earlier than the holder of its name.

When a log that has settled is dropped, its group's row keeps its last 16 terms, if most members report them and none reports others. Later reports are compared with those.

What is left is a log that can no longer be compared when the originals return: it was lost, a later one has been dropped too, or it has had too many more terms. It is then taken to have forked if both originals went on sealing for some seconds after the coordinators fell silent.
That is the safe side, since the other error is a wrong answer. More terms and more logs in the row would move the limit and not remove it, since an original may return after any time.
And a stolen third member can claim a fork when two originals that have stood still return, because [its word is enough](a-fork-was-missed-once-its-copies-were-off.md). Asking for a majority gave wrong answers. Left to try is to ask for one while the copies still run.

**Cost.** A snapshot has one more field, of up to about 1 kB, which older programs ignore. A group's load has four more. A group's row keeps up to about 0.5 kB for good once a log has been dropped. A fork's seconds become void about 3 s later.

**Test.** `TestAStoreThatHasLostSomeRestartsTakesThemForNoFork` in internal/coordinator; `TestNoSecondIsVoidWhenTheOriginalsOfTwoCopiedMachinesHaveStoodStill`, `TestNoSecondIsVoidWhenTheOriginalsHaveStoodStillDuringAnOutageOfTheCoordinators` and `TestNoSecondIsVoidWhenTheOriginalsStoodStillLongAgoAfterAnElectionWithoutCoordinators` in internal/lab/sim.
`TestNoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTheirLogHasEnded` there shows the dropped log.
`TestNoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTwoLogsHaveEnded` and `TestNoSecondIsVoidWhenAStolenThirdMemberClaimsAFork` there are expected to fail.
