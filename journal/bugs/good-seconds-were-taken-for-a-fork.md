# Seconds were made void although the log had not forked

Partly fixed. Lost data.

**How it showed.** An independent review found two ways in the simulation. The coordinators' store lost some restarts of stations whose clocks were 0.1 s ahead, and every group gave up ten seconds, with no copy anywhere.
And two members were each cut off alone, and booted again from copies. Their originals had committed nothing, but their return made ten seconds `incomplete` for good.

**Cause.** Any two processes that did not hold their names, and had sealed equally far, were taken for [the originals of a fork](a-copied-machine-was-taken-for-a-restart.md).

**Fix.** A report counts only from a process that is earlier than the holder of its name. A station sends one only of a log that has gone on sealing since it began to search for a coordinator. Once is not enough: on real processes, the originals committed a pending seal as the cut healed.

What is left needs two live originals that had been running without coordinators, and then stop at once, or one of them and a stolen member. Their reports are then those of a fork, and the seconds since the coordinators fell silent become void.
That is the safe side, since the other error is a wrong answer. Comparing the entries of the two logs would tell them apart, and is left to try.

**Cost.** A fork whose originals both stop within about six seconds of the cut is no longer noticed.

**Test.** `TestAStoreThatHasLostSomeRestartsTakesThemForNoFork` in internal/coordinator; `TestNoSecondIsVoidWhenTheOriginalsOfTwoCopiedMachinesHaveStoodStill` in internal/lab/sim.
`TestNoSecondIsVoidWhenTheOriginalsHaveStoodStillDuringAnOutageOfTheCoordinators` there is expected to fail.
