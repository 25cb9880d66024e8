# Stations whose slow clocks are put right stay slow until the centre's are

**Open.** It costs time, and readings that their senders give up meanwhile.

**Found by** the author of [the fix for leaps](clocks-that-leap-stop-the-saving.md), which caused it, and shown on real processes by an independent test.

**It shows** when all clocks are slow, as after virtual machines were frozen, and only the stations' are set. At 20 s slow, answers were that late. At 70 s, nothing was saved until the centre's clocks were set too. Before that fix, the stations followed their own at once.
Stations that reach neither a coordinator nor a merger do the same until they reach one, if they are put right over 5 s apart. Answers [say that they were not observed](an-ignored-correction-looked-like-empty-roads.md).

**The cause.** To every node, this looks like a false leap of the stations' clocks beside a centre that is right.

**Why that fix stays.** This ends when the wrong clocks are set. A false leap that is followed stops the saving for as long as the leap, after every clock is right again.

**Not tried.** The readings' own times differ between the two cases, and could decide.

**Test.** In internal/lab/sim, `TestStationsThatArePutRightBeforeTheCentreSaveOnceItIs` shows what holds, and `TestStationsThatArePutRightBeforeTheCentreSaveMeanwhile` is expected to fail.
