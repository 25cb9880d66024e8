# A group whose three members have all moved saves nothing for an hour

A limit, unless an operator vouches for one old machine. Nothing is saved meanwhile.

**How it showed.** [An independent check](../independent-check.md) replaced all three by empty stations on other ports. The group waited for `autonomy_s`, although the old ones had stopped.

**Cause.** Stations elsewhere cannot speak for the old processes, which may run on beyond a cut until their ceiling.

**What no fix can do.** Run one: the three lose power, and empty stations start elsewhere. Run two: the three are cut off with their senders, and the same stations start. This side hears the same in both.
In the second, the old members are promised to go on saving for `autonomy_s`. An earlier epoch on this side would share their seconds, and answer without their readings. So both must wait.

Only an operator can tell the runs apart. That needs no new command: a station that is started with an old member's `--machine-id` says that this machine has rebooted. The runbook now says so.

**Test.** `TestAGroupSoonSavesElsewhereOnceOneStationHasAnOldMachinesID` and `TestStationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` in internal/coordinator/epochs.
