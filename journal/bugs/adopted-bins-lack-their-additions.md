# Adopted bins lack their delayed readings

**Found by** independent tests of the store and of the operator's tools.

**It showed** after a restore into a cluster without later graces. A bin of 450 readings was `ok` with 150, and three times the median.

**The cause.** With one grace, a step is cut off at its own end. So the reader passed over the additions that had been copied.

**The fix.** A bin that has no later grace in this city needs every addition that its rows announce, as in the archive. If one is lacking it is `incomplete`. Nothing stored changes, so histories that were adopted earlier are right too.

**Test:** `TestAdoptedBinsNeedAllTheirAdditionsWhateverTheCitysGraces`.
