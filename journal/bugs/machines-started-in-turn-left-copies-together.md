# Machines that were started in turn left a group's copies on one of them

Found twice, by independent tests of the operator's tools and of clients' records. Of three machines, one was started over a minute before the others. Its groups kept all three members on it, with "3 of 3" in the status.
When it lost its disk, saved readings were gone. A drain followed by one reboot did the same, when the returning station displaced the wrong substitute.

**Cause.** The first seats go to the stations that are there after `--bootstrap-after`, and those become the usual ones. Seats moved only for a death, a drain or a return, so nothing compared machines or zones again.

**Fix.** The rule that separates the first seats is now applied to every running group, every few seconds. One seat moves at a time, by an ordinary hand-over, while all members are heard and two have the frames.
The new seats become the usual ones, or the old would be given back. Each move lessens what the members share, so they come to rest.

Waiting for three machines before the first seats was rejected: a cluster of one machine is allowed, and stations can be moved later.

**Cost.** Adding a second or third machine or zone makes the groups copy their frames once.

Tests: `TestMembersThatShareAMachineAreMovedApart` and `TestMembersThatShareAZoneAreMovedApart`, in internal/coordinator/epochs.
