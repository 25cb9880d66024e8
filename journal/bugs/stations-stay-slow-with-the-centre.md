# Stations whose slow clocks are put right stay slow until the centre's are

**Open.** It costs time, and the readings of that time. It was called a limit for a time, as the last paragraphs say.

**It was open.** It costs time, and readings that their senders give up meanwhile.

**Found by** the author of [the fix for leaps](clocks-that-leap-stop-the-saving.md), which caused it, and shown on real processes by an independent test.

**It shows** when all clocks are slow, as after virtual machines were frozen, and only the stations' are set. At 20 s slow, answers were that late. At 70 s, nothing was saved until the centre's clocks were set too. Before that fix, the stations followed their own at once.
Stations that reach neither a coordinator nor a merger do the same until they reach one, if they are put right over 5 s apart. Answers [say that they were not observed](an-ignored-correction-looked-like-empty-roads.md).

**The cause.** To every node, this looks like a false leap of the stations' clocks beside a centre that is right.

**Why that fix stays.** This ends when the wrong clocks are set. A false leap that is followed stops the saving for as long as the leap, after every clock is right again.

**Restarts.** Stations that all restarted with right clocks used to end it. They no longer do, since the leader [remembers their clocks](clocks-that-leap-stop-the-saving.md). That stays for the same reason.

**What failed.** Letting the readings' own times decide. A station voted for its leap once its readings had been that far ahead for a quarter of its length, and the leader counted the votes. On real processes, saving resumed about 20 s after the correction.
But senders may share the stations' false source of time, so [false leaps were followed](a-leap-that-senders-shared-was-followed.md). Counting only the time before a station's own leap, if it had seen its readings on time, was not enough, and the votes were taken out.

**Tests.** In internal/lab/sim, `TestStationsThatArePutRightBeforeTheCentreSaveOnceItIs` shows what holds.
`TestStationsThatArePutRightBeforeTheCentreSaveMeanwhile`, `TestStationsFollowACorrectionAtOnceIfTheirReadingsHaveLongBeenAhead`, `TestStationsThatArePutRightBeforeTheCentreSaveWhileNoCoordinatorLeads`, `TestStationsThatArePutRightBeforeTheCentreSaveIfTheLagWasNew` and `TestStationsThatArePutRightBeforeTheCentreSaveAfterARestart` are expected to fail.

**Why it was called a limit.** Setting the centre's clocks ends it. Three of the five tests now do that before they expect saving, and the other two were `TestStationsThatArePutRightBeforeTheCentreSaveOnceItIs` without that step.

**Open again.** One fix caused it and one attempt failed, which shows no limit. `TestStationsThatArePutRightBeforeTheCentreSaveMeanwhile` is back, and is expected to fail.
