# A gateway that returned ended a jam at Alertmanager with the backlog of a replaced rule

Wrong answer, caused by [the shelf](a-full-queue-drops-alerts.md). It was never released.

**Found by** an independent test of that fix, with real processes and Alertmanager.

**How it showed.** Alertmanager was down for 40 jams. One gateway stopped, the other was restarted, and the rule was replaced. When the first returned, Alertmanager showed a live jam as resolved for 54 s.

**Cause.** A gateway that starts posts the pages of rules that are gone. Their resolutions have the labels of the later rule.

**Fix.** It discards them if the receiver goes by labels. What such a rule owes was already tried for only a minute, and never across a restart.

**Test.** `TestAGatewayThatReturnsPostsAlertmanagerNothingOfADeletedRule` in internal/gateway/httpapi.
