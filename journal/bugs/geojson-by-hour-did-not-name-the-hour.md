# GeoJSON by hour did not name the hour

**Found by** an independent test of unusual inputs.

**How it showed.** With `group_by`, only their order told the features apart.

**Cause.** Each has the times of the whole period, and nothing else was written.

**Fix.** They have `hour`, and by week also `weekday`.

**Test.** `TestHistoryIsFeaturesAlsoOfADeletedQuery`.
