# A subscriber could get a replaced query's windows after those of its successor, and some windows twice

Fixed. Misleading output.

**How it showed.** In an independent review of [the rule for generations that go back](generation-goes-back.md), in unit tests. A subscriber that moved to a
gateway which was behind got the replaced query's windows, and then the same windows of the present one. A gap could cover windows that had been answered. And
when a change was undone, a running stream began the old generation again, from where the subscriber had started.

**Cause.** A client cannot tell a gateway that is behind from a generation that is lost, and the gateway streamed after trying for 250 ms to find out.

**Fix.** A gateway that lacks a generation which the subscriber has read holds that query back until it has caught up with the leader. Its other queries go on.
So a smaller generation means a loss, and the clients never go back for one, nor for the lost one. The event id of a stream of one query says its generation too.
A gateway that fails to catch up says that it is isolated, so that the clients move to another. When a change is undone, a running stream goes on after the
last window that it gave, or after the moment at which it began. [When a deletion is undone](undone-deletion-repeats-windows.md), it does not.

**Cost.** At a gateway that is behind and reaches no leader, that query is silent until it does, or until the client moves on, after about 4 s. No window is lost by that, unless it expires into a gap.

**Test.** `TestAGatewayThatIsBehindStreamsNoReplacedGeneration`, `TestASmallerGenerationIsStreamedOnceTheLeaderHasConfirmedIt`,
`TestTheIDOfAnEventOfOneQuerySaysWhichGenerationWasRead` and `TestAGatewayThatCannotCatchUpTellsItsSubscriberToTryAnother` in internal/gateway/httpapi;
`TestAStreamRepeatsNoWindowWhenAChangeIsUndone`, `TestAStreamThatBeganAfterAChangeSkipsNoWindowWhenThatIsUndone` and `TestAStreamSkipsNoWindowWhenAChangeToASlowerRefreshIsUndone` in internal/gateway; `TestWhichAnswersAreNewWhenAGenerationGoesBack` and `TestAGapLeavesOutTheWindowsThatWereRead`
in internal/model/resume; `test_no_window_is_repeated_by_a_gateway_that_still_has_a_lost_generation` in python/tests.

**Since.** In [0.8.0](../three-or-five.md) the store no longer goes back, and nothing is taken back from other nodes. Those tests went with the code. `TestThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` in internal/lab/sim shows what too many bad disks do now.
