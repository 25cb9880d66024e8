# A new cluster's first windows went unjudged, and the receiver was not told

Fixed before 0.10.0.

**Found by** seeds 45 and 51 of `TestAlertsHoldThroughAnyFaults`, after other changes had moved the simulation's random draws.

**How it showed.** Power cuts kept every owner of the alerts from writing a checkpoint for a cluster's first half minute. A window of that time breached a rule. No alert came, and no `GridlineMissed` named it.

**Cause.** With no checkpoint, an owner assumed an upgrade from 0.9.0, whose gateways had judged the earlier windows without leaving one.

**Fix.** It assumes that only in a cluster that an earlier release has run. One that 0.9.0 ran for less than a bin of history cannot be told from a new one, and may get one needless notice.
