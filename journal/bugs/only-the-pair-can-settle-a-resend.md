# A resend is unknown while both logs of its second are away

**Open.** Senders may never learn a status. No count is wrong.

**How it showed.** [An independent check](../independent-check.md) had resends stay `unknown` until the horizon had passed. So do delayed readings from before a second in doubt.

**Cause.** Frames have no vehicles, so only the pair's logs can tell whether a reading was saved.

**Why it is open.** A third copy of the identities would mend it, for three fifths more bytes on the uplinks. It was not built.

**Test.** `TestAResendIsSettledWhileBothOfItsPairAreAway` in internal/station is expected to fail.
review/faults.py asks for such a lookup too, and counts a failure as expected. It cannot tell a backup from a spare,
so `TestAResendIsSettledByTheBackupBesideADeadMemberAndAnEmptiedOne` holds the case that must not fail.
