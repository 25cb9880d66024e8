# A vendor's outage within the files was imported as an empty road

Fixed where the files show it. The rest is **a limit.**

**Found by** an independent test of an office's work.

**How it showed.** Files with steady traffic lacked 20 hours. Those were `empty`, and fully observed.

**Cause.** Only a pause of 23 hours is left missing.

**Fix.** The import is refused if a pause has over three whole hours in which the files' other days have rows. `--covers` settles it either way. Leaving such a pause missing was rejected: it is another guess, and would make a month with a holiday `incomplete`.

An independent test found two harms in the first refusal. It named only the first pause, so covering the rest made later outages and missing days empty. And a second fleet could not be added at all, while `--covers` erased the first. Now every pause is named, and `--add` leaves them as they are.

**What cannot be fixed.** One day's file of school buses that rest from nine to three is, byte for byte, the file of a fleet whose vendor lost those hours. So is a late start on a Sunday. The documents promise that such a pause is empty,
so neither a refusal nor missing time is right in both cases.

**Cost.** A strike of half a day, or the only short Sunday in the files, needs `--covers`.

**Test.** `TestAnOutageOfTwentyHoursInSteadyTrafficIsNoEmptyRoad`, `TestARefusalNamesEveryPauseThatCoversWouldMakeEmpty`, `TestAFleetWithAnOutageIsAddedWithoutTouchingThatTime` and `TestNightsAndShortSundaysAreNoOutages` in internal/importer.
