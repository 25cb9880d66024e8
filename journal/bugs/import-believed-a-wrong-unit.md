# An import stored speeds in a wrong unit as true

Fixed, where the positions can show it. Wrong answer.

**How it showed.** It was a known issue, which a review of the documents listed as a bug.

**Cause.** Nothing held the speeds against the positions.

**Fix.** Files are refused if, in three quarters of the drives of up to a minute, the speeds are 1.4 times too high, or too low. `--trust-speeds` takes them all the same.

**Cost.** Made-up files whose speeds do not fit their positions need that flag. Knots and mph are too close to tell apart, and vehicles that report seldom show nothing.

**Rejected.** Looking only at drives: of positions that jump about, a few pass for drives, and their file was refused. Converting to the unit that fits best, which would be a guess.

**Test.** `TestSpeedsThatContradictTheirPositionsAreTakenIfTheyAreTrusted` in internal/importer.
