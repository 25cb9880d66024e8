# A copy of a machine was taken for a restart, and a successor began while the original still saved readings

Fixed. Wrong answer.

**How it showed.** Two members were cut off, and a copy of one's machine was started with its name and address. A successor began with no command. The old pair acknowledged 800 more readings, whose answer was `empty`.
An independent review of the first repair got the same answer with a copy of one grantor's machine, which made up the majority for `replace-group`.

**Cause.** An equal address and machine name was taken as proof that the earlier process had ended, and a successor waited for no lease.

**Fix.** A process registers its socket: the kernel's boot id, its network namespace and the address that it has bound. Only the same socket is proof. A member with another is listed as rebooted until it has voted. Meanwhile grantors refuse leases on its stopped log, and the successor waits until those are over. If too few grantors are up, the group waits for the third member or for `replace-group --earlier-stopped`, which then starts the successor and loses nothing.
Of the other grantors that have rebooted since the members were last all in touch, one is taken to be a copy and to grant.

Copies of two members' machines go on with the third, and fork the log. Grantors that know of a copy refuse its original a lease. When the cut heals, the originals report how far they got before they stop, and
the seconds since their views last recorded a seal become void. One that had itself started without coordinators reports too, once a peer has told it that it is superseded.
The present members first [compare their log with the reports](good-seconds-were-taken-for-a-fork.md). An original that is switched off never reports, which is a cut that never heals. One that boots again [compares its log as it starts](rebooted-originals-mixed-two-logs.md).
The group's row keeps each report, so the two may reach different leaders, and a leader tells an original to stop only once its report is committed. One that a peer has fenced [may wait for a leader](originals-stopped-without-reporting.md).
Copies of grantors let a replaced log go on, and its seconds become `incomplete` [in the same way as after a false word](a-false-word-leaves-two-logs.md).

No fix exists for the time while the cut lasts. Take three runs. In the first, the third member dies, and the other two must go on acknowledging. In the second, those two lose power and boot again, and
the three must count every reading of the open second, and answer. In the third, the two are cut off and acknowledge one more reading of that second, and copies of their machines boot.
The originals cannot tell the third run from the first, and nobody else can tell it from the second. So its answer is `ok` without that reading.

**Cost.** After a real reboot beside a dead member, the successor begins no sooner than 10 s after that machine fell silent. If the dead and the rebooted are half of the grantors, as in a city of three or four, or of up to six after a power cut to all, it needs an operator. So does a lost log there, if two members have rebooted. `replace-group` may need one more grantor after one has rebooted. A node's row has one more field, and a group's three. A request for a lease has two more, and a group's load four.

**Test.** `TestThePromisesHoldInRareCases/a-machine-is-copied` in internal/lab/sim; `TestAnOperatorsWordGivesASuccessorToALogWhoseMemberHasRebooted` and `TestASuccessorBesideARebootedMemberBeginsWhenTheLeasesAreOver` in internal/coordinator;
`TestAGrantorThatMayBeACopyDoesNotMakeUpAMajority` there; `TestThePromisesHoldInRareCases/the-city-reboots-but-one` for the cost; `TestTheSecondsOfAForkedLogAreIncompleteOnceTheCutHeals`, `...IfItsOriginalsReportToDifferentLeaders`, `...IfTheLeaderFailsAsItStopsAnOriginal`, `...IfItsMembersHaveRestartedSince`, `TestTheSecondsOfABriefForkAreIncompleteOnceTheCutHeals` and `TestTheSecondsOfALogThatForkedWithoutCoordinatorsAreIncompleteOnceTheCutHeals` in internal/lab/sim.
`TestNoAnswerLacksReadingsWhenTheMachinesOfTwoCutOffMembersAreCopied` in internal/lab/sim was expected to fail.

**Closed** by [pairs](../../docs/replication.md). A copy is another process, and has no vote. `TestNoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut` shows that. [What became of the earlier tests](../ported-tests.md).
