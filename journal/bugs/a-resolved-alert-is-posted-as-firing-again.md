# After a gateway was cut off, a webhook's last post is a false "firing"

**Open.** Wrong answer. It did not show in 0.8.0.

**Found by** an independent test of the fixes to alerts.

**How it showed.** A gateway that was cut off from all nodes raised `GridlineNoData`, and resolved it once back. The same id was then posted as firing, and no resolution followed. A receiver that drops repeats by id and status is safe; Slack cannot.

**Cause.** The first post leaves no receipt. Another gateway adopts the saved episode and sends both its start and its end, and the receipts drop only the end.

**Test.** `TestAResolvedAlertIsNotPostedAsFiringAgain` in internal/gateway/alert, which is expected to fail.
