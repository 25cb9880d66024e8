# A refused replacement left the query deleted

Fixed.

**How it showed.** It was a documented limit of `apply`, which the list of known bugs took up. `restore --replace` and `add-streets --replace` had it too.

**Cause.** A replacement was a deletion and then a creation, and the second could be refused for room or never be sent.

**Fix.** The leader ends the old query only when it accepts the new one. The tombstone and the new query share a row of the log, so a commit that is cut short leaves one of them.

**Cost.** The cluster needs room for the new query while it has the old one, though the token's `query_cost` does not. A replacement, like a change, must keep what the query's rules are on.

**Rejected.** Asking first whether the creation would pass, which still loses the query if the command is killed. Registering the old query again, which does not bring its history back.

**Test.** `TestAQueryWhoseReplacementIsRefusedStaysWithItsRule`. `TestQueriesSurviveTheirUpgradeAndCleaningWhereverACommitIsCutShort` no longer allows a query to be absent between its deletion and its return.
