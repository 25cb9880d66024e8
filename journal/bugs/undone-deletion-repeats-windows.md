# A running stream gives a query's windows again when the coordinators lose its deletion

Fixed. Misleading output.

**How it showed.** In an independent review, in a unit test. A query was deleted, and came back because the coordinators had lost that commit. A stream
that had stayed open began it again from where the subscriber had started. The Go and Python clients and the page drop these repeats; a plain reader of the stream gets them.

**Cause.** A subscriber forgets a query once it has read all of it, so one that returns looks like one that the gateway has only now heard of.

**Fix.** The gateway remembers how far each subscriber had read a deleted query, and a query that returns goes on from there. If the subscriber is still reading its last windows, the new cursor follows that one, as after a change.

**Cost.** Up to about 30 MB at a gateway. It keeps at least the latest 100,000 of those positions, one for each subscriber of each deleted query. Beyond that a stream repeats windows, and skips none.

**Test.** `TestAStreamRepeatsNoWindowWhenADeletionIsUndone` and `TestAStreamThatHasNotReachedADeletionRepeatsNoWindowWhenThatIsUndone` in internal/gateway.

**Since.** In [0.8.0](../three-or-five.md) the store no longer goes back, and nothing is taken back from other nodes. Those tests went with the code. `TestThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` in internal/lab/sim shows what too many bad disks do now.
