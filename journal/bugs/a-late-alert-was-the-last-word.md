# After a gateway lost the coordinators, a webhook's last post was a false "firing"

Fixed. Wrong answer.

**Found by** an independent check of webhooks against the saved readings, under random faults.

**How it showed.** One gateway was cut off from the coordinators alone. The other posted a jam and its end. 15 s later the first posted the jam as firing, and no resolution followed. All six random runs with such cuts had it.

**Cause.** Without receipts the gateway posted on its own word. When it was back, it found the receipt of the resolution and dropped its own. [The rule against that](a-resolved-alert-is-posted-as-firing-again.md) held only after a cut from the mergers.

**Fix.** After it has posted an alert, a gateway brings its receipts up to date. If it cannot, or they show another's post, it posts the resolution too. With a selector it does not wait for its turn to do so: a first fix did, and two of five runs lost the resolution to a restart within those 15 s.

**Cost.** One more call to the leader after each alert or batch. The resolution can be a repeat. It is lost if [the gateway's folder is lost first](an-unsaved-alert-dies-with-its-gateway.md).

**Test.** `TestAnAlertThatIsPostedWithoutTheNewestReceiptsIsResolvedByTheSameGateway` and `TestAResolutionThatIsOwedDespiteItsReceiptDoesNotWaitForTheTurn` in internal/gateway/alert.
