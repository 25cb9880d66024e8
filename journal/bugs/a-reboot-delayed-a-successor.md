# After a reboot beside a dead member, saving resumed in 18 to 20 s and not in 15

Partly fixed. Late answers.

**How it showed.** An independent review killed one member, and started another as after a boot.

**Cause.** A rebooted machine [may be a copy](a-copied-machine-was-taken-for-a-restart.md), so the successor waits until the earlier process's lease is over. The leader counted from the last lease that it had given in that name, which had gone to the new process.

**Fix.** Once the new process has stopped the log, only the leases of the earlier ones count. They run out while the machine boots.
If that takes under 2 s, as with a new container, the 15 s can be missed by the difference. A coordinator that has just begun to lead still waits 12.5 s, for the leases that the last one may have given. Neither wait can be cut safely while a lease lasts 10 s. A shorter lease is left to try, and would stop logs sooner when their grantors are slow.

**Cost.** None.

**Test.** `TestSavingResumesInTimeAfterARebootBesideADeadMember` in internal/lab/sim. `TestSavingResumesInTimeAfterAnInstantRebootBesideADeadMember` there is expected to fail.
