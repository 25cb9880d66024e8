# A past route ended at another street

Fixed in 0.11.0. A wrong answer, caused by [judging the past by its own map](past-judged-by-todays-map.md). No release had it.

**Found by** an independent test of the changes to maps.

**How it showed.** A map gained Park Road, and one street on the way there got a new id. The steps before that gave 33 s for a trip of 166 s: they ended at Parker Road. A renamed street, or a new segment's id, had no past as an end.

**Cause.** Where an old map lacked today's route, the ends' texts were looked up on it again, and a name's words may be cut short.

**Fix.** Each name is replaced by the point that it stands for on today's route. If there is no route today, the names are still looked up.

**Test.** `TestAPastRouteHasTodaysEndsWhateverTheirNamesMeantThen` in internal/gateway/httpapi.

**Cost.** As with any point, the old map's nearest street may be up to 200 m from it.
