# Stations whose slow clocks are put right stay slow until the centre's are

**Open** while no coordinator leads, if the lag was new, and for a quarter of the lag after a restart. It costs time, and readings that their senders give up meanwhile.

**Found by** the author of [the fix for leaps](clocks-that-leap-stop-the-saving.md), which caused it, and shown on real processes by an independent test.

**It shows** when all clocks are slow, as after virtual machines were frozen, and only the stations' are set. At 20 s slow, answers were that late. At 70 s, nothing was saved until the centre's clocks were set too. Before that fix, the stations followed their own at once.
Stations that reach neither a coordinator nor a merger do the same until they reach one, if they are put right over 5 s apart. Answers [say that they were not observed](an-ignored-correction-looked-like-empty-roads.md).

**The cause.** To every node, this looks like a false leap of the stations' clocks beside a centre that is right.

**Why that fix stays.** This ends when the wrong clocks are set. A false leap that is followed stops the saving for as long as the leap, after every clock is right again.

**Mended in part.** The readings' own times now decide. A station samples ten a second, and its heartbeat votes for its leap or against it. The leader counts the leapt clocks if most stations have made that leap, and more of them vote for it than against.

Senders that share the stations' false source of time look the same, also if they leap first. So a station votes for a leap only once its readings have been that far ahead for a quarter of its length. The time before the leap counts, so an operator's correction is usually followed within seconds.
To follow the readings at once was rejected: a false leap of a day that the senders shared for seconds would stop the saving for a day.

That alone [followed false leaps that the senders shared](a-leap-that-senders-shared-was-followed.md). So if a station has seen its readings leap, only the time before its own leap counts.

**Cost.** A false leap is still followed if the senders made it a quarter of its length earlier, or share it for that long with stations that had not seen them on time. Saving then stops for as long as the leap.

**What is left.** Stations that are set sooner than a quarter of the lag after it arose, as after a pause of all machines, wait for the centre. Stations that restart wait for that quarter anew, which [the leader's memory of their clocks](clocks-that-leap-stop-the-saving.md) has caused.
And nothing is followed while no coordinator leads. A station cannot go by its own readings alone, since one sender may be all that it has.

**Tests.** In internal/lab/sim, `TestStationsThatArePutRightBeforeTheCentreSaveMeanwhile`, `TestStationsFollowACorrectionAtOnceIfTheirReadingsHaveLongBeenAhead` and `TestAFalseLeapIsNotFollowedForSendersThatShareIt`.
`TestStationsThatArePutRightBeforeTheCentreSaveWhileNoCoordinatorLeads`, `TestStationsThatArePutRightBeforeTheCentreSaveIfTheLagWasNew` and `TestStationsThatArePutRightBeforeTheCentreSaveAfterARestart` are expected to fail.
