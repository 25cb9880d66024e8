# A centre that starts while every station is down gives no gaps until one reports

Fixed unless no coordinator has led for over a minute. Late answers.

**How it showed.** An independent review found it in the cost of [another fix](a-gateway-took-the-centres-clock.md). Such gateways are not ready, and windows whose patience has ended get their notices only once a station has reported. None is skipped.

**Cause.** The leader gives gateways no time that the stations do not back.

**Fix.** The stored ceilings show a time that the stations had reached, and the length of the leader's term has surely passed since. Gateways now get that sum, if it is within a minute of the centre's clocks.
A time that is further behind would have them take old windows for the present ones.

**What no fix can do.** Take two starts after a power cut, with the same disks and the same readings of the centre's clocks. In one those are right, and an hour has passed. In the other they are an hour ahead. Until a station reports, the centre does the same in both. Gaps for that hour are due in the first. In the second they would give up windows that have not begun, which could then never be answered in order. So one of the two must suffer, and waiting loses nothing.

**Cost.** Until a station reports, such a gateway's time and its gaps are late by the time without a leader.

**Test.** `TestGatewaysGetTheTimeForGapsWhileEveryStationIsDown` in internal/coordinator and `TestALeaderThatHasHeardNoStationDatesNoQueryAndGivesGatewaysNoTime` beside it.

No window is skipped. [What became of the earlier tests](../ported-tests.md).
