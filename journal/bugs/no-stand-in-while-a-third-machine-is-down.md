# On two machines a group depends on one of its members, and on one of several nothing is saved

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**It was open.** Broken promises about time. No answer is wrong, and no saved reading is lost. It is the price of two fixes of lost data, on [three machines](a-stand-in-shared-a-machine.md) and on [two](on-two-machines-one-lost-disk-loses-readings.md), which stay because that was worse.

**Found by** the review of the first, with nine stations on three machines.

**How it showed.** The guarantees promise that two members go on within a second, a spare after 4 s, a substitute after `--replace-after`, and saving within 30 s of the loss of two members.

| fault | after the first fix | now |
|---|---|---|
| A machine is down for 40 s | Its stations keep their seats, and there is no spare. | Mended. |
| Then two members of one group are paused | It waits for one of them, or for `autonomy_s`. | Mended. |
| Or just one station is | All its groups stop for about 5 s, and up to 11 s are `incomplete` until it is back. | That is so only for the groups in which it is alone on its machine. |
| The machines have seven stations, one and one, and those two are paused | No group saves until one is back, or is drained. | The same, until one is back or both are drained. |

The second fix has brought the last two to clusters of two machines. A dead station counts for the machine that it last named. So after `gridline up` had been moved to another host,
a spare that had been stopped before left the other groups without substitutes, and its own without an epoch. Forgetting or draining such a station ends that.

**Cause.** Two stations of one machine form no pair. So with three members on two machines, one is in every pair. A fourth machine avoids both faults.

**What is left to try.** For the third row: two spares, one on each machine, or a switch to a process that the epoch does not name. Either changes the single vote on which a switch rests.

**Why the last row cannot be mended as it stands.** Take two runs in which only one machine runs, and its stations have one disk. They are alike until a reading is answered, and in one that disk is then lost.
Saying `saved` loses a reading to one bad disk in that run. Never saying it breaks the promise of saving within 30 s in the other. Only a machine whose stations are known to have a disk each could do better, and nothing tells that.

**Tests.** `TestAStationsDeathCostsNoSecondWhileOneOfThreeMachinesIsDown` and `TestGroupsSaveAgainWhenTwoMembersOnThreeMachinesAreLost` in internal/coordinator/epochs are expected to fail.
So are `TestOnTwoMachinesARestartStopsNoGroup`, in which a restart of the lone member stops its groups for about 5 s, and `TestOneMachineGoesOnWithoutAStoppedStationUnderAnotherName`.
`TestOthersStandInWhileOneOfThreeMachinesIsDown`, `TestTheSpareOfAGroupOnTwoMachinesReplacesTheMemberBesideIt` and `TestGroupsSaveAgainWhenTwoMembersAreLostWhileOneOfThreeMachinesIsDown` show what is mended.

**Why it was called a limit.** The times of the guarantees are for four machines or more, and the status now names the machines whose stations must be drained. `TestSavingGoesOnSoonAfterAStationsDeathWhileOneOfThreeMachinesIsDown`, `TestOneOfThreeMachinesSavesOnceTheOthersStationsAreDrained`, `TestOnTwoMachinesARestartOfTheLoneMemberStopsItsGroupBrieflyAndLeavesNoDoubt` and `TestARenamedMachineGoesOnOnceItsStoppedStationIsDrained` hold that. A standing warning below four machines was not added: most small clusters would show it for ever, and it would hide the notes that ask for an act.

**Open again.** Only the table's last row has a proof. For the third, `TestAStationsDeathCostsNoSecondWhileOneOfThreeMachinesIsDown` is back, and is expected to fail.
