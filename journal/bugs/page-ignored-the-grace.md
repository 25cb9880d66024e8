# With a long grace, the Live tab never showed a figure

Fixed. Misleading output.

**How it showed.** With the 30 s that the guide recommends for buses, every place said "Waiting", and the header said that data was held up.

**Cause.** The page's three limits on an answer's age assumed a grace of 500 ms.

**Fix.** It adds the rest of the city's grace to each.

**Cost.** None.

**Test.** `TestTheLiveTabKeepsUpWithALongGraceAndOverstatesNothing` in cmd/gridline.
