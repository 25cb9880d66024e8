# A removed history got its last bins back

Fixed.

**Found by** an independent test of [the fix that keeps a deleted query's last bins](a-deleted-query-lost-its-last-bin.md), which caused it.

**How it showed.** A query was deleted and `history rm` succeeded, while the mergers or the stations were paused. When they went on, the files had up to three bins of it again. The API did not show them, and the tombstone's expiry would have removed them an hour later.

**Cause.** `history rm` waits 6 s for a deleted query's last bins. They can now be taken or remade much later, and only the recorder's check looked for a tombstone.

**Fix.** A merger that has written bins of a deleted query looks for tombstones afterwards, as a compaction does, and purges those bins. To look before the write would leave a race.

**Cost.** One listing after each write that has such bins.

**Test.** `TestBinsThatComeLateDoNotBringARemovedHistoryBack` in internal/merger.
