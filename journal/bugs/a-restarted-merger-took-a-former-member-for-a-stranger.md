# A merger that had restarted took a former member for a stranger

Fixed. Misleading output.

**How it showed.** About one seed of the simulation in 600 failed with the error "refused foreign data", which points to a stolen station. The sender was honest: it had been replaced in a group while it was paused, and sent one more frame when it woke.

**Cause.** A merger knew only the former members that it had seen leave, and so none after a restart.

**Fix.** It reports nothing of a station that the group's row lists as a former member. It still refuses the frame, which the present members have too. To take it would let a former member that is stolen later replace the group's readings for good.

**Cost.** The attempts of such a thief are refused in silence.

**Test.** `TestAMemberThatLeftBeforeTheMergerStartedIsRefusedButNotReported` in internal/merger.
