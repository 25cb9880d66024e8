# A list or a ranking of a period has today's segments

Open. Data that is kept is left out.

**Found by** the mending of [the past's maps](past-judged-by-todays-map.md).

**How it shows.** After a street is split, the history of all segments has the new ones as `incomplete`, and lacks the old one. So does a ranking of that period, which counts the new ones as without data. The old segment's history is given when it is named.

**Cause.** A search for places, and a request that names no segment, choose from one present map. The command and the page list places before they ask for a period.

**Fix.** None yet. The search would have to take the period, and join the segments of its maps.

**Tests.** `TestAllSegmentsOfAPeriodAreThoseOfItsMap` in internal/gateway/httpapi, which is marked.
