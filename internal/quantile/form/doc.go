// Package form makes frames small enough for a narrow link between the stations and the mergers.
//
// A merger needs to know which queries a reading is in, not where it is. So it sends a station an Order for each home
// whose readings the station delivers, with the areas of the queries that need only some of them. The station then packs
// the home's part of each frame in one of two forms:
//
//   - Compact keeps every speed. It divides a cell's readings into faces, which are the sets that lie in the same
//     queries, and moves each face to one point that is cheap to name (faces.go). Unpacked, these are ordinary shares,
//     from which the listed queries get exactly the readings that they would have got from the true positions.
//   - Panes has one pane for each listed query, and one of all the readings. Its size follows the queries' bounds, and
//     not the number of readings.
//
// Correctness does not depend on the orders. Each Part lists the queries that it was made for, and each pane states its
// own rank error. A merger checks both for every query, and the plain frame stays on the station's disk for any query
// that the order did not foresee. So a stale order can cost a fetch, but never cause a wrong answer.
//
// Old frames are packed in the same way, by orders that come with the fetch.
//
// The package uses these words:
//
//   - A part is one home's shares in a packed frame. It is reduced if only some queries can use it.
//   - A row is the cell and slots of a share or transfer.
//   - A signature says in which clips of a cell a point lies. A face is the readings with one signature, and a reading's label is the
//     index of its face.
//   - A trend and an urn predict the next value for the range coder (package rangecode).
package form
