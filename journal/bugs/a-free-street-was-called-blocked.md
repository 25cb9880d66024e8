# A free street beyond a turn was called blocked

Fixed. A wrong verdict.

**Found by** an independent test of an office's work on roads.

**How it showed.** Traffic moved at 16 km/h up to a junction, where the reporting vehicles turned off. 95 of 96 quarter hours of the route straight on were `blocked`.

**Cause.** An empty segment after any jam was taken for a closed one.

**Fix.** That now needs a jam of at most 1 m/s. After a quicker one the reason is `few_readings`, since a closure with a diversion would look the same.

**Test.** `TestABlockageAndItsEndGiveNoNumberWhileTheWindowsMeanLags` in internal/roads/travel.
