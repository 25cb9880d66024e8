# After a reboot beside a dead member, saving resumed in 18 to 20 s and not in 15

Fixed. Late answers.

**How it showed.** An independent review killed one member, and started another as after a boot.

**Cause.** A rebooted machine [may be a copy](a-copied-machine-was-taken-for-a-restart.md), so the successor waits until the earlier process's lease is over. The leader counted from the last lease that it had given in that name, which had gone to the new process.

**Fix.** Once the new process has stopped the log, only the leases of the earlier ones count. They run out while the machine boots.
After a boot of under 2 s, as of a new container, the 15 s are still missed, in 8 of 40 seeds. So they are if the leading coordinator is new too.
It waits 12.5 s for the leases that the last one may have given, of which it knows nothing, and the first answer comes about 18 s after its election, in all 48 seeds that force this.

A shorter lease was tried, and undone. Coordinators dated their leases 2 s back, and waited 8 s for them. None of 200 seeds with an instant reboot then missed, but 47 of the 48 with a new leader did, and three even with 6 s.
An independent review found those leases safe. On six real stations, no pause or restart of the coordinators cost a reading or an answer. But they won their 2 s by taking them from the guarantee that a leader saves for 10 s without anybody's word:

| of 30 seeds | leases of 10 s | of 8 s |
|---|---|---|
| Stations ask their grantors when the leading coordinator crashes | 0 | 4 |
| They do when all coordinators are off for 3 s | 2 | 25 |
| With no grantor in reach, a lease runs out when the leading coordinator is paused | 0 | 1 |
| With no grantor in reach, one does when all coordinators are off for 5 s | 0 | 12 |

It also broke a relation in `TestLimitsAgreeWithEachOther`, that a quick change of coordinator does not make stations ask their peers. To ask later would restore that, but leave the grantors 2.2 s to answer in place of 3.

Left to try: a successor begins 4 s after the leases have ended, mostly because a leader takes readings up to 2 s ahead. One that took none for a second beyond its lease would let it begin sooner. Leases on transferred slots rely on those 4 s too.
Only what that would gain has been measured, by starting such successors 2 s sooner. After an instant reboot none of 60 seeds then missed, in place of 19. Under a new leader all 48 still did.
That alone is not safe: the old leader would also have to limit its batches and its grants by what is left of its lease. This was not built, since a mistake in it gives wrong answers.

**Cost.** None.

**Test.** `TestSavingResumesInTimeAfterARebootBesideADeadMember` in internal/lab/sim, and `TestACoordinatorsLeaseLastsForThePromisedTenSeconds` in internal/coordinator.
`TestSavingResumesInTimeAfterAnInstantRebootBesideADeadMember` and `TestSavingResumesInTimeAfterARebootBesideADeadMemberUnderANewLeader` in internal/lab/sim were expected to fail.

**Closed** by [pairs](../../docs/replication.md). There is no lease to wait out. `TestSavingResumesInTimeAfterAnInstantRebootBesideADeadMember` shows that. [What became of the earlier tests](../ported-tests.md).
