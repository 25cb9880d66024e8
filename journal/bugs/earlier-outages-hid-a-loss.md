# Old copies that were taken after eight outages were not found out

Partly fixed. Wrong answer.

**How it showed.** In an independent review, in the simulation. The stations stood still ten times while no coordinator led, and were then copied. When the copies were [started before the coordinators](old-copies-started-before-the-coordinators.md), the lost seconds never became void.

**Cause.** A member kept only the first eight runs of seconds that it had sealed at once. The copy brought eight of its own, so the run that showed the loss was dropped.

**Fix.** A run as long as the search for a coordinator is kept until there are 256. The limit is thus about 250 outages of at least 8 s each, with no coordinator leading in between.

**Cost.** After many such outages, a heartbeat and a snapshot have up to 3 kB more for each group.

**Test.** `TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterManyOutages` in internal/lab/sim. `TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterHundredsOfOutages`, there too, is expected to fail.
