# A webhook that is down for long misses whole episodes

Fixed, as far as any node can. Lost data.

**Found by** a review of the manual, which promised delivery at least once on one page and admitted the loss on another.

**How it showed.** While a webhook failed, a rule for one query kept 64 notifications, and rules with selectors 500,000 in all. Beyond that, the oldest episodes were never posted.

**Cause.** What waits was kept only in the gateways' memory, and in one record at the coordinators that is written whole at each change. Both need a bound.

**The fix of 0.9.0.** What was dropped now goes on a shelf: compressed pages in the gateway's folder. Every gateway evaluates every rule, so each has a copy. A page is synced before the record that no longer has its episodes is saved.
Only episodes that have ended go there, so a page that is read much later leaves nothing firing. Pages are posted before what is newer, and after the earlier episodes of the same alert.
Alerts that fire and awaited resolutions are no longer dropped beyond 500,000 either. The number of matches bounds them.

| option | why not |
|---|---|
| A higher bound | It only puts the loss off. |
| Not evaluating while the queue is full | Answers are kept for five minutes. |
| Pages at the coordinators | A dead webhook could fill their store, and every gateway's view. |
| The newest on the shelf, as a plain queue | The coordinators would not know of the alerts that fire, and an old resolution could end one at Alertmanager. |

**Cost.** Receipts cover the newest 64 notifications, so after a long outage each gateway may repeat the backlog. A rule's new alerts wait behind its pages. A page of a rule for one query takes a block of the disk for 16 episodes.

**What that left.**

- Every gateway that has shelved an episode loses its folder before the webhook is back. That may be only one: a gateway that restarts goes on from the saved record, which lacks what another has shelved.
  The store of history would outlast that where it is shared, but needs a way to hand a lost gateway's pages to another.
- The disk is nearly full, and 32 MB of pages wait in memory, or the gateway restarts meanwhile. Further episodes are dropped, with an error in the log.
- What a deleted rule owes is still given up after a day, or sooner if its room is needed.

**Fix.** With [one owner](../one-owner-for-alerts.md), the pages are in the store of history, and the rule's record names them. No gateway's folder has any. A deleted rule keeps its pages, and is never given up for its room: the new rule is refused.

**What no node can do.** Alerts keep coming, and every room is finite. So if the webhook and the store are both away without end, something must be dropped. Not judging would lose the same alerts, since answers are kept for five minutes, and would not even count them.
The same happens with a webhook that works, if the store is away while nothing may be posted: no coordinator leads, or older pages lie in the store. A node could then post without a commit, or out of order, but each would break another promise.
Only whole episodes go, of which the receiver has heard nothing. Their count and span are committed in the same record, and one notice gives them.

That a deleted rule is tried for a day and no longer is a choice, which the manual states: its user has withdrawn it, and a webhook that is gone for good would otherwise hold its room for ever.

**Test.** In internal/gateway/httpapi, `TestALongOutboxOutlastsItsGatewayAndItsRule` replaces the tests of a lost disk and of a deleted rule, and `TestDeletedRulesThatCannotSendTheirResolutionsAreLimited` shows the refusal.
In internal/gateway/alert/ruler, `TestWithoutWebhookAndStoreOneNoticeCountsWhatIsDropped` shows that each episode is delivered or counted, and `TestADeletedRuleIsTriedForADay` the other limit.
