# A resend is unknown while both logs of its second are away

**Open.** It can leave a sender without a status. It was called a limit for a time, as the last paragraphs say.

**It was open** where the spare lacks its copy. Senders may never learn a status. No count is wrong.

**How it showed.** [An independent check](../independent-check.md) had resends stay `unknown` until the horizon had passed. So do delayed readings from before a second in doubt.

**Cause.** Frames have no vehicles, so only the pair's logs could tell whether a reading was saved.

**Fixed in part.** The writer now sends the spare each sealed second's entries with its frame. The spare keeps them in memory until the horizon, and answers from them if they lead to the sealed digest.

**What is left.** The spare has no copy if it has restarted since, if it missed an earlier second of the same period, or beyond 64 MB for a group.
And a writer sends none while it is short of CPU, or uses 30% or more of a stated uplink, since readings would then be shed for the sake of statuses.
Without the first of those, two simulated overloads saved only 67% and 83% of their readings. A copy on disk would mend the first, for a further write each second. That was not built.

**Cost.** A writer sends its entries twice, and the spare holds a horizon's worth of them. In one run each of `city` with 12 stations, the nodes sent 31.1 bytes a reading in place of 24.8, and a station took 1.7 MB more.

**Test.** `TestAResendIsSettledWhileBothOfItsPairAreAway` in internal/station. `TestAResendIsSettledByARestartedSpareWhileBothOfItsPairAreAway` is expected to fail.
review/faults.py asks for such a lookup too, and counts a failure as expected. It cannot tell a backup from a spare,
so `TestAResendIsSettledByTheBackupBesideADeadMemberAndAnEmptiedOne` holds the case that must not fail.

**Why it was called a limit.** `unknown` is true. `TestARestartedSpareCallsAResendUnknownUntilOneOfItsPairIsBack` holds that.

**Open again.** A resend is promised the same final status, and the copy on disk is untried. `TestAResendIsSettledByARestartedSpareWhileBothOfItsPairAreAway` is back, and is expected to fail.
