# After a reboot beside a dead member, saving resumed in 18 to 20 s and not in 15

Partly fixed. Late answers.

**How it showed.** An independent review killed one member, and started another as after a boot.

**Cause.** A rebooted machine [may be a copy](a-copied-machine-was-taken-for-a-restart.md), so the successor waits until the earlier process's lease is over. The leader counted from the last lease that it had given in that name, which had gone to the new process.

**Fix.** Once the new process has stopped the log, only the leases of the earlier ones count. They run out while the machine boots.
After a boot of under 2 s, as of a new container, the 15 s were still missed, in 8 of 40 seeds. So a coordinator now dates its leases 2 s back, and waits 8 s for them. None of 200 seeds then misses. With 8.75 s, two did.
Stations judge a lease as before, and the grantors' leases still last 10 s.

The case of a leading coordinator that is new too stays open. It waits 12.5 s for the leases that the last one may have given, of which it knows nothing, and the first answer comes about 18 s after its election.
All 48 seeds that force this miss the limit. Trusting the last leader to have given 8 s was tried, and 47 missed. With leases of 6 s, three did.
A lease that is shorter still would end before a station has noticed that its coordinator is silent and has found the next. Every such change of leader would then stop the groups whose grantors are slow. Nothing else is left to try.

**Cost.** A station that loses its coordinator asks the grantors for leases, and tells them its commit indexes, after 5 s in place of 7. So a change of coordinator causes those messages more often. If too few grantors answer, its logs stop after 8 s in place of 10.

**Test.** `TestSavingResumesInTimeAfterARebootBesideADeadMember` and `TestSavingResumesInTimeAfterAnInstantRebootBesideADeadMember` in internal/lab/sim. `TestSavingResumesInTimeAfterARebootBesideADeadMemberUnderANewLeader` there is expected to fail.
