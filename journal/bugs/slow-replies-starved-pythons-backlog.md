# Slow replies starved Python's backlog

Lost readings, which had not been confirmed. Caused by [the fix for narrow links](pythons-backlog-never-fitted-a-narrow-link.md).

**Found by** an independent tester of that fix.

**How it showed.** A proxy on a wide link delayed each reply by 2 s. Of a backlog of 60,000, half was not saved within the last grace of 90 s. Before that fix, all was saved in 15 s.

**Cause.** Any request that took over 2 s halved the size. Small ones were no quicker, so it stayed at 128, and the backlog drained at under 200 readings a second.

**Fix.** Only a request that gets no reply halves the size. It grows again with each full one that is saved within 5 s. Backlogs of 40,000 are still all saved at 1 Mbit/s and 512 kbit/s.

**Test.** `test_a_backlog_whose_replies_are_only_slow_stays_in_large_requests`.
