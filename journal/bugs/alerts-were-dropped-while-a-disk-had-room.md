# Ended alerts were dropped while the gateway's disk had room

Fixed. Lost data.

**Found by** the developers, and shown by an independent record of clients' requests.

**How it showed.** With the webhook and the store down, a gateway of 256 MB dropped 21,191 of 30,000 alerts, and counted them.

**Cause.** [The store was the only place](a-full-queue-drops-alerts.md) for what did not fit in memory.

**Fix.** Where entries would have been dropped, they go in pages on the gateway's own disk. That gateway moves them to the store when it returns, whoever owns the alerts by then. A new owner waits two minutes for such a page, and then says that it is lost.
Nothing is shelved before cluster version 10, since an older owner would not wait.

**Rejected.** Pages at the coordinators, which every gateway and merger would hold in memory. Waiting for a lost gateway without end, which would hold up all later alerts of the rule.

**Cost.** The oldest entries are shelved, and not only whole episodes. So if that gateway is lost as well, a resolution can be lost, with a notice.

**Test.** internal/gateway/alert/ruler/shelf_test.go.
