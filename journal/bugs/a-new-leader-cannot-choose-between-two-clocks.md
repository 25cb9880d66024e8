# A new leader could not choose between two stations' clocks

Fixed unless both stations have restarted too. Nothing was saved until the clock or the third station was put right.

**How it showed.** An independent test of the pair protocol had one of three stations dead, and one clock 30 s ahead. 12 s after the leader restarted, all saving stopped.

**Cause.** One station may share its machine with the centre, so it cannot bring in a time against another. A new leader had no earlier time to go on with.

**Fix.** The stored ceilings show the last leader's time. One station that most of the centre agrees with is enough if its clock fits them, no earlier clock does, and its process is still a member of an epoch.
After a longer outage a slow clock fits as well as a right one, and an independent test found the same with one that was 4 s slow and 6 s without a leader.
So a station that gets no grants now reports the time in its last one, carried on by its monotonic clock. A time that all such reports agree with is enough too.

**What no fix can do.** After a restart of everything, one station and the centre say one time, and the other station an hour less. Either that station is slow, or the first shares its machine's fast clock with the centre.
Names of machines cannot tell, since containers on one clock have several. Each run has one wrong clock, and either choice seals an hour wrongly in one of them. So the leader waits for a third clock.

**Cost.** 17 bytes in a station's heartbeats while it gets no grants.

**Test.** `TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAFailover` and `TestANewLeaderDoesNotGoByAFastClockThatItSharesWithOneOfTwoStations` in internal/coordinator/epochs.
`TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAMinuteWithoutALeader` and `TestASlightlySlowClockOfTwoDoesNotStopTheSavingAfterAFailover` there show the longer outages.
