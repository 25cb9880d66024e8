# The simulation asked a deleted query for additions that were due after its deletion

**Fixed.** It was the check's mistake.

**How it showed.** Seed 11 of `TestTheArchiveHoldsThroughAnyFaults` said that a deleted query lacked a bin. The city had a later grace. The bin was stored, and awaited an addition that would have been due in the bin after the query's last.

**Cause.** The check cut every history off at the present. A gateway cuts a deleted query's off at its deletion, since nothing is recorded for it afterwards. Few seeds have both later graces and a deleted query with a bin.

**Fix.** The check demands of a deleted query every row that was due before the end of its last bin. That is more than a gateway asks for, which allows 30 s for writing.

**An independent check** agreed, and found a planted loss of the last bin. A planted loss of additions was missed by twelve seeds of the archive's test, and found by one of ten when the test of history was given later graces.
That test cannot have them yet: three of those seeds fail without a plant, since its checks of a changed query seem to ignore that the query waits for a later grace. That cause is from reading.
