# Answers pause while the coordinators of `gridline machine` are changed

**Open.** Late answers. None is wrong or lost.

**How it showed.** An independent test of the operator's tools replaced a coordinator, and made three into five. Mergers and gateways on those machines stayed at 503 until the last had restarted, and answers were up to 7 s late.

**Cause.** Both procedures have a time with no leader. No node starts without one, and `gridline machine` cannot restart its coordinator alone.

**Why it is open.** It needs a way to give running nodes other coordinators. No fix was tried. Coordinators with a launcher of their own avoid it.

**Test.** `TestAGatewayThatRestartsWhileNoCoordinatorLeadsServesAgain` in internal/lab/sim is expected to fail. It shows the wait, without the launcher.
