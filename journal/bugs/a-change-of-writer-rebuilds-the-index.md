# Each change of writer rebuilds the index of repeats, and the lead goes back too soon

Open. A recovery that costs more than its fault. No count is wrong.

**Found by** an independent test of `nation` on six machines, and again on one machine.

**How it shows.** With a `late_s` of an hour, a writer at a quarter of its core was restarted, or paused for a second. With an index of 150 s, readings were shed or `unknown` for 39 and 79 s, and with one of 330 s for 112 s.
On six machines, the return of the lead shed over four times as fast as the failover had.

**Cause.** Only the writer has an index, and `seat.stopWriting` drops it. The next one reads all arrivals since the oldest reading that it is asked about, and sheds readings to pay for that.
The coordinator gives the lead back as soon as the usual writer has the files (`lacksArrivals`), which throws the stand-in's index away. A writer that is busy with its refill may be replaced again.

**What a fix needs.** An index that the backup keeps, or that is stored, and a hand-over that waits for it. In one trial, an index on every member ended the shedding in 5 s, for 0.15 of a core each. None of it is built.
`TestALongRefillHoldsUpNoBatchThatHasAnOldReading` gets its long refill from a change of writer, and will then need another cause for one.

**Tests.** `TestANewWriterTellsAnOldRepeatWithinTwoSeconds` and `TestTheLeadGoesBackOnlyToAStationThatCanTellOldRepeats` in internal/station are expected to fail. The second passed in a trial without the hand-back.
Neither shows the shedding, since a simulated refill takes no CPU.
