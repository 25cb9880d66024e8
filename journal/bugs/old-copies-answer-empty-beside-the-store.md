# Old copies answer `empty` beside a store that has the readings

Open. It is a wrong answer, though marked as unobserved.

**Found by** an independent check of clients' records.

**How it shows.** All folders are put back unmarked, and the store of history is not. A question about 1,000 saved readings says `empty`, history counts them, and resends are `late`.

**Cause.** Only a merger's stamp can disprove an epoch that was closed from disks. Nothing asks the store.

**What could mend it.** A gateway could report the store's newest bin as it starts. But a bin names no position in a log, and after a true power cut the outage's bins are soon written too, so a gateway that starts second would mask good seconds.
A bin would have to name the epochs from which it was made, which is a new format. That was not tried.

**Test.** `TestOldCopiesOfAllFoldersDoNotAnswerEmptyBesideAStoreThatHasTheReadings` in cmd/gridline is expected to fail.
