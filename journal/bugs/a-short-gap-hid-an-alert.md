# A short gap, or a new refresh, hid an alert in silence

Fixed. Lost data.

**Found by** an independent record of clients' requests.

**How it showed.** A breach of 119 s with a hold of 60 s had 18 gaps in its middle, and the webhook heard nothing. Nor did it when a new `refresh_s` turned 55 waiting windows into a gap.

**Cause.** Only windows that were no longer kept were named. Other missing windows started the hold time again, and raised an alert only if they lasted for that time themselves.

**Fix.** Each run of gaps or incomplete windows that ends without an alert is named by `GridlineMissed`, and so is the gap of a change. Windows that were only little observed have been judged, so they are named only if they ended a hold time. A notice used to wait until nothing had been missed for 3 s, which might now be never, so it waits for a minute at most.

The simulation then found windows that a shared `GridlineNoData` did not cover: those of a place that had lost its data before the first that raised it. They are named too.

**Rejected.** Letting a hold time go on through missing windows: an alert would no longer say that the breach surely lasted. Naming only the runs that could have hidden an alert, which is quieter, but is one more rule to get wrong.

**Cost.** More notices: one for each rule after any brief fault that costs it a window, and at most one a minute.

**Test.** internal/gateway/alert/ruler/missed_test.go. The simulation requires a notice or an alert for each window that no gateway had.
