# Comparisons set one weekday against another, and one hour against another across a change of the clocks

Fixed. Wrong answer.

**How it showed.** With identical weeks, `history compare --by weekday-hour` called Wednesday "faster", by Friday's figures. After the clocks changed, the page's Before and after set 11:00 against 12:00.

**Cause.** Both paired the two periods' steps by their position.

**Fix.** The page pairs them by the day of the period and the time on the clocks. The command refuses periods whose steps are not alike.

**Cost.** Some comparisons are refused.

**Test.** `TestOnlyStepsThatAreAlikeAreCompared` and `TestThePageComparesTheSameHoursAcrossAChangeOfTheClocks` in cmd/gridline.
