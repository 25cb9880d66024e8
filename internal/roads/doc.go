// Package roads matches a saved reading to one directed segment of a road network, or to none.
//
// A match depends only on the reading and on the network's version. It is computed in integers, so every machine gets the same.
// docs/reference/matching.md states the rule, and the names of its quantities are those used here. audit.Roads is a checker written from that text.
// journal/road-matching.md says why the rule is as it is, and how often it is right.
//
// The package's own words:
//   - A street is one line of the map. It has a forward segment, which runs along the line, and unless it is one-way a backward segment.
//   - A Map holds the streets, for showing, searching and routing. A Network is the index that is built from them for matching.
//   - A piece is a straight part of a street's line. (A piece of a table, in packages table and tally, is something else.)
//   - A unit is 1e-7 degrees. A unit of latitude is about 1.1 cm, and a step, the rule's measure of distance, is four such units.
//   - A reading is within reach of a piece if it is near enough for the piece to be considered at all.
//   - A misfit says how badly a reading's position and heading fit a segment. A score is the misfit plus a prior, which is a cost for the
//     kind of road and for speeding. The least score wins.
//   - The setback moves a slow reading backwards along its heading before it is scored, because queues stand before junctions.
//   - Squares and tiles divide the globe for the index. They are unrelated to the cells of a city's grid.
//   - The assembly is the AVX2 version of the rule, which must give the same matches as matchPortable.
package roads
