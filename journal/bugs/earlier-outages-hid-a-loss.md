# Old copies that were taken after many outages were not found out

Fixed. Wrong answer.

**How it showed.** In an independent review, in the simulation. The stations stood still many times while no coordinator led, and were then copied. When the copies were [started before the coordinators](old-copies-started-before-the-coordinators.md), the lost seconds never became void.

**Cause.** A member kept only so many of the runs of seconds that it had sealed at once, and dropped any more. The copy brought a full list of its own, so the run that showed the loss was dropped.

**Fix.** No run is dropped for lack of room. Beyond 256 the two oldest are joined, though never across the coordinators' record. A joined run contradicts all that its parts did. A note that has passed the test is not tested again, since that voided minutes in which nothing was lost.

**Cost.** After that many outages, a heartbeat and a snapshot have up to 5 kB more for each group. A note from between two joined runs that comes only then, from a silent witness or with an old slot transfer, makes all their seconds void, although nothing was lost. That takes over 256 outages or elections within an hour, or with no coordinator leading in between.

**Test.** `TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterManyOutages` and `TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterHundredsOfOutages` in internal/lab/sim, and `TestTooManyJumpsHideNoLossAndDoNotContradictTheRecord` in internal/station.
