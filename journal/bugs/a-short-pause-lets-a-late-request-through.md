# A change without a revision that lay at a gateway for under a second can undo a later one

**Open.** Lost data.

**Found by** an independent test of [the fix for longer pauses](a-late-request-without-a-revision.md).

**How it shows.** A gateway is paused for 0.6 s, with a `PUT` unread on a connection that stays open. Its sender makes the query at another gateway and deletes it. The query then comes back. After a pause of 2 s it does not.

**Cause.** A gateway notices only pauses of over a second, and otherwise takes a request to have just arrived.

**Options.** No fix has been tried. The proof for a request that a proxy holds does not apply, since the kernel knows when the bytes came. A gateway could go by that time. Noticing shorter pauses would refuse more requests that really are new, on a busy machine.

**Test.** `TestARequestWithoutARevisionThatMayHaveLainThroughAShortPauseIsMeantForTheTimeBefore` in internal/gateway/httpapi, which is expected to fail.
