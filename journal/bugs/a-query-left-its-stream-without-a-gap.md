# A query that was deleted, replaced or relabelled left windows with neither an answer nor a gap

Fixed. Other. The rejected option [was needed after all](a-new-gateway-guesses-a-replaced-querys-gap.md).

**Found by** independent tests of exports and of streams. The documents gave the plain deletion as a limit.

**How it showed.** An export was down for 15 s, at the end of which its query was made again: 15 windows had no row. A stream by selector lost 9 windows of a query whose label was changed while they waited, or while the subscriber was away.

**Cause.** Only the cursor on a query's next generation gave a gap, and in these cases there is none.

**Fix.** A ring that is dropped notes its last window, and a cursor with no successor ends with a gap up to that. The gateway keeps these remains for subscribers that resume. If it has none, a stated position before the present query's first window shows what was missed.

**Cost.** Up to about 35 MB at a gateway, for 32,768 remains. A subscriber now often gets a gap just before a deletion ends its stream.

**Rejected.** Keeping former labels and deleted queries in the coordinators' rows would serve every gateway, but changes a stored format, and makes each deletion leave a row.

**Test.** ended_test.go in internal/gateway.
