# The first episode of a long outage was posted among later ones

Caused by [the shelf](a-full-queue-drops-alerts.md). It was never released, and nothing was lost.

**Found by** an independent reading of that fix.

**How it showed.** Only in a test: after over 128 jams, the first came after many later ones. Two runs of real processes kept the order, since a retry came before the next shelving.

**Cause.** That episode stays in the queue, since the receiver may have it, and so in the saved record. A gateway assumes the record's episodes that are not among its last 128, which queued this one anew.

**Fix.** It assumes none whose resolution waits in its own queue.

**Test.** `TestTheFirstEpisodeOfALongOutageKeepsItsTurn` in internal/gateway/alert.
