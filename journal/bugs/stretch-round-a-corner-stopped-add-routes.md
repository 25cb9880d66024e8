# One stretch that passed outside a corner of the city stopped `add-routes`

Fixed. Misleading output.

**How it showed.** "it lies wholly outside the city", and no later route was registered.

**Cause.** The command tested the box of the whole line, and the gateway the box of each segment.

**Fix.** The command tests each segment too.

**Cost.** None.

**Test.** `TestAStretchThatBendsRoundACornerOfTheCityIsOutside` in cmd/gridline.
