# A `via` caused a detour, or no route

Fixed. Wrong answer.

**Found by** independent tests of road networks, and of inputs like those of public bug reports.

**How it showed.** A `via` on a frontage road, 15 m from an expressway, made a route of 1,387 m one of 5,800 m. A `via` on a dead-end street gave 404.

**Cause.** The search went on from only the first position that it reached at each end, and turned only where streets meet.

**Fix.** It goes on from all of an end's positions, each with its time. A street's end is a place to turn.

**Cost.** The search to a `via` goes on until it has reached all of that place's positions, so one that cannot be reached costs a search of the whole map.

**Tests.** `TestAViaOnTheRouteChangesNothingThoughAFasterRoadIsBesideIt`, `TestARouteTurnsAtTheEndOfADeadEndStreet`.
