# An import thinned its rows before it filled in their headings

Fixed. A wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** Cars circled blocks of 300 m, so a quarter headed east. With `--thin 30s`, a query for the east counted 7.5%.

**Cause.** A heading was the bearing from the last row that was kept, 30 s before.

**Fix.** Headings are filled in first, as in the Kafka source and the GTFS bridge.

The same test saw that unreadable rows are not thinned, so one in a hundred gave an `observed` of 0.77. That stays: it is a true floor, and such a row may be the one that its interval would have kept.

**Test.** `TestAThinnedReadingHasTheHeadingOfItsLastMetres` in internal/importer.
