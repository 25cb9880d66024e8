# Old copies that were taken after many outages were not found out

Fixed. Wrong answer.

**How it showed.** In an independent review, in the simulation. The stations stood still many times while no coordinator led, and were then copied. When the copies were [started before the coordinators](old-copies-started-before-the-coordinators.md), the lost seconds never became void.

**Cause.** A member kept only so many of the runs of seconds that it had sealed at once, and dropped any more. The copy brought a full list of its own, so the run that showed the loss was dropped.

**Fix.** No run is dropped for lack of room. A heartbeat has at most 256, so there the oldest are joined, though never across the coordinators' record. A joined run contradicts all that its parts did. Members keep theirs apart, since a witness's note from between two joined runs made an hour void in which nothing was lost.

**Cost.** After that many outages, a heartbeat has up to 5 kB more for each group. A snapshot has about 20 bytes for each outage or election of the last hour, or since a coordinator last led.

**Test.** `TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterManyOutages`, `TestSecondsAreVoidEvenIfTheCopiesWereTakenAfterHundredsOfOutages` and `TestMergersThatAreSilentThroughHundredsOfOutagesVoidNothing` in internal/lab/sim, and `TestTooManyJumpsHideNoLossAndDoNotContradictTheRecord` in internal/station.
