# A jam beyond which nobody reported left the reliability indices

Fixed. A wrong answer, half of which [an earlier fix](a-free-street-was-called-blocked.md) had caused.

**Found by** an independent test of the fixes to travel times.

**How it showed.** A street crawled at 1.2 m/s in every other quarter hour, and nobody reported from the next one then. The mean and the 95th percentile were both 69 s, for at least 182 and 295, and neither was marked. 0.10.0 gave that mean too, but withheld the percentile.

**Cause.** Those quarter hours were no longer `blocked` but `few_readings`, and only blocked ones counted in the summary.

**Fix.** A quarter hour with few readings counts like a blocked one if any of its segments has a jam that one vehicle's stop cannot explain.

**Test.** `TestAJamBeyondWhichNobodyReportsStillCountsInTheIndices` in internal/roads/travel.
