# A copy of a machine was taken for a restart, and a successor began while the original still saved readings

Partly fixed. Wrong answer.

**How it showed.** Two members were cut off, and a copy of one's machine was started with its name and address. A successor began with no command. The old pair acknowledged 800 more readings, whose answer was `empty`.
An independent review of the first repair got the same answer with a copy of one grantor's machine, which made up the majority for `replace-group`.

**Cause.** An equal address and machine name was taken as proof that the earlier process had ended, and a successor waited for no lease.

**Fix.** A process registers its socket: the kernel's boot id, its network namespace and the address that it has bound. Only the same socket is proof. A member with another is listed as rebooted until it has voted. Meanwhile grantors refuse leases on its stopped log, and the successor waits until those are over. If too few grantors are up, the group waits for the third member or for `replace-group --earlier-stopped`, which then starts the successor and loses nothing.
Of the other grantors that have rebooted since the members were last all in touch, one is taken to be a copy and to grant.

What is left needs copies of several machines at once, beside their running originals: of two members, or of grantors. That looks exactly like a power cut, after which a city must go on by itself. One copy of a grantor is enough only if the members hear of it before they are cut off together with its original. Left to try is a setting that has an operator confirm every such start.

**Cost.** After a real reboot beside a dead member, the successor begins about 10 s later. If the dead and the rebooted are half of the grantors, as in a city of three or four, or of up to six after a power cut to all, it needs an operator. So does a lost log there, if two members have rebooted. `replace-group` may need one more grantor after one has rebooted. A node's row has one more field, and a group's two.

**Test.** `TestThePromisesHoldInRareCases/a-machine-is-copied` in internal/lab/sim; `TestAnOperatorsWordGivesASuccessorToALogWhoseMemberHasRebooted` and `TestASuccessorBesideARebootedMemberBeginsWhenTheLeasesAreOver` in internal/coordinator;
`TestAGrantorThatMayBeACopyDoesNotMakeUpAMajority` there; `TestThePromisesHoldInRareCases/the-city-reboots-but-one` for the cost.
`TestNoAnswerLacksReadingsWhenTheMachinesOfTwoCutOffMembersAreCopied` in internal/lab/sim is expected to fail.
