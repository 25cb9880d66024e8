# A deleted rule's alert was never resolved

Fixed. Lost data.

**Found by** an independent test of [the fix for long outages of a webhook](a-long-outage-of-a-webhook-loses-notifications.md).

**How it showed.** A firing rule was deleted, and both gateways were killed as soon as that was acknowledged. Or the webhook was down, a gateway that had missed the jam came back, and the other was restarted. No resolution came.

**Cause.** The gateways wrote the deleted rule's record only afterwards. And the first that owed nothing removed the saved states, whatever they held.

**Fix.** The leader writes that record in the commit that deletes or replaces the rule. Each gateway takes on all that is saved, and so removes nothing that is still owed. One that saved more just as another finished writes it again.

**Cost.** Each gateway makes one more write when a rule with a `plain` or `slack` webhook is deleted.

**Test.** `TestADeletedRuleIsResolvedThoughNoGatewayLivedToLearnOfThat`, `TestAGatewayThatStillOwesPutsADeletedRulesRecordBack` and `TestAGatewayThatMissedAJamResolvesItBeforeItRemovesTheDeletedRulesRecords` in internal/gateway/httpapi; `TestARuleLeavesItsRecordInTheCommitThatDeletesIt` in internal/coordinator.
