# A rule and a change of its query both passed

Fixed.

**How it showed.** It was known from reading the code, and an independent test showed it in about a third of its tries. Also, putting a rule gave 503 during a slow failover.

**Cause.** Each gateway checked against its own view, and the leader checked nothing. Catching up first narrowed the gap, but waited only the 4 s that suit a read.

**Fix.** The leader holds a rule against its query, and a change against the query's rules, in the commit that writes them. Every change that catches up first waits as long as a write does.

**Cost.** The leader keeps an index of the rules.

**Rejected.** Making each write conditional on the other's revision, which would refuse harmless pairs too.

**Test.** `TestOnlyOneOfARuleAndAChangeThatTakesItsQuantileAwayPasses`, `TestARuleWaitsLongerForALeaderThanAReadDoes`.
