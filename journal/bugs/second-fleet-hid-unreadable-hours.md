# A second fleet's import turned unreadable hours into an empty road

Fixed. Wrong answer.

**How it showed.** An independent test of an office's work imported cars without speeds for three hours, and then added buses. The cars' hours went from `unobserved` to `no_traffic`.

**Cause.** A part whose rows were all unreadable has no fingerprints, so any import had all of them, and replaced it. If it stayed, it counted as one lacking reading.

**Fix.** Only files that share other readings with its import replace it. Others add to it, or are refused until `--covers` or `--add` says which. The part stores how many readings it lacks.

**Cost.** A packed part has a new form for that number. Older parts still count as one reading.

**Rejected.** Calling the whole bin unobserved, which one bad row would then do to a busy road.

**Test.** `TestUnreadableTimeStaysUnobservedUntilItsOwnFleetIsCorrected` in internal/importer.
