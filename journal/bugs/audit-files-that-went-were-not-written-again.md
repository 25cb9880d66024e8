# Audit files that went were not written again

**Found by** the tester of [the copy in the store](a-full-audit-log-drops-or-refuses.md). It was never released.

**How it showed.** In a test of the gateway, the store lost some files of the audit log, as when it is emptied or put back from a backup. The coordinators still had every entry. After 64 MiB more they dropped those, and the log had gaps.

**Cause.** The leader keeps one number up to which entries are stored, and nobody looked at the store again. A first gateway with a wrong `--history-store` had the same effect, by the code.

**Fix.** Before a gateway copies new entries, it lists the files, and fills their gaps from what the leader has.

**Cost.** One listing for each MiB. What the leader drops before that listing, since it is beyond its newest 64 MiB, is gone like the older entries that only the store had. A damaged file is not replaced until it is removed.

**Test.** `TestEntriesThatTheStoreHasLostAreCopiedAgainBeforeTheLeaderDropsThem`.
