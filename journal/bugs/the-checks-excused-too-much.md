# The checks excused too much

A bug of the tests.

**Who found it.** An independent review of the design, which read every allowance in the shared checkers.

**How it showed.** It did not: the checks passed.

**Cause.** Each allowance was written for one failure, as widely as was easiest, and stayed when its reason went.

| check | it allowed | now |
|---|---|---|
| The simulation, after a member of an unclosed epoch was lost | any earlier `incomplete`, in every group, and an archive that stalls anywhere | An excuse names a group, its seconds and the fault. Every station that an answer misses needs one. The archive must reach excused seconds. |
| The simulation's count of added graces | a refusal, since it did not read the reply | The reply must be a success, and the city must have the grace at the end. |
| `gridline-lab faults`, waiting for seconds in doubt | any status with no more full stops than before | only the same group's same seconds |
| Its fault `replace-cut-off` | the loss of all statuses and history up to the end of the cut, as `replace-group` once caused | nothing |

**What that found.** [A recorded second that waits for a dead pair](a-recorded-second-waits-for-a-dead-pair.md). It is excused only if two members are lost and the frame is on no disk that is left.
To allow one more second everywhere would have been shorter, but would hide a frame that is there and is not served.
The archive stalled in five seeds of 60, each time at seconds in doubt, which is [known](one-group-makes-all-stations-keep-their-frames.md).

**What is still wide.** Scenarios that destroy several disks on purpose excuse all earlier seconds of every group: `completeFrom` in the simulation, `historyMS` in the fault runs, and "given up" in review/aimed.py.

**Cost.** None.

**Test.** `TestOldDoubtExcusesOnlyItsOwnGroupAndSeconds` in internal/lab/faults, and `TestAnExcuseCoversOnlyItsOwnGroupAndSeconds` in internal/lab/sim.

The narrowed check of the archive was wrong at first, which seed 6 showed. It took the names in `missing` for groups in doubt. In an answer from the files alone they are the homes whose pieces are not written yet,
and a piece also waits for a borrower that is in doubt. Such a home is now excused too, for those seconds and only while the archive has not passed them.
