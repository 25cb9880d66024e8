# A stolen station could set any cell's count and speed in `/v1/cells`

Fixed. Misleading output.

**How it showed.** In an independent review, and then in a test: a frame of the thief's own group, with a share of another's cell, was shown as that cell's traffic.

**Cause.** The cells' speeds are computed from cached frames, without [the check that answers make](stolen-station-replaces-frames.md).

**Fix.** A share counts only from the cell's home, or from a group to which the home's frame of that second gives those very slots.

**Cost.** While a home is silent, its transferred slots are left out of the cells' counts too.

**Test.** `TestCellSpeedsHaveOnlyTheSharesOfACellsHomeAndTheSlotsThatItHasTransferred` in internal/merger.
