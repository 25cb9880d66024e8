# The past was judged by today's map

Fixed. A wrong answer.

**Found by** an independent test of an office's work with roads.

**How it showed.** After a limit went from 50 to 30, a week in which nobody passed 50 was all above the limit, and its travel time index went from 1.19 to 0.71. One new side street left a route with 0 of its 672 quarter hours, and halved last week's bottleneck.

**Cause.** Travel times, bottlenecks and the thresholds of history each took the newest map, and used the old one only to find the bins' rows.

**Fix.** The headers of the bins say which map each time has, since an import or a backup may have any. Routes and bottlenecks divide their period by that. A route stays today's wherever the old map has the same segments, so that a comparison is of one road. History reads a segment again for the steps in which its limit was another. A step with two limits has the doubt `limit_changed`, and a reliability says `map_changed`.

A table's `limit_kmh` comes from the answer's threshold. In a row without readings, and with other thresholds, it is still today's.

**Tests.** `TestEachStepOfThePastIsJudgedByTheLimitOfItsTime` and `TestASplitLeavesThePastOfRoutesAndBottlenecksAsItWas` in internal/gateway/httpapi.

**Cost.** Routes and bottlenecks read the header of each file of the period once more. A segment has no rank or verdict for a period in which its limit changed. A step in which a route's segment was split has no data.
