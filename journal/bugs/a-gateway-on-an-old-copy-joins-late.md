# A gateway that started from an old copy answers newer queries only about 12 s after a leader is back

Fixed. Late answers.

**How it showed.** In the check of the promises, and then by an aimed fault, in 0.3.0 too. At that gateway, 90 answers of queries that were newer than the copy came up to 4.7 s late, while its `/healthz` said 200. One never came, since its query was deleted meanwhile. None was wrong.

**Cause.** A process that ran without coordinators leaves its name to a later holder until that has been silent for long enough. It gets the leader's view only once it has the name.

**Fix.** The wait stays, since it keeps an old copy from taking the name of a live process. But a gateway says in its heartbeats that it waits, and the leader answers each with the changes to the view.

**Cost.** A new field in a heartbeat. While it waits, such a gateway hears of a change up to a second later than the others.

**Test.** `TestAGatewayOnAnOldCopyLeavesItsSavedViewSoonAfterALeaderIsBack` in internal/platform/node, and `TestAGatewayThatWaitsForItsNameIsSentTheQueries` in internal/coordinator.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. `TestARoleStartsOnlyUnderALeaderAndThenGoesOnWithoutOne` in internal/platform/node has the start.
