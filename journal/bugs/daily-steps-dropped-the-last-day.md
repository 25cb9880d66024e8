# `--step 1d` left out the last day if the clocks had gone forward in the period

Fixed. Misleading output.

**How it showed.** Seven days gave six rows, and no note.

**Cause.** The period was an hour short of seven steps, and its end was cut back to the last whole one.

**Fix.** If only a change of the clocks makes the last step fall short, that step is included.

**Cost.** None.

**Test.** `TestStepsOfADayIncludeTheLastWhenTheClocksChange` in cmd/gridline.
