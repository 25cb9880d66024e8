# A station that had lost its seats for lagging did not get them back

Fixed. Hang.

**How it showed.** In an independent test, a station reached only the centre for 45 s. Minutes later it still counted as dead, and a drain of another was refused.

**Cause.** It counted as failing while it had frames to hand off, or a log within the resend horizon. But only a station that was being drained asked for acknowledgements.

**Fix.** Any station that has left a group asks for them, with its usual digests. Logs are reported apart, and hold up only a drain.

**Cost.** One sync at each member. The seats return within about a minute, since digests can be 48 s apart.

**Test.** `TestAStationThatLostItsSeatsForLaggingGetsThemBack` in internal/station.
