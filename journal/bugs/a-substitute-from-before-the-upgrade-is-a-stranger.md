# Frames are not copied from a substitute that left its group before the upgrade

A limit. Late answers.

**How it showed.** In an independent review of [the rule that archives copy only from former members](stolen-station-among-stations.md), and then in a test.
If a cluster is stopped for the upgrade before any member has copied such a station's frames, windows that need them are `incomplete`. The frames stay on its disk, and its drain waits until they expire.

**Cause.** Rows that 0.3.0 wrote name a group's first members and its present ones, but no substitute that has come and gone.

**Fix.** In a city with partial views, such a row still lists the substitute among its `Watchers`. Those of an unsigned row now become former members when it is next written.
Any station can become a watcher by asking, but under 0.3.0 any could have had its frames copied anyway. One that asks after the upgrade does not count.

In a smaller city rows have no watchers, and no fix exists. No other node keeps the fact. A frame does not name the members that made it, and nor does an archive. The store and the saved views have only the present row.
A log names a member that has left only until it is compacted, about a minute later. And a member that lacks old frames is new or has lost its disk, so its log begins with a snapshot of the present members.
So take one run in which a station was the substitute and has the last copies. In another, the substitute was a station that has since lost its disk, and the first is stolen during the upgrade and given the same folder.
Every node has the same disk in both, and gets the same messages. To take the frames in the first run is to give wrong answers in the second. Two strangers that agree would not help a lone substitute. Nothing is left to try.

Only the operator can know better, and can [copy the files to a member](../../docs/operations.md#upgrading). The case ends one retention after the upgrade.

**Cost.** A station that was stolen under 0.3.0 or 0.4.0, and asked for a row then, is believed as [a former member](stolen-former-member-is-believed.md) is. Without TLS no row is signed, so every watcher is.

**Test.** `TestTheWatchersOfARowFromBeforeRowsWereSignedCountAsFormerMembers` in internal/coordinator, and `TestSegmentsThatAreCopiedIntoAMembersFolderReachAllMembers` in internal/station/framestore.
`TestFramesAreCopiedFromASubstituteThatLeftBeforeRowsNamedFormerMembers` there was expected to fail.

**Since.** In [0.8.0](../three-or-five.md) rows are not signed, so nothing shows which ones 0.3.0 wrote. The fix and its test are gone, and the bug holds in large cities again.

**Now a limit.** Such frames expire one retention after an upgrade from 0.3.0. [What became of the earlier tests](../ported-tests.md).

**Fixed again, for large cities.** The stored bytes of an old row do show whether it was signed, so the upgrade again believes the watchers of one that was not (`TestTheWatchersOfARowFromBeforeRowsWereSignedMayHaveItsFrames` in internal/upgrade).

**A limit in small ones,** by the two runs above. To believe every station there was considered, and would break the promise that a stolen one cannot alter other groups.
`TestASubstituteThatNoRowNamesKeepsItsFramesUntilAnOperatorCopiesThem` in internal/station/framestore shows that the frames are kept, that the drain waits, and that the operator's copy works.
