# Clocks that leap and come back stop the saving for as long as the leap

**Open.** It costs time, and the readings of that time.

**It is open** if most of the centre's clocks leap too, or most stations restart together with the leader while theirs are ahead. Fixed otherwise.

**How it showed.** In [a review of the protocol](../pair-review.md). If a group's clocks, or most stations', leap an hour ahead and come back, nothing is saved for an hour. [A step back](all-clocks-step-back.md) does the same.
On real processes, nine stations that were 600 s ahead for 15 s saved nothing for ten minutes. An independent test also saw answers stay `incomplete` for 50 s after saving had resumed from a leap of all clocks by 25 s.

**Cause.** The group has sealed the later seconds, and those that it skipped have been answered as empty. Seconds are sealed once, in order. The stations outvoted every other clock.
While nothing was sealed, mergers and gateways carried the leapt time on, and gave up as many windows again.

**Fix.** A station ignores a leap of 3 s or more for as long as another clock bears its old time out: the stations' time in its grants, a merger's, or that of a peer which has not leapt. After 5 s of that it knows the leap to be false, and needs no more.
Its heartbeats say how much it ignores. The leader counts it with its old time if the centre's clocks are nearer to that, so the stations' time leaps only with the centre. Peers are sent the old time, and one that restarts takes it over.
If a leap was followed, and seals stop, mergers and gateways go back with their own clocks, by no more than the leap.
A next epoch is opened by the record's time plus the time since only without whole evidence, which had cost the leap twice.

It had been argued that the centre cannot decide, since stations that leap without it look like stations that were put right before it. They do. But to wait in the second case costs time only while the centre's clocks are wrong, and to follow in the first costs it after all are right.

**What failed.**

- Ignoring every leap until a leader confirms it. A group that was suspended while none led then saved nothing (`TestAPairCatchesUpWithALeapOfTheClocksInBoundedSteps`).
- Only peers as witnesses. In 14 of 24 simulated cities without a leader, the leap was still followed. Mergers reach every member.
- Sending peers the leapt clock. A station whose own came back first then sealed early by theirs.

**What no fix can do.** Run one: all clocks are an hour slow, and are put right. Run two: they are right, leap an hour, and come back 40 s later. No reading comes in those 40 s, so every node sees the same.
In the first, saving and answers must resume within 30 s. So in the second, the hour's windows have been answered, and a reading that was saved into one would not be counted. A longer wait only needs a longer leap.
`archived_ms` then stays ahead with the seals. Where no coordinator and no merger is in reach, the same holds of the stations' clocks alone.

**An independent review** accepts that for standing queries: the hour's windows have had their events, and cannot come again. It does not prove that saving must stop.
The skipped windows could have been given gaps instead of `empty`, and their seconds left unsealed. That seconds are sealed in order is our design.

**Stations that restart.** A new process has seen no leap, so most stations that started at once with clocks ahead outvoted the centre. The leader now compares a new process's clock with that of the station's last, if the centre still bears that out, and its grant tells the process of the leap.
A new leader has no such memory, and to it they are like stations that are right beside a slow centre. The readings' times [cannot decide that](a-leap-that-senders-shared-was-followed.md).
The cost is that a restart no longer makes stations follow a correction that the centre has not had.

**Cost.** If the stations and the centre were slow together, and only the stations are put right, they [stay slow](stations-stay-slow-with-the-centre.md) until the centre is too. Readings are `unknown` meanwhile.
Stations that wake from a suspension go by their old time until their next grant, or for up to 12 s if no coordinator leads. The first 5 to 15 s after a pair's leap are not observed, though their readings are saved.
A byte in each message of a pair, and the time in each subscription.

**Tests.** `TestSavingGoesOnWhileAllStationsClocksLeapAndComeBack`, `TestSavingGoesOnAfterALeapThatBeganWhileNoCoordinatorLed`, `TestStationsFollowALeapThatIsTrue` and `TestTheSecondsInWhichAGroupWasSuspendedAreNotObserved` in internal/lab/sim; `TestEstimatesComeBackFromALeapWithTheNodesOwnClock` in internal/platform/clustertime.
`TestSavingGoesOnAfterAllStationsHaveStartedWithClocksThatAreAhead` in internal/lab/sim is for restarts. `TestSavingGoesOnAfterAllClocksHaveLeaptAndComeBack` there is expected to fail.

**How it ends.** `TestSavingGoesOnOnceTheTimeHasCaughtUpWithALeapOfAllClocks` and `TestStationsThatRestartWithTheLeaderAndClocksAheadSaveOnceTheTimeHasCaughtUp` hold that it ends by itself.
