# A rule was judged by a query that had been changed

`TestApplyChangesInPlaceAndEndsNoHistoryUnasked` failed once in CI. `apply` changed a query's percentile and then its rule's, and the rule was refused because the query lacked that percentile.

A gateway caught up with the leader only if the rule's query was missing from its view. A change that was acknowledged, but had not yet arrived, went unseen.
So it could also accept a rule on a percentile that had just been removed.

**Fix.** A gateway catches up before it judges any rule, as it already did for those with a selector. Saving a rule needs the leader anyway.
Waiting at the end of a change would not do, because the rule may go to another gateway.

Test: `TestAGatewayThatIsBehindJudgesARuleByTheChangedQuery` in internal/gateway/httpapi, which failed both ways before.
