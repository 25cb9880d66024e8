# After a restart without coordinators, groups whose three stations were all up never served

Fixed. Hang.

**How it showed.** A station slept while its groups began successor logs, and woke just before everything was killed. All but the coordinators restarted, and a third of the city's readings were not saved until they did.

**Cause.** Its saved view lacked the new logs. A peer told it so, and it waited for a coordinator, while the other two members waited for it.

**Fix.** A station whose view is missing or out of date borrows one, if two stations send it the same.

**Cost.** It grants no leases on a borrowed view. Partial views are not lent, so in a city that has them it still waits for a coordinator.

**Test.** `TestAStationWhoseViewIsMissingOrOutOfDateBorrowsOne` in internal/lab/sim.
