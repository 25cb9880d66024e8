# A webhook that is down for long misses whole episodes

**Open.** Lost data.

**Found by** a review of the manual, which promised delivery at least once on one page and admitted the loss on another.

**How it shows.** While a webhook fails, a rule for one query keeps 64 notifications. Beyond that, the oldest episodes that began and ended meanwhile are never posted.
Rules with selectors share room for 500,000. What a deleted rule owes is given up after a day. An alert that still fires, and the resolution of one that was delivered, are kept below those 500,000.

**Cause.** What waits is kept in the gateways' memory, and in one record at the coordinators that is written whole at each change. Both need a bound.

**Options.** No fix has been built. A higher bound only puts the loss off. A log on the gateways' disks, or in the store of history, would hold years of episodes, but needs its own way to agree on what was delivered.
Not evaluating while the queue is full loses the same alerts, since answers are kept for five minutes.

**Test.** `TestEveryEpisodeWaitsForAWebhookThatIsDown` in internal/gateway/alert, which is expected to fail.
