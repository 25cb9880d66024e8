# An outage left the seconds that a late feed had lost unmarked

Fixed. Wrong answer.

**Found by** an independent check of clients' records against the promises.

**How it showed.** With the usual `late_s` of 120, a feed that was 60 s late and a power cut of 90 s, all 1,000 readings of ten seconds were refused as `late`. A question, history and the archive each said `empty`, `final`, `observed` 1, and no `doubt`.
A dead source and a silent station did the same to history.

**Cause.** Frames marked the seconds in which nothing could be saved, and not those whose readings were arriving then.

**Fix.** The frame in which an outage or a silence begins [marks the seconds before it](../lag-of-an-outage.md), by the group's recent ages. The archive and segments now also read a block's facts through one function, `Fact.Observation`.

**Cost.** It is in that entry. Seconds that 0.10.0 has stored stay unmarked, and so do those before `upgrade finalize`.

**Test.** `TestNoAnswerCallsTheSecondsThatALateFeedHasLostAnEmptyRoad` in the simulation holds six kinds of answer against the senders' record, through seven faults. O1 and O2 of review/cutoffs do that on real processes:
through four outages, 0.10.0 broke O1 in 87 of 11,247 answers that lacked readings, and the mended program in none of 10,977.
