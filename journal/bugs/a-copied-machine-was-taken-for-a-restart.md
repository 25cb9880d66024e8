# A copy of a machine was taken for a restart, and a successor began while the original still saved readings

Partly fixed. Wrong answer.

**How it showed.** Two members were cut off, and a copy of one's machine was started with its name and address. A successor began with no command. The old pair acknowledged 800 more readings, whose answer was `empty`.

**Cause.** An equal address and machine name was taken as proof that the earlier process had ended, and a successor waited for no lease.

**Fix.** A process registers its socket: the kernel's boot id, its network namespace and the address that it has bound. Only the same socket is proof. A member with another is listed as rebooted until it has voted. Meanwhile grantors refuse leases on its stopped log, and the successor waits until those are over. If too few grantors are up, the group waits for the third member or for `replace-group --earlier-stopped`, which then starts the successor and loses nothing.

What is left needs copies of several machines at once, beside their running originals: of two members, or of grantors. That looks exactly like a power cut, after which a city must go on by itself. Left to try is a setting that has an operator confirm every such start.

**Cost.** After a real reboot beside a dead member, the successor begins about 10 s later. If the dead and the rebooted are half of the grantors, as in a city of three or four, it needs an operator. So does a lost log there, if two members have rebooted. A node's row and a group's row each have one more field.

**Test.** `TestThePromisesHoldInRareCases/a-machine-is-copied` in internal/lab/sim; `TestAnOperatorsWordGivesASuccessorToALogWhoseMemberHasRebooted` and `TestASuccessorBesideARebootedMemberBeginsWhenTheLeasesAreOver` in internal/coordinator.
