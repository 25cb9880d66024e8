# The status called slow disks lost, and showed no late readings

Wrong report. No answer was wrong.

**How it showed.** On starved cores `gridline status` said that disks "have lost readings" when none had, and named "the machines of ,". With every reading late, it showed `REFUSED/S 0`.

**Cause.** Its sentences took a station that is heard for one that has replied, so when none was away they fell through to the last case, or named nobody. The metric `lost_logs` did the same. The column counted only readings that were shed.

**Fix.** Both go by the epoch's own `Lost`, which is set once every member has given evidence, and otherwise name the members that have yet to reply.
Routers count late, misdated and invalid readings. The status sums the last one to two minutes, since a rate would miss a polled feed, and proposes a grace as the connectors do.

**Test.** `TestTheStatusOfSlowStationsNamesThemAndCallsNoDiskLost` in internal/coordinator/epochs, which gives both false sentences without the fix, and the end of `TestAQueueThatStatesNoHeadingOrClassIsCountedAndPutsItsAnswersInDoubt` in cmd/gridline.
