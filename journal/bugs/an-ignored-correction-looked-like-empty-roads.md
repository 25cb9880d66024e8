# Stations that ignored the correction of their clocks reported empty roads

**Found by** an independent test of [the fix for leaps](clocks-that-leap-stop-the-saving.md), which caused it.

**How it showed.** A whole cluster was frozen for 70 s, and then only the stations' clocks were set. They kept to the old time, and every reading was `unknown`. Live answers, questions and history said `empty` for 46 s, with `observed` 1 and nothing `refused`.

**Cause.** A reading that is far ahead of the time that a station goes by, but not of its own clock, was `unknown` without being counted. That case was meant for the moments in which peers' messages are held up.

**Fix.** It counts as refused while the station ignores a leap, so `observed` falls to 0 as it does for `early` readings.

**Cost.** Senders that share a false leap with the stations lower `observed`.

**Test.** `TestReadingsThatComeAtTheTimeOfAnIgnoredLeapLeaveTheRoadUnobserved` in internal/lab/sim.
