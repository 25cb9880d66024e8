# Answers pause while the coordinators of `gridline machine` are changed

Fixed. Late answers. None was wrong or lost.

**How it showed.** An independent test of the operator's tools replaced a coordinator, and made three into five. Mergers and gateways on those machines stayed at 503 until the last had restarted, and answers were up to 7 s late.

**Cause.** Both procedures have a time with no leader. No node starts without one, and `gridline machine` could not restart its coordinator alone.

**Fix.** `gridline machine` takes a new list from the file `new-coordinators` in its folder, and restarts only its coordinator. Its other nodes run on, and learn the addresses from the coordinators. Both procedures now use that.

**Rejected.** To let a gateway start without a leader: it would serve with tokens and queries that may have been revoked. SIGHUP, which is also what ends the launcher when its terminal closes.

**Cost.** The operator gives the list twice: in the file, and in the flag for the next start.

**Test.** `TestNewCoordinatorsRestartAMachinesCoordinatorAlone` and `TestAListThatWouldStrandAMachinesCoordinatorIsRefused` in internal/cluster.
