# A station that had lost its seats for lagging did not get them back

Fixed. Hang.

**How it showed.** In an independent test, a station reached only the centre for 45 s. Minutes later it still counted as dead, and a drain of another was refused.

**Cause.** It counted as failing while it had frames to hand off, or a log within the resend horizon. But only a station that was being drained asked for acknowledgements.

**Fix.** A station that has left a group asks its members for a reply, and counts as failing only while none comes.
We first had it ask for the acknowledgements instead. But those take seconds after every move, and never come for seconds in doubt. In one simulated run, stations that had recovered stayed failing, and seats still moved 23 s after the last fault.

**Cost.** One sync at each member, and a message each second while none replies.

**Test.** `TestAStationThatLostItsSeatsForLaggingGetsThemBack` in internal/station.
