# A subscriber could get a replaced query's windows after those of its successor, and some windows twice

Fixed. Misleading output.

**How it showed.** In an independent review of [the rule for generations that go back](generation-goes-back.md), in unit tests. A subscriber that moved to a
gateway which was behind got the replaced query's windows, and then the same windows of the present one. A gap could cover windows that had been answered. And
when a change was undone, a running stream began the old generation again, from where the subscriber had started.

**Cause.** A client cannot tell a gateway that is behind from a generation that is lost, and the gateway streamed after trying for 250 ms to find out.

**Fix.** A gateway that lacks a generation which the subscriber has read holds that query back until it has caught up with the leader. Its other queries go on.
So a smaller generation means a loss, and the clients never go back for one, nor for the lost one. A running stream goes on where it was when a change is undone.

**Cost.** At a gateway that is behind and reaches no leader, that query is silent until it does. No window is lost by that, unless it expires into a gap.

**Test.** `TestAGatewayThatIsBehindStreamsNoReplacedGeneration` and `TestASmallerGenerationIsStreamedOnceTheLeaderHasConfirmedIt` in internal/gateway/httpapi;
`TestAStreamRepeatsNoWindowWhenAChangeIsUndone` in internal/gateway; `TestWhichAnswersAreNewWhenAGenerationGoesBack` and `TestAGapLeavesOutTheWindowsThatWereRead`
in client; `test_no_window_is_repeated_by_a_gateway_that_still_has_a_lost_generation` in python/tests.
