# A false leap that the senders shared was followed

**Fixed** for stations that see their senders leap. [The rest is open](clocks-that-leap-stop-the-saving.md). No release had it.

**Found by** the author of [the fix that caused it](stations-stay-slow-with-the-centre.md), as a cost. A tester measured it on real processes.

**How it showed.** The stations' and their senders' clocks were 60 s ahead for 22 s, and the centre's were right. For the minute after all were right again, every reading was `late`. Without that fix they were all saved.

**Cause.** Readings bore a leap out once they had kept to its time for a quarter of its length, even if all of that came after the leap. Senders on the stations' machines, or with their source of time, always do so.

**Fix.** A station notes when its readings were last on time. If that was less than a quarter of the leap before its own, they have leapt with it, and it votes against.

**Cost.** A lag of all clocks that is put right at the stations alone, soon after it arose, looks the same. Those stations wait for the centre. That ends when its clocks are set, whereas nobody can end the stop after a false leap.

**Test.** `TestSavingGoesOnAfterALeapThatTheSendersHaveLongShared` in internal/lab/sim.
