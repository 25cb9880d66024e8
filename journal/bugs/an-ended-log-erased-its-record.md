# A member forgot its record of a log that had ended, so a stolen member could void the whole log

Fixed. Lost data.

**How it showed.** In an independent review's simulation, a log got a successor, a member restarted before the log was dropped, and a stolen member [posed to it as the other side of a fork](good-seconds-were-taken-for-a-fork.md).
Every second since the log began became void, where the limit allows only those since the coordinators' last record.

**Cause.** A member copied that record from every view. The row of a predecessor has none, so the member's became 0.

**Fix.** A member's record never goes back. One that joins an ended log with an empty disk takes the log's last second.

**Cost.** The limit now holds for ended logs too. So if only one original and the third member report a real fork, [its answers stay wrong](rebooted-originals-mixed-two-logs.md) up to that member's record.
Where those two booted within seconds of the log's end, that was so in 24 seeds of 30, against 17 before. With both originals it was so in none of 20.
The fix is kept, since one stolen station could cost a log's whole history, while this takes two copied machines and an original that never returns.

**Test.** `TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoOldSecondOfALogThatHasEnded` in internal/lab/sim.
