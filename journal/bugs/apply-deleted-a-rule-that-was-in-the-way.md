# `apply` deleted a rule that was in the way

Fixed.

**How it showed.** An independent test of the operator's tools moved a query and its rule from p50 to p85, while another rule still needed p50. `apply` said "Applied 0 of 2", and the rule was gone.

**Cause.** Neither a query nor its rule can move first, so the rule was deleted, and nothing put it back.

**Fix.** The query first gains what the new rule is on, then the rule is replaced, and then the query loses the rest. If that is refused, the first two are undone. A command that is killed leaves at worst a spare percentile, which the next `apply` takes away.

**Cost.** One more generation of the query. A rule that is moved and put back starts afresh.

**Rejected.** Putting the deleted rule back, which fails if the command is killed.

**Test.** `TestARuleStaysIfItsQueryMayNotMoveWithIt`.
