# `apply` refused a rule that got a selector while its query changed percentile

**Who found it.** An independent test of the fixes to the operator's tools. 0.8.0 did not have it.

**How it showed.** A query went from the median to the 85th percentile, and its rule went with it and got a selector. Both were refused, at every try.

**Cause.** A query first gains what the rules that move with it are on. Those were found by the query that they name, and a rule with a selector names none.

**Fix.** Such a rule counts for each moving query that its selector matches now, and that is to have what the rule is on. It costs one more change of each.

**Rejected.** Widening every match, which would give queries percentiles that their files do not ask for.

**Test.** `TestARuleGetsASelectorWhileItsQueryChangesPercentile` in cmd/gridline.
