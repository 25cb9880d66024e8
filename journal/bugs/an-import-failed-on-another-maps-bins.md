# After a restore, an import into roads failed half-way, and its advice deleted the earlier import

Fixed. A loss, and a wrong answer.

**Found by** an independent test of the operator's tools.

**How it showed.** Readings were imported, the map was corrected, and the query was restored from a backup. A second fleet's import then failed with "the rows of an earlier import are lost or damaged", and left the area with 4,800 readings and the segments with 3,200. The advised `--covers` left 1,600 everywhere.

**Cause.** Every import was matched with the query's first map, and the gateway took rows of any other for lost. A restored query's first map is its newest.

**Fix.** A bin keeps its map. What is added to a bin is matched with the map of the parts that stay, which the importer fetches by its version, and the gateway makes each bin with the map that its rows name. A bin that 0.10.0 left with two maps is mended by repeating the failed import. The advice for rows that really are lost now says to import all fleets together.

Converting rows between maps by their segments' ids was rejected: a street that only one map has would lack a fleet, and look whole.

**Test.** `TestAnImportAddsToBinsThatWereMatchedWithAnotherMap` in internal/importer.
