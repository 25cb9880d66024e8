# After a surge of late readings each new writer ran out of memory

Fixed. Crash, which outlasted its cause.

**How it showed.** In an independent test at the limits, four stations of 512 MB took a surge of 1.2 million late readings a second for 25 s, and the writer was killed once. Stations then died over 20 times in two minutes, each on becoming the writer.

**Cause.** A new writer refills its index of repeats from the arrivals. It read, copied and decoded twelve seconds at once, and counted none of that. Resends made every new writer need the same seconds.
Also, each index could take the whole budget less an equal share for each other, by the number of the station's groups. Three written groups of six could thus keep twice the budget.

**Fix.** A refill decodes seconds until it has a sixteenth of the budget, and indexes them before it goes on. Those bytes and the decoder's dictionaries count against the index, which spills to make room. While refills hold much, a station's other groups wait, and take turns by period.
An index gets what the others leave, and at least an equal share.

That left one death in place of 22. A profile of a restarted writer, at 440 MB, showed two more things that no budget knew: 91 MB of the closed epoch's last entries, and 93 MB of the router's kept readings, a million whatever the memory.
A closed epoch's entries now stay only on disk, and the kept readings in memory shrink with the index's budget.

**Cost.** Decoding and indexing of a large period no longer overlap with another group's, and a refill waits for more writes of the index. A station with under 2 GB keeps more of its unconfirmed readings only on disk.

**Test.** `TestANewWriterDecodesNoMoreOfASurgeAtOnceThanItsBudgetAllows`, `TestTheIndexesOfSeveralBusyGroupsShareOneBudget` and `TestAClosedEpochKeepsNoEntriesInMemory` in internal/station.
