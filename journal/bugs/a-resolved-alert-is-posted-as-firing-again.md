# After a gateway was cut off, a webhook's last post is a false "firing"

Fixed. Wrong answer. It did not show in 0.8.0.

**Found by** an independent test of the fixes to alerts.

**How it showed.** A gateway that was cut off from all nodes raised `GridlineNoData`, and resolved it once back. The same id was then posted as firing, and no resolution followed. A receiver that drops repeats by id and status is safe; Slack cannot.

**Cause.** The first post left no receipt. Another gateway adopted the saved episode and sent both its start and its end, and the receipts dropped only the end.

**Fix.** The receipt of a resolution also stands for its alert. A gateway that posts an alert after a cut, with no word from the coordinators, posts the resolution too, whatever the receipts say by then.

**Cost.** That resolution can be a repeat.

**Test.** `TestAResolvedAlertIsNotPostedAsFiringAgain` and `TestAGatewayThatPostedAnAlertOnItsOwnWordAlsoPostsItsResolution` in internal/gateway/alert.
