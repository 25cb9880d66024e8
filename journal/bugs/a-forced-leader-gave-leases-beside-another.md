# After `resume-coordinators`, one leader gave leases on a log that another had replaced

Fixed. Wrong answer.

**How it showed.** The guarantees named it as a limit, and an independent review pointed out that it breaks a promise. It was then made in the simulation. [Two coordinators lead](deposed-leader-confirms.md), one of them by an operator's order.
That one hears half of the stations, and then only two members of a group. The other is given `replace-group`, without `--earlier-stopped`. Both logs save, and answers are `ok` with 16 of 21 readings.

**Cause.** A leader's lease is safe because no other leader can end the log, which the witnesses ensure. An order to do without them took that away, and leases went on. Having once heard half of the grantors says nothing of what they are told later.

**Fix.** A leader is *forced* while two coordinators go on by an order, and the witnesses have not replied since. It gives no leases, so groups get theirs from the grantors, most of which must refuse before any leader replaces a log.
Afterwards it hears half of the grantors again, as a new leader does. A forced leader also confirms no change of grantors or of a coordinator's place. So once a coordinator has moved, it ends no log without the operator's word, since the other leader may take the members over at any time.

**Cost.** With one coordinator and most stations down, `resume-coordinators` no longer lets a group save that has fewer than half of its grantors. It saves once the dead ones are started, or drained and forgotten, as `gridline status` says.
If stations have joined, moved or been forgotten in that state, `replace-group` and a successor after a reboot may need `--earlier-stopped`.

**Test.** `TestNoAnswerLacksReadingsWhenALogIsReplacedBeyondTheReachOfAForcedLeader` and `TestAForcedLeaderReplacesNoLogWithoutTheOperatorsWordOnceACoordinatorHasMoved` in internal/lab/sim;
`TestATermIsForcedFromAnOrderUntilTheWitnessesReply` and `TestALeaderOfTwoIsForcedOnceItIsOrderedToDoWithoutTheWitnesses` in internal/coordinator/etcd.

**Since.** [0.8.0](../three-or-five.md) has no `resume-coordinators`, and its tests went with it. `TestAMemberAndTheReplacementOfAnotherDoNotLeadBeyondACut` in internal/coordinator/etcd shows that no second leader arises.
