# `resume-coordinators` loses the changes that only the absent coordinator has

Partly fixed. Lost data.

**How it showed.** In the simulation of the coordinators. Two acknowledged changes while the third was down. One of the two then died, and the other lost its disk. That one and the third waited, as they should, and went on without those changes when the operator ordered it.

**Cause.** The only copy that is sure to have them is out of reach. But a gateway's view usually had them too, and was replaced. And an order to do without one coordinator also let another pair do without a different one.

**Fix.** The first leader after the order takes back from the gateways' views the standing queries that were made or changed since the last one that it knows, with their keys, so their streams go on. An order holds only for the coordinator that it was given about.

No fix exists for a change that no gateway has. Two members can either wait for its only copy or go on without it. They wait unless they are told otherwise, and the status says what the order may lose. Without the command, a copy that never returns would stop all changes for good, and its own would be lost just the same.

Deletions, rules and tokens are still lost even if a gateway has them, as is a query whose gateway is first heard by a later leader. A view does not say when those changed, so an old one could undo what was acknowledged since.

**Cost.** Heartbeats and their replies have a new field.

**Test.** `TestQueriesThatAnOrderHasLostAreTakenBackFromAGateway` in internal/coordinator; `TestQueriesOutlastAnOrderToResumeThatLosesThem` in internal/lab/sim; `TestAQueryThatOnlyALostCoordinatorHadIsTakenBackFromTheGateways` in cmd/gridline;
`TestAnOrderToDoWithoutOneMemberDoesNotGiveUpAnother` in internal/coordinator/etcd/quorum.
`TestAResumeThatIsForcedLosesNoWrite`, in the same package, is expected to fail.
