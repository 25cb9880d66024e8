# A new leader could not choose between two stations' clocks

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**It was open** if both stations have restarted too, and the centre runs on their machines. Nothing is saved until the clock or the third station is put right.

**How it showed.** An independent test of the pair protocol had one of three stations dead, and one clock 30 s ahead. 12 s after the leader restarted, all saving stopped.

**Cause.** One station may share its machine with the centre, so it cannot bring in a time against another. A new leader had no earlier time to go on with.

**Fix.** The stored ceilings show the last leader's time. One station that most of the centre agrees with is enough if its clock fits them, no earlier clock does, and its process is still a member of an epoch.
After a longer outage a slow clock fits as well as a right one, and an independent test found the same with one that was 4 s slow and 6 s without a leader.
So a station that gets no grants now reports the time in its last one, carried on by its monotonic clock. A time that all such reports agree with is enough too.

After a restart of everything, a clock loses if it is behind the time that the store shows to have passed. And the centre counts as a clock of its own if it runs on another kernel than the station that agrees with it.
Names of machines could not tell that, since containers on one clock have several, but the kernel's boot id does.

**What no fix can do.** Two machines return, and each has a station. One has most of the centre. Their clocks are 30 s apart, and both are after the store's time. Either may be the wrong one, and no node has another.
To go by the later seals seconds early in one run. To go by the earlier calls seconds of the outage observed in the other. So the leader waits for a third clock. Readings' own times could be one, which was not tried.

**An independent review** accepts only that answers cannot be on time in both runs. It does not prove that saving must stop.
The leader could seal by the earlier clock, and call those seconds not observed. That is right in one run, and only late in the other if readings are taken up to the later clock. The 5 s that they may be ahead is a constant of ours.

**Cost.** 17 bytes in a station's heartbeats while it gets no grants, and 14 in each node's row. After a power cut, a station and a centre that are wrong alike now outvote a right station, as two stations would.

**Test.** `TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAFailover` and `TestANewLeaderDoesNotGoByAFastClockThatItSharesWithOneOfTwoStations` in internal/coordinator/epochs.
`TestOneWrongClockOfTwoDoesNotStopTheSavingAfterAMinuteWithoutALeader` and `TestASlightlySlowClockOfTwoDoesNotStopTheSavingAfterAFailover` there show the longer outages.
`TestACentreWithAClockOfItsOwnChoosesBetweenTwoStationsAfterAPowerCut` and `TestAClockThatIsBehindTheStoreLosesToTheOtherAfterAPowerCut` show the restarts. `TestOneWrongClockOfTwoMachinesDoesNotStopTheSavingAfterAPowerCut` is expected to fail.

**Why it was called a limit.** `TestTwoMachinesWhoseClocksDisagreeAfterAPowerCutSaveOnceAThirdStartsOrTheClockIsSet` holds what the status says, and both ways out.

**Open again.** The review rejected the proof that saving must stop. `TestOneWrongClockOfTwoMachinesDoesNotStopTheSavingAfterAPowerCut` is back, and is expected to fail.
