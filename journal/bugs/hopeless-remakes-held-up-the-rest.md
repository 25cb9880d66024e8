# Bins that could not be made again kept all later queries from theirs

Fixed. Lost data, from an earlier fix; in no release.

**How it showed.** An independent test of the fixes to imports and memory lost a group while the mergers were away. Streets whose stations were well did not get their bins.

**Cause.** A remake went on to its next piece of queries only once it had written something. If the first piece needed the lost group, the span began again with that piece.

**Fix.** The next piece also follows one that made nothing, and takes as missing what the span's earlier pieces found missing.

**Cost.** A group that returns meanwhile is read only in the span's next turn.

**Rejected.** Only going on. Each piece then waited 10 s for the silent group, and the test still failed.

**Test.** `TestQueriesWhoseBinsCannotBeMadeAgainHoldUpNoOthers` in internal/merger.
