# A missing share passed for a lack of readings

**Found by** an independent test of the fixes to the page. No release had this sentence.

**It showed** in History, for the share above the limit of a place whose limit is not among its thresholds. The page said that a week with 20,160 readings "has no readings, or too few to show".

**The cause.** That was said of any recorded time without a figure.

**The fix.** It is said only if no answer has a count. A missing share is explained by itself. It costs nothing.

**Test:** `TestHistoryWithoutAShareIsNotSaidToHaveNoReadings`.
