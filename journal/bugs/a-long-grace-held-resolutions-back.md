# With a long first grace, each resolution reached Alertmanager 10 or 20 s late

Fixed.

**Found by** an independent test of [the fix for late resolutions](a-paused-gateway-replays-a-resolution.md), which caused it.

**How it showed.** With no fault, a grace of 3 s and a refresh of 1 s, a rule for one query was resolved 10 s late, and one with a selector 20 s late. A `plain` webhook beside them was on time.

**Cause.** A resolution waited until its gateway had evaluated every window that had ended 2 s before. With such a grace no gateway ever has, so each waited for as long as it may.

**Fix.** It waits for no window that has over half a second of its grace left. The default grace behaves as before.

**Test.** `TestAResolutionWaitsForNoWindowThatIsInItsGrace` in internal/gateway/alert.
