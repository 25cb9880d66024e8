# A search of the audit log did not say that the store had failed

Wrong answer, caused by [keeping older entries in the store](a-full-audit-log-drops-or-refuses.md).

**Found by** an independent tester of that fix, by reading. It was then shown in the API's harness. The fix was checked on processes, with a damaged file and a store that was away.

**How it showed.** With a damaged file or a store that was away, `GET /v1/audit?subject=X` was a plain 200 without the older entries. It looked as if nobody had touched X.

**Cause.** Only a gap in the numbers showed the loss, and a search has gaps anyway.

**Fix.** The page says `incomplete`. The Go client ends with an error after the entries that it has, so the command exits with 1, and Python warns.
A 503 was rejected, since the newest entries must be readable during the store's outage. Files that were removed are not reported: that is how an operator ends their keeping.

**Cost.** With the store away and a log of over 64 MiB, a search by time fails even if it missed nothing.

**Test.** `TestEntriesThatTheLeaderHasDroppedAreReadFromTheStore`, `TestAnAuditLogThatLacksEntriesEndsWithAnError` and `test_an_audit_log_that_lacks_entries_comes_with_a_warning`.
