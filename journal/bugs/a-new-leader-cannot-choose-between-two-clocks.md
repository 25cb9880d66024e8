# A new leader could not choose between two stations' clocks

Fixed for a failover. **Open.** After over 12 s without a leader, nothing is saved until the clock or the third station is put right.
An independent test found the same after a shorter outage, if the wrong clock is slow by less than that lasts: 4 s slow, and 6 s without a leader.

**How it showed.** An independent test of the pair protocol had one of three stations dead, and one clock 30 s ahead. 12 s after the leader restarted, all saving stopped.

**Cause.** One station may share its machine with the centre, so it cannot bring in a time against another. A new leader had no earlier time to go on with.

**Fix.** The stored ceilings show the last leader's time. One station that most of the centre agrees with is enough if its clock fits them, no earlier clock does, and its process is still a member of an epoch.
After a longer outage a slow clock fits as well as a right one. Not tried: to count the centre's clocks by machine.

**Cost.** None.

**Test.** `TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAFailover` and `TestANewLeaderDoesNotGoByAFastClockThatItSharesWithOneOfTwoStations` in internal/coordinator/epochs.
`TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAMinuteWithoutALeader` and `TestASlightlySlowClockOfTwoDoesNotStopTheSavingAfterAFailover` are expected to fail.
