# `resume-coordinators` loses the changes that only the absent coordinator has

Fixed. Lost data.

**How it showed.** In the simulation of the coordinators. Two acknowledged changes while the third was down. One of the two then died, and the other lost its disk. That one and the third waited, as they should, and went on without those changes when the operator ordered it. Old copies of all three disks lost them too, with no order.

**Cause.** The only copy that is sure to have them is out of reach. But a gateway's view usually had them too, and was replaced. And an order to do without one coordinator also let another pair do without a different one.

**Fix.** Every view lists the terms that led to it. A leader that meets a gateway with changes that the store lacks finds the last revision that the two share. It takes the gateway's standing queries and rules, and its deletions and revocations, in every row that the store has not changed since.
Queries keep their keys, so their streams go on. The newest view wins, and a request that repeats a row as it is counts as a change. So does a deletion that finds nothing. A new token is not taken back, since a later revocation may be lost too, and a revoked one works until the gateway is heard.
An order holds only for the coordinator that it was given about.

An independent review found that a first version took back only queries, only in the first term after an order, and brought back a deleted one from a gateway that lagged. A second review found that a query or rule came back although its deletion had got 404 while it was lost, and that a gateway sent heartbeats before it had read its saved view, which the leader's could then replace.

No fix exists for a change that no gateway has. If every gateway lags, the queries and rules end as they were at the newest one's revision, which is still later than the store's. Two members can either wait for its only copy or go on without it. They wait unless they are told otherwise, and the status says what the order may lose. Without the command, a copy that never returns would stop all changes for good, and its own would be lost just the same.

**Cost.** Heartbeats and the store's first row have a new field, and each term writes a record. The first repeat in a term of a query or a rule, or of its deletion, writes it again. A gateway reads its saved view before it joins. Putting back old copies of the coordinators' disks no longer undoes users' changes.

**Test.** `TestQueriesThatAnOrderHasLostAreTakenBackFromAGateway`, `TestLostDeletionsRevocationsAndRulesAreTakenBackFromAGateway`, `TestAGatewayThatLagsBringsBackNoDeletedQuery`, `TestAGatewayThatHasMissedManyTermsUndoesNothing`, `TestWhatIsDeletedWhileItIsLostIsNotTakenBack` and `TestALostDeletionDoesNotUndoALaterRepeatOfTheSameRequest` in internal/coordinator;
`TestQueriesOutlastAnOrderToResumeThatLosesThem` in internal/lab/sim; `TestAQueryThatOnlyALostCoordinatorHadIsTakenBackFromTheGateways` in cmd/gridline;
`TestAnOrderToDoWithoutOneMemberDoesNotGiveUpAnother` in internal/coordinator/etcd/quorum.
`TestAResumeThatIsForcedLosesNoWrite`, in the same package, was expected to fail.

**Since.** [0.8.0](../three-or-five.md) has no `resume-coordinators`, and its tests went with it. Two that may lack a write wait for the third: `TestThoseThatMissedWritesDoNotGoOnWithAWriterWhoseDiskIsBad` in internal/coordinator/etcd/quorum.
