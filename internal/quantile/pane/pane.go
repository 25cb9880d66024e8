// Package pane turns shares of readings into each query's pane.
//
// The grid is halved again and again, down to single cells. Each rectangle on the way is a tile.
// A query is compiled once into the largest tiles that fit in its area, and the cells on its border.
//
// For each second a Builder builds a pyramid of tiles, once for all queries: each tile's sorted speeds, merged from those
// of its two halves. A query then takes its tiles' lists as they are, clips the shares of its border cells, and hands
// all these sorted runs to a sketch.Builder, which reads no more of each than the query's bound requires. So a query's
// cost grows with the length of its border, not the number of its cells or readings.
// A query whose bound lets it skip hardly any readings takes a large tile's histogram in place of its list.
// A filter on heading or class that many queries have gets a pyramid of its own, of the readings that pass it.
// When many queries ask for a direction, each share is copied in order of heading, so that they clip fewer readings.
// Queries with the same area and filter are built once, whatever their bounds.
//
// Two other paths share the compiled queries. A [Counter] counts delayed readings exactly, from a [Pile] of the patches (groups of
// about 64 cells) that a query touches. A [Tally] sums blocks of past readings into bins, for the queries of a [Survey].
//
// Panes of disjoint shares add up to a sketch of them all, within the same bound. It does not
// matter, then, whether a second's shares come in one call or in many.
//
// The package uses these words:
//
//   - A leaf is a tile of one cell. Tiles are numbered depth first, so everything within a tile has consecutive numbers.
//   - An inner cell is wholly in a query's area, and a border cell partly.
//   - A course is a line that a query's direction follows, so that the headings that count differ from cell to cell. A bend is its
//     part in one cell.
//   - A sector is one of the equal ranges into which headings are divided.
//   - A layer is the pyramid while it is filled for one filter on attributes, which are a reading's heading, class and cohort.
//   - A reading is stopped if its speed is 0, and otherwise moving.
//   - A delayed reading is young if it arrived at most SettleAge seconds after its own second, and otherwise old.
//   - To file delayed readings is to make a pane of them for each step or bin that their own seconds lie in (filer.go).
//   - A task is given up when it exceeds a Builder's Limits. Its query then gets no pane from that call.
//   - Ordinals are the numbers 1, 2, 3 and so on. An area.Selection returns only the speeds of the readings that it takes, so code
//     that needs other fields passes ordinals in place of speeds, and gets back the readings' indexes plus one.
package pane
