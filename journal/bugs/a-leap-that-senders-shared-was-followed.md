# A false leap that the senders shared was followed

**Fixed**, by undoing the fix that caused it. No release had it.

**Found by** the author of [the fix that caused it](stations-stay-slow-with-the-centre.md), as a cost. A tester measured it on real processes.

**How it showed.** The stations' and their senders' clocks were 60 s ahead for 22 s, and the centre's were right. For the minute after all were right again, every reading was `late`. Without that fix they were all saved.

**Cause.** Readings bore a leap out once they had kept to its time for a quarter of its length, even if all of that came after the leap. Senders on the stations' machines, or with their source of time, always do so.

**What failed.** A station noted when its readings were last on time, and voted against a leap that they had made with it. A second tester showed that the leap was still followed if most stations restarted in turn during it, if they had had no readings before it, or if the senders were ahead first.
In the first two cases, under 500 of the 6,800 readings that were sent after all clocks were right again were saved. Without the votes, all were.

**Fix.** The readings' times have no say. Senders that are ahead first look exactly like right ones beside a slow cluster, so no rule for the votes tells the two apart.

**Cost.** Stations that are put right before the centre [wait for it](stations-stay-slow-with-the-centre.md), as they did before. That ends when its clocks are set, whereas nobody can end the stop after a false leap.

**Tests.** In internal/lab/sim, `TestSavingGoesOnAfterALeapThatTheSendersHaveLongShared`, `TestSavingGoesOnAfterALeapThatTheSendersMadeLongBefore`, `TestSavingGoesOnAfterStationsHaveRestartedInTurnDuringALeapThatTheSendersShared` and `TestAFalseLeapIsNotFollowedForSendersThatShareIt`.
