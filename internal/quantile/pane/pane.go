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
package pane
