// Package network answers the queries that have a row for each segment of a road network.
//
// Readings pass through these parts, beside those of the other queries and after them:
//
//   - Maps loads and indexes a version of a network in the background, once a query has been charged for it (versions.go).
//   - The intake (intake.go) has package source make a block of each shard's new seconds, and of the past ones that a query lacks.
//     Each second of each cell is either counted for a query, or in exactly one of its reads. So what is missing from a window is what its reads hold.
//   - Package tally matches a block once for all the queries, and gives each a lot: readings of one step, four bytes each.
//   - A series (series.go) keeps a query's lots. It rounds them into blocks, and sums a window shortly before it is due (rounding.go).
//   - A window is answered when it has no read left, or when its patience ends (answer.go). Only the segments near a missing cell are then incomplete.
//   - A bin of history is made from the same lots (bins.go). One that the store lacks is made again (history.go).
//   - Outbox sends the table's pieces to the gateways.
//
// Lots are immutable, and all work on them is in short background jobs (jobs.go). None starts while a second is being sealed.
//
// The package uses these words:
//
//   - A series is one query's readings as one version of the network matches them. A region is the segments of a version that the
//     territory answers.
//   - A read is some seconds and cells that some series have not counted yet. A gap is what a read's block turned out to lack, which
//     becomes a new read, and a hole is a read as it affects one window.
//   - A lot is either a run, which lists its readings exactly, or a rounded block (package keyed). A loose lot may be rounded again,
//     and a firm one only with the other steps of its bin.
//   - A piece is a fixed range of a table's segments, the unit in which tables are computed and sent.
//   - A ledger records which of a query's bins the store lacks, and a remake is a temporary query that makes them.
package network
