# With stations on only two machines, one lost disk lost saved readings

Fixed. Lost data. It was what was left of [a stand-in's sharing a machine](a-stand-in-shared-a-machine.md).

**Found by** the review of that fix.

**How it showed.** All stations of one of three machines were drained, and a second machine then lost its disk. Six of nine groups had up to 13 s that stayed `incomplete`, with about 100 saved readings, though the third machine had them all. Without the drain nothing was lost.

**Cause.** Each group had two members on one machine. The pair was kept apart, but the member that lived could not show that those two had never formed one, so the epoch could not be closed. And whenever the other machine paused or was down, they did form one.

**Fix.** An epoch's row names the two seats that share a machine, and they are never taken for two disks:

- Neither proposes a term to the other, or accepts one. So a close leaves that pair out, and the third member's evidence is whole.
- Their two copies of a log neither close an epoch nor resume it. They close it if the third is forgotten or banned.
- A station cuts its log by counting the stations of any other machine as one.
- In a cluster of two machines, as in one of three before, no epoch is opened on one machine, unless the group's seats have never been moved apart.

That made it safe to seat stand-ins again while one of three machines is down.

**What failed.** Leaving the third member out of any epoch on two machines. Each station that was left out stayed unhealthy, and no group had a spare.
Seating a stand-in whenever no third machine had an *available* station kept a machine that had been away twice from its seats for five minutes. It is now enough that one is heard.

**Cost.** Clusters of two machines lose availability, which is [an open bug](no-stand-in-while-a-third-machine-is-down.md). The row has a new field.

**Tests.** Those of machines_test.go in internal/coordinator/epochs and in internal/station, `TestTwoStationsOfAnotherMachineAreOneDisk` in the latter, `TestInvariantsHoldThoughTwoMembersMayNotPair` in internal/station/pair,
and `TestACloseLeavesOutThePairThatSharesAMachine` and `TestTwoStationsOfOneMachineNeverResumeAnEpoch` in internal/model/epoch. The exhaustive model does not have the rule.
