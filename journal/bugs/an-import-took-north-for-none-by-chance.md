# By chance an import took every heading of north for none

Fixed.

**Found by** an independent check, which imported 30,000 rows with true headings into a network's history. In one run of two, 18 of 630 segments' bins differed from its own count by a reading.

**Cause.** An import distrusts a heading of 0 if standing rows have it 1.5 times as often as moving ones. With whole degrees about one row in 360 has it, so the counts are small:
here 8 of 3,202 standing rows, where 4.6 were expected. All 40 rows that headed north lost their heading, since their vehicles had no other rows to give it back.

Any one file decides that for all, so with many small files it was nearly certain.

**Fix.** The excess must also be over four standard deviations. A device that writes 0 at every stop is far beyond that after a few rows.

**Test.** `TestAFewZerosAtRestAreTakenForChance` in internal/importer.
