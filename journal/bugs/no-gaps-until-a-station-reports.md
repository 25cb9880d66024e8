# A centre that starts while every station is down gives its gaps late

**A limit,** which costs only time. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open** for their lateness alone: every window now gets its gap.

**How it showed.** An independent review found it in the cost of [another fix](a-gateway-took-the-centres-clock.md). Gateways had no time, and windows whose patience had ended got their notices only once a station had reported.

**Cause.** The leader gave gateways no time that the stations did not back. A first fix gave them the stored one, but only if that was within a minute of the centre's clocks, since they would take old windows for the present ones.

**Fix.** The stored ceilings show a time that the stations had reached, and the length of the leader's term has surely passed since. Gateways get that sum however old it is, and give gaps by it.
If it is over a minute from the centre's clocks, they are still not ready: questions, and subscriptions that say nothing of where to begin, get 503.

**What remains.** Until a station reports, gaps are late by the time in which no coordinator led.

**What no fix can do.** Take two starts after a power cut, with the same disks and the same readings of the centre's clocks. In one those are right, and an hour has passed. In the other they are an hour ahead. Until a station reports, the centre does the same in both.
Gaps for that hour are due in the first. In the second they would give up windows that have not begun, so no window would be answered for an hour after every fault had healed.

An independent review accepts this proof. It rests on no constant of ours, and on real processes every window of such an outage had its gap, in order.

**Tests.** `TestGatewaysGetATimeThatHasPassedHoweverLongTheOutageWas` and `TestGatewaysGetTheTimeForGapsWhileEveryStationIsDown` in internal/coordinator; `TestAGatewayGivesGapsByATimeThatIsLongPastButIsNotReady` in internal/gateway.
`TestGatewaysGetThePresentTimeAfterALongOutageWhileEveryStationIsDown` in internal/coordinator is expected to fail. [What became of the earlier tests](../ported-tests.md).

**How it ended.** `TestGatewaysGetATimeThatHasPassedHoweverLongTheOutageWas` holds what the proof leaves.
