# A new client could make no rule at a gateway that had yet to be upgraded

Fixed. It was never released.

**Found by** an independent test of the fixes to alerts.

**How it showed.** During a rolling upgrade, `gridline alert add` failed at a gateway of 0.10.0 with "backup_ms: unknown parameter". `apply` and the Go client make rules in the same way.

**Cause.** [The notice for a restored rule](a-move-left-alerts-firing.md) added a parameter, and the client sent it with every rule.

**Fix.** Only a restored rule has it.

**Cost.** This program's `restore` needs an upgraded gateway for its rules.

**Test.** `TestOnlyARestoredRuleNamesItsBackup`.
