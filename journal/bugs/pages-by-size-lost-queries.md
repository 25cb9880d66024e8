# Pages in order of size lost and repeated queries

Fixed.

**How it showed.** An independent test with inputs like those of public bug reports paged through 20 queries with `order=size`, and got 6 of them.

**Cause.** The cursor is an id, whatever the order.

**Fix.** `after` is refused with that order, as it was for a ranking.

**Rejected.** A cursor by size. The query that it names may be gone by the next page.

**Test.** `TestAMistakeIsRefusedWithWhatWasProbablyMeant`.
