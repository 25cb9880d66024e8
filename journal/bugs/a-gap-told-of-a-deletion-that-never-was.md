# A gap told of a deletion that had not happened

Fixed. Other.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A subscriber gave a time from before a query was made in `after_ms_of`. It got a gap which said that the query had been deleted.

**Cause.** A position without a generation was taken as proof of an earlier query.

**Fix.** That gap says only what the gateway knows.

**Cost.** None.

**Rejected.** Giving no gap, as 0.8.0 did. A resumed export states no generations, and would have a hole where its query was replaced.

**Test.** `TestAPositionFromBeforeAQueryWasMadeProvesNoDeletion`.
