# The archive gave up the readings of members that had died in turn

**Fixed.** Lost data.

**How it showed.** An independent test of the operator's tools killed a group's three members 11 s apart while the archive was behind. All 1,480 saved readings of 15 s were recorded as missing, with three intact disks, and the status said "3 of 3".

**Cause.** Each epoch closed, and its guests copied nothing. When they got the seats no holder was left. Mergers ask only the members and those of unclosed epochs, and three empty members agreed that they were complete.

**Fix.** A member notes from which former members it has copied everything (framestore/formers.go). While one that had a part in a second or later is outstanding, it answers "not yet" for that second, and the status names the station. If it lacks sealed seconds it counts as no copy, and a returning station is not healthy until the members have copied from it. (Having it wait for all gaps to close failed in the simulation, where other former members stay dead.) Forgetting, banning or an empty disk ends the wait.
Not built: having mergers ask former members. They would take frames that no chain has proved, and a former member cannot make later frames.

**Test.** `TestFramesAreNotGivenUpWhileMembersThatDiedInTurnMayHaveThem` in internal/station.

**Cost.** After a real loss, the archive waits for each former member that is stopped and not forgotten. The new members' `/healthz` stays 200 meanwhile, since restarting them loses nothing.

**Later.** A review found that members also awaited a dead station for the empty seconds of a stop, and the status reported lacking readings. They now pass over those: `TestNoFormerMemberIsAwaitedForTheSecondsOfAStop`.
