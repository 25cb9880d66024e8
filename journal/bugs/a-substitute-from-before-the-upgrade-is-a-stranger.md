# Frames are not copied from a substitute that left its group before the upgrade

Open. Late answers.

**How it showed.** In an independent review of [the rule that archives copy only from former members](stolen-station-among-stations.md), and then in a test.
If a cluster is stopped for the upgrade before any member has copied such a station's frames, windows that need them are `incomplete`. The frames stay on its disk, and its drain waits until they expire.

**Cause.** Rows that older versions wrote name a group's first members and its present ones, but no substitute that has come and gone.

**Fix.** None. Only the station's own word says that it was a member, and a stolen station can say the same, so believing it would trade this for wrong answers.
Two other sources were weighed, and neither was built. A row's `Watchers` mostly are former members, but any station can become one by asking for the row. Frames on which two strangers agree would not help a lone substitute, and two stolen stations could then forge the past of every group, which today no number of strangers can.
What is left to try is an operator's command that names a former member. The case ends one retention after the upgrade, and CHANGELOG.md says to let drains finish first.

**Cost.** None.

**Test.** `TestFramesAreCopiedFromASubstituteThatLeftBeforeRowsNamedFormerMembers` in internal/station/archive.
