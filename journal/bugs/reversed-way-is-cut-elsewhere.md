# A reversed way may be cut at other junctions

Open. A loss.

**Found by** a test with inputs like those of public bug reports.

**How it showed.** Of 120 ids that changed when 100 ways of a real extract were reversed, 13 were of stretches with other vertices. Their history stays under the old ids.

**Cause.** A road is cut at the first junction after each 100 m, from the end at which its first way begins.

**Fix.** None yet. A cut that is the same from both ends would change ids that are stored. The reader of extracts would have to be given the present map, and keep its cuts.

**Tests.** `TestAReversedWayIsCutAtTheSameJunctions` in internal/streets/osm, which is marked.
