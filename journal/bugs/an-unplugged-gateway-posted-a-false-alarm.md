# A gateway that had been unplugged posted a false alarm on its return

Fixed. Wrong answer.

**Found by** an independent test of the fixes to alerts.

**How it showed.** One of two gateways reached nothing for 40 s, not even the webhook. Once back, it posted `GridlineNoData` for every rule and match, though the other had had every answer.

**Cause.** With no coordinator to ask, it cannot tell its own cut from an outage of all mergers, so it raises the alarm. That waited in its queue, and nothing looked at it again.

**Fix.** Such an alarm is in doubt until the receiver may have heard it. Before it is saved or posted, the gateway asks whether another has been in touch since before the cut (`in_touch_ms`). If so, the alarm is withdrawn and forgotten. It asks again once the connection to the webhook is open, since a try that began during the cut goes through when the network returns.

**Rejected.** Dropping every alarm of a cut, or going by who is in touch now: after an outage of the whole network, no gateway would report it.

**Cost.** During a cut and just after, each post opens a connection and can wait some seconds more for absent coordinators. A gateway that reaches the webhook and no coordinator still posts its alarm, and later resolves it.

**Test.** `TestAnUnpluggedGatewayPostsItsAlarmOnlyIfNoOtherStayedInTouch`.
