# A query that is deleted while its mergers are down loses its last bins

**Open.** Lost data.

**Found by** an independent test of [the fix for a deleted query's last bin](a-deleted-query-lost-its-last-bin.md). 0.8.0 has it too.

**How it shows.** Both mergers were killed, a query was deleted 12 s later, and they were started again. Its bins of that time stayed `incomplete`, while its twin's were made again. With the mergers only paused, it has them all.
By the code, a change of the layout between a deletion and the next check does the same.

**Cause.** A bin is made from its query's area. After the deletion, only the memory of the mergers that had the query holds that: the coordinators forget it, and its record in the store has only the box.

**Options.** No fix has been tried. The coordinators could keep a deleted query's row, with its end, until the mergers report its bins stored. That needs a new state of a query in the view, and room for it after a large `apply --prune`.
Until then, delete a query only once its history has the bins that you want. With the archive, a new query can be given that time.

**Test.** `TestAQueryThatIsDeletedWhileItsMergersAreDownKeepsItsLastBins` in internal/merger is expected to fail.
