# While one of just three machines is down, groups have no spare, and while two are down nothing is saved

**Open.** Broken promises about time. No answer is wrong, and no saved reading is lost. It is the price of [a fix of lost data](a-stand-in-shared-a-machine.md), which stays because that was worse.

**Found by** the review of that fix, with nine stations on three machines.

**How it showed.** The guarantees promise a spare after 4 s, a substitute after `--replace-after`, and saving within 30 s of the loss of two members.

| fault | before that fix | now |
|---|---|---|
| A machine is down for 40 s | Others have its seats. | Its stations keep them, and there is no spare. |
| Then one more station is paused | No window is `incomplete`. | Its groups stop for about 5 s, and up to 11 s are `incomplete` until it is back. |
| Then two are, of one group | It saves again after about 20 s. | It waits for one of them, or for `autonomy_s`. |
| The machines have seven stations, one and one, and those two are paused | All save again after 19 s. | No group saves until one is back, or is drained. |

**Cause.** No station joins a group that has a member on its machine. A fourth machine avoids all four.

**What is left to try.** For the first three: seat the stand-in, but have the members refuse a term whose pair shares a machine, and leave that pair out of a close. That changes the pair protocol.
In the last, only one machine runs, and a saved reading must be on two disks. It needs a way to know that two stations of a machine have a disk each.

**Test.** `TestAStationsDeathCostsNoSecondWhileOneOfThreeMachinesIsDown` and `TestGroupsSaveAgainWhenTwoMembersOnThreeMachinesAreLost` in internal/coordinator/epochs are expected to fail.
