# A stopped log waited for a dead grantor without end, and resends stayed `unknown`

Fixed. Hang.

**How it showed.** In `review/run.py --faults 10 --seed 794367`, 516 readings stayed `unknown` on every resend. Three groups had got successors, and their third member had returned. Three seconds later everything
restarted but one station, which was in none of the three. Their stopped logs had leaders for 17 s and called no reading `late`, until the moment at which that station came back. No status or count was wrong.

**Cause.** After a restart of two members, a leader [waits 12 s for a silent grantor](a-silent-grantor-is-waited-for-only-briefly.md). It counted those in its log's own seals, and a stopped log makes no more once it is closed.
So two waits never ended: that for the jump which closed the log, and that of a leader which has yet to seal in its term. The code of 0.7.0 is the same.

The first guess was the new rule that nodes start only under a leading coordinator. That only made the review keep the station away for longer than the readings' horizon.

**Fix.** A stopped log counts the time since its last seal was applied. A jump from before a restart is aged by the clock, as the outage's seals would have aged it in a log that went on. A closed log does not wait for a grantor for want of a seal.
Mergers are waited for as before. Ageing every jump by the clock would be simpler, but a log that is closed 12 s after its end would then not wait at all.

**Cost.** If a stopped log is closed long after its end, and two members restart within the next 12 s, that restart ends the wait early. That matters only on three old copies, of which only a silent grantor knows.

**Test.** `TestAPredecessorWaitsForADeadGrantorAsLongAsAnyLog` and `TestAPredecessorThatSettledBeforeAnOutageDoesNotWaitForADeadGrantorAgain` in internal/station.
