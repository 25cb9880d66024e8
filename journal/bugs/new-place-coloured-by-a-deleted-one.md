# "Against usual" coloured a new place by the history of a deleted one

Fixed. Wrong answer.

**How it showed.** A new road with no history was red, until the hour changed.

**Cause.** The page kept what is usual by the place's id.

**Fix.** It keeps answers from history by the place's first generation.

**Cost.** None.

**Test.** `TestTheLiveTabKeepsUpWithALongGraceAndOverstatesNothing` in cmd/gridline.
