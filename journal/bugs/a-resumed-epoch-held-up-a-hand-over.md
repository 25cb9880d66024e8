# A resumed epoch held up the next hand-over

Fixed. It cost only time, and was caused by [the resumption](a-close-ends-a-long-first-grace.md).

**Found by** the tester of that change, on real processes.

**How it showed.** With a first grace of 60 s, all nodes were restarted, and once all were healthy one station was restarted again. It was unhealthy, and its groups had no spare, for two minutes in place of one.

**Cause.** A group hands over one epoch at a time, so it waited for the resumed one to seal its last second. Only then did the next epoch end, whose last second needs another grace.

**Fix.** A resumed epoch holds up no hand-over, as it did not while it was fenced. So no state is new.

**Cost.** None.

**Test.** `TestAMemberThatRestartsBesideAResumedEpochIsHealthyAfterOneGrace` in internal/station.
