# Did any check get weaker?

Between 0.7.0 and 0.8.0 the steps of CI were made to run side by side, three mechanisms were deleted, and a second way to replicate was added.
About 250 test functions went or were renamed. Each of these changes can hide a failure, so an independent review compared the checks of the two versions.

## What held

- **CI loses no failure.** In a copy of the script with stand-ins for its 17 commands, each that failed alone failed the run, on 2 cores and on 32. Every package is in exactly one set.
- **No long test has fewer seeds,** and only the quick set was cut. Four planted bugs went with the code that they broke, and one came.
- **The deleted tests** are of saved views, the coordinators' witnesses, forced resumption, and the estimates of `observed`. Those of faults that are still in the [fault model](../docs/replication.md#the-fault-model) have successors.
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
- About 60 of the simulation's 205 tests still run only with Raft. Most are of thieves, void seconds and old copies. No planted bug shows that the whole simulation would catch one in a pair, though the protocol's own has them.
- Nothing reports senders that a dead station outside the area has stranded. The tests that asked for that went with the estimate, and it is a limit now.
- The fix for [substitutes from before 0.4.0](bugs/a-substitute-from-before-the-upgrade-is-a-stranger.md) in large cities went with signed rows.
