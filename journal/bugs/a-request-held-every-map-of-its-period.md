# A request held every map of its period

Fixed in 0.11.0, and caused by [judging the past by its own map](past-judged-by-todays-map.md). No release had it.

**Found by** an independent test of the changes to maps.

**How it showed.** One request for travel times made a gateway grow by a whole map for each edit in its period.

**Cause.** Travel times and past bottlenecks kept each map until the reply. They reserved its memory, but a request that is alone always fits.

**Fix.** A request holds the map that it is reading, and at most the one of its last route. A ranking describes its worst step at once, instead of keeping that step's map.

**Tests.** `TestARequestForThePastLetsGoOfEachMapAfterItsTime` in internal/gateway/httpapi, and `TestARankingHoldsNoEarlierMap` in internal/roads/travel.

**Cost.** A map that was put back is read again for each of its times.
