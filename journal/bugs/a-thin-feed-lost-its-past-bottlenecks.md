# On a thin feed, past bottlenecks lost most of their hours in silence

Fixed. A wrong answer.

**Found by** an independent test of an office's work on roads.

**How it showed.** A queue stood for two hours on each of seven days, and 20 vehicles an hour reported from it. The ranking had 16 events of 5.4 hours in all, and `covered` 1.

**Cause.** A queue had to be sure within one step of five minutes, and ended at the first step that did not show it.

| option | |
|---|---|
| Add up the evidence of the slow steps | Only slow steps are read, so a signal's bad minutes would add up to a bottleneck. |
| Let an event outlast longer gaps | It would join two jams of a dense feed, and count the time between them. |
| **Judge thin segments by the quarter hour** | Chosen. History gives that step's exact mean, free minutes included. |

**Fix.** A segment of a sure queue that has too few vehicles for five minutes takes its quarter hour's traffic, and the bottleneck is marked `thin`. A costly queue that is unsure even then is counted in `unjudged`, which the command and the page state.

**Cost.** The store is screened once as before, and the suspect quarter hours are read beside the suspect steps. A thin bottleneck's times are in quarter hours.

**Test.** `TestAQueueWithFewVehiclesIsJudgedByQuarterHours` in internal/roads/travel.
