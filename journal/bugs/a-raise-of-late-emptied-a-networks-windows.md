# A raise of `late_s` emptied a network's windows

Fixed in 0.11.0. After `gridline late raise`, which the status itself advises, a road network's answers were `incomplete` for up to 20 s.

**Found by** the measurements of [network queries](../network-queries.md), and listed as a known issue.

**Cause.** A raise starts a merger's engines afresh, and a territory's networks went with its engine. Both mergers then read and matched whole windows again at once.

**Fix.** A raise is dated some seconds ahead, so what a merger has counted when it hears of it stays right. The new engine takes over the running networks. A merger that hears of it too late, or whose masks or layouts change in the same update, starts afresh as before.

**Not chosen.** To have the two mergers take turns: each would be without a partner for as long, and a single merger would gain nothing.

**Test.** `TestARaiseOfLateLeavesANetworksWindowsFullUnlessItIsHeardOfTooLate` in internal/merger.
