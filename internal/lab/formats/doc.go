// Package formats has only tests. They keep a golden file of each format that crosses a disk or a
// wire, and check that this program reads it as it reads what it would write today.
//
// A golden file is never rewritten once a release has made it. A change that fails one needs a new
// version of the format, a reader for both or a clear refusal of the old, and a new golden file:
//
//	go test ./internal/lab/formats -add
//
// writes those that are missing. docs/reference/limits.md lists the formats and their versions.
// What only earlier releases wrote is in cmd/gridline/testdata/released, and beside its reader in upgrade/oldlog.
package formats
