# One token could take all networks, queries on them and rules with selectors

Fixed. Broken promise.

**Found by** an independent test of the guards of 0.10.0.

**How it showed.** A token with the default limits made 64 networks, 64 queries on them and 100 rules, and the root then got 429 for one of each.

**Cause.** Those three limits had no share for a token.

**Fix.** A token that may not administer has no more of each than it leaves free. What it has already stays, and can be changed.

**Cost.** Such a token can have at most 32 networks, 32 queries on them and 50 rules with selectors or on networks.

**Tests.** `TestATokenHasNoMoreNetworksOrQueriesOnThemThanItLeavesFree`, `TestATokenHasNoMoreRulesWithSelectorsThanItLeavesFree`.
