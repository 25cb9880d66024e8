# A request held every map of its period

Fixed in 0.11.0, and caused by [judging the past by its own map](past-judged-by-todays-map.md). No release had it.

**Found by** an independent test of the changes to maps.

**How it showed.** A map of 160,000 segments had 47 edits of one limit. One reader's request for that period's travel times killed a gateway of 1 GB.

**Cause.** Travel times and past bottlenecks kept each map until the reply. So did history, for each other limit that a segment had. They reserved the memory, but a request that is alone always fits.

**Fix.** A request holds the map that it is reading, and at most the one of its last route. A ranking describes its worst step at once, instead of keeping that step's map. A place carries its past limit, and not the map that had it. A first fix left that out, and the gateway still died.

**Tests.** `TestARequestForThePastLetsGoOfEachMapAfterItsTime` in internal/gateway/httpapi, and `TestARankingHoldsNoEarlierMap` in internal/roads/travel.

**Cost.** A map that was put back is read again for each of its times. A step with a past limit has today's name and line, as the others have.
