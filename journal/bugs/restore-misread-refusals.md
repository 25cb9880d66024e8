# `restore` misread refusals

Fixed.

**How it showed.** An independent test of the operator's tools found that `restore --replace` deleted a query that differed only in its quantiles, and that one query of another token stopped the whole restore.

**Cause.** It had its own logic beside that of `apply`, and went by statuses alone: any 409 meant that the query counted other readings, and any 403 that nothing could be restored.

**Fix.** A restore makes a plan and applies it, as `apply` does. A mistake stops only the query or rule that it is in.

**Cost.** It lists the cluster's queries first, and checks each area itself.

**Rejected.** Telling the two kinds of 409 apart, which would have kept two ways of doing one thing.

**Test.** `TestARestoreMovesAQueryAndItsRuleBackAndKeepsTheHistory`, `TestARestoreGoesOnPastWhatIsRefused`.
