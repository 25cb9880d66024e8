# Counts of refused and shed readings went to a former writer

Fixed. Wrong figures.

**How it showed.** An [independent check](../independent-check.md) found `refused` 8% too low for 7 s after a close. In the simulation every hand-over to another station lost some,
and a router that had only counts for a group lost all of them until it next asked for the writer. Counts of shed readings went the same way, so `observed` was 1 for seconds of which everything was shed.

**Cause.** A router knows one writer for each group. A batch that reaches the wrong station is passed on or sent back, and so the router learns of a change. Counts were dropped without a word:
by a station that no longer wrote the group, and by a writer whose epoch did not hold their second. The close was not at fault, but the hand-over that brought the lead home after it.

**Fix.** Counts take the way of batches, to the writer of their second. A station that does not write the group says so. A writer that stops passes on what it has not logged.
A router sends the total that it has shed of a second, so it needs no second list of what to repeat, and a repeat that reaches the same writer changes nothing.

Acknowledging counts as batches are would have counted some twice whenever a writer dies, unless the log named each router. So those on their way to a writer that dies are still lost.

**Test.** `TestAChangeOfWriterLosesOnlyTheRefusalsThatDieWithOne` and `TestAChangeOfWriterChangesNoShareThatWasShed` in internal/station.
