# A way that was only reversed lost its street's history

Fixed, but for [the cuts](reversed-way-is-cut-elsewhere.md). A loss.

**Found by** a test with inputs like those of public bug reports.

**How it showed.** A newer extract drew a two-way road from its other end, and all six segments got new ids.

**Cause.** A street's id is a hash of its line, in the direction of the first way.

**Fix.** A put gives a street with a made id the id of a street of the present map that has gone, if both have the same name and, either way round, the same line. Taking the direction from the geometry would have changed half of all stored ids, and the cuts of some.

**Tests.** `TestAReversedWayKeepsItsIDs` in internal/streets/osm.
