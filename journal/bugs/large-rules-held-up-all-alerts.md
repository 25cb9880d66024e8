# Large rules held up everybody's alerts

Fixed. A hang.

**Found by** an independent test of the guards.

**How it showed.** A token made 100 rules, and then a network, which gave them eight million matches. Another's small rule had not fired after 120 s. Just under the allowed two million, all alerts fell ever further behind. Health said 200.

**Cause.** The limits were checked only when a rule was made. A rule with a selector judged up to 256 tables in one turn, all on one core.

**Fix.**

- The ruler applies both limits to what rules match now. The newest rules of the owners that have most judge no segments and no further queries, and say so in `GridlineNoData`.
- A large table ends a rule's turn. Small rules go before the next, and the owners of large ones take turns.
- The segments that have no episode, which are nearly all, are judged on several cores.
- The status gives the lag. A gateway whose ruler has not finished a step for 30 s is not healthy, and loses its duties if another can take them.

**Rejected.** A limit on matches for each second, which would refuse rules that are allowed today. Calling a gateway unhealthy when large rules only lag: all gateways would leave their load balancer together.

**Cost.** Judging on several cores takes about a quarter more CPU. With shares of 1,024 segments it took twice as much, since each goroutine unpacked a whole piece of 4,096. A segment that has an episode is judged twice. A rule that does not fit still follows its queries, at about 100 bytes each.

**Test.** internal/gateway/alert/ruler/turns_test.go, `TestAGatewayWhoseRulerHasStoppedIsNotHealthyAndOffersItsDuties`.
