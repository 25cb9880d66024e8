# A few imported rows without a heading cost every verdict

**Found by** an independent test, with two weeks of a thin feed.

**How it showed.** One reading in 200 on a street had no heading that could be filled in. The street had become 10 km/h slower, and `compare` said "data is missing". It had no rank either, for the reason that "part of the time was not recorded", which was false.
The same readings would have had their verdict if the cluster had recorded them.

**Cause.** An import counts such rows in `without_heading`, of which a tenth is allowed, and also takes them off `observed`, of which a period may lack a thousandth.

**Fix.** History adds up what imports took off for the rows that they counted so, and the test of `observed` allows for that. No figure changes. In each bin the allowance is at most those rows' share, so unreadable rows remain a doubt.

| option | why not |
|---|---|
| Stop lowering `observed` | A program that follows 0.9.0's manual would take a street whose rows all lack a heading for empty. |
| Allow the period's share of such rows | `observed` is a mean over bins, in which one row at night weighs as much as hundreds at noon. |

**Left as it is.** The archive lowers `observed` by the share of the whole city's rows, and does not keep that apart from an outage. So its questions and backfills stay in doubt.

**Test.** `TestAFewImportedRowsWithoutAHeadingCostNoVerdictButUnreadableOnesDo`.
