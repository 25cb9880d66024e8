# After a restart, a rule that was over its limit judged nothing

Fixed. It was never released.

**Found by** an independent test of [the limits on matches](large-rules-held-up-all-alerts.md).

**How it showed.** A token with room for six matches had a rule on five queries, and three more came to match. The five kept their alerts until the gateway was restarted. After that their breaches raised nothing, and the rule had only its `GridlineNoData`.

**Cause.** Such a rule judged the queries that it had matches for, and the matches of quiet queries are not saved.

**Fix.** The rules that do not fit share the room that the others leave, and judge that many queries.

**Cost.** Which queries those are may change at a restart.

**Test.** `TestANewOwnerJudgesAsManyQueriesOfALargeRuleAsFit`.
