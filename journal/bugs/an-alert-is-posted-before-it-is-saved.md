# An alert is posted before it is saved

Fixed.

**Found by** an independent check of webhooks against the saved readings, under random faults.

**How it showed.** A gateway that had been cut off fired a jam under a second id, and was killed a second later. That id was never resolved.

**Cause.** States were saved every 2 s, and posts did not wait for that. Other gateways come to the same id only if they had the same answers.

**Fix.** A gateway turns to the coordinators before it posts (internal/gateway/alert/courier.go). It saves the alert's state first, and writes over no record whose episodes it has yet to adopt. Alertmanager needs no record, since it ends an alert that nobody repeats.

**What is left.** Alerts must flow without a leader. So a gateway posts unsaved if the coordinators do not answer in 2 s, or if it could not write for 15 s. If it then dies before it reaches them, an id that it alone had is known to no node, which is [an open bug](an-unsaved-alert-dies-with-its-gateway.md).

**Cost.** One write before each alert, or up to 16 before a batch. A rule with tens of thousands of episodes at once can exceed its rate of writes, and its alerts then wait for up to 15 s.

**Rejected.** A queue at the coordinators from which alone posts are made. The gateways would still need their own for the time without a leader, and a way to merge the two.

**Test.** `TestAnAlertIsSavedBeforeItIsPosted`.
