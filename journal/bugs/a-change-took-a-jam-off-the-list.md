# A change took a jam off the list

**Found by** an independent test of mergers and gateways.

**How it showed.** After a new label, a query at a standstill was missing from `/v1/latest`, the ranking and the metrics until its next window.

**Cause.** Each generation has a new ring of windows, which begins empty.

**Fix.** The ring keeps the newest window of the one before until it has its own. That answer states its own generation, and is ranked under the present name and limit.

**Cost.** A copy of the query and one answer, until the next window. A gateway that starts after the change still has nothing to show until then.

**Options.** Keeping the generation when only labels change would not cover a new limit or percentile.

**Test.** `TestAChangedQueryKeepsItsRankUntilItsNextWindow`.
