# Forgetting the station that a power cut had killed left saved readings in doubt for good

Fixed. Lost data.

**How it showed.** An independent test of the operator's tools killed all nodes, and forgot the one station that did not return, as the runbook says. The last 2 s stayed `incomplete`, though the others had them. Another found the same for a ban, beside a power cut or a second member's restart.

**Cause.** A close from disks needs some reply for each seat, even that of an empty station.

**Fix.** `forget` stands for that reply, and so does a ban. It proves no more than an empty station on another machine would: the disk is the group's one bad disk, and the process may still run. The status now names both ways out.
To refuse `forget` was rejected: after two lost disks the epoch never closes, and the archive waits for that very command.

**Cost.** None. An epoch of only two members still needs a second disk, so there the station must be started empty, as the status says.

**Test.** `TestForgettingOrBanningTheStationThatAPowerCutHasKilledSettlesItsSeconds` in internal/station.
