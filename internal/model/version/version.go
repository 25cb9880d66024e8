// Package version has the cluster version, which lets two releases run side by side.
//
// A program runs in a range of cluster versions, and writes only the messages, rows and files of the version that its view states.
// So the program before it can read them all, and can come back, until an operator finalizes the upgrade and the version rises.
// Nodes hear of that at different times, so a program reads every version in its range at all times.
// CONTRIBUTING.md says how to change a format, and journal/cluster-version.md has the alternatives.
package version

import (
	"cmp"
	"fmt"
)

// A Cluster is a cluster version. It is also the format of the nodes' folders. Zero stands for First.
type Cluster int

const (
	// First is the version of 0.10.0, and of a cluster that has never been given one.
	First Cluster = 9
	// Second is the version of 0.11.0.
	Second Cluster = 10
)

// Program is the range of this program.
var Program = Range{Oldest: First, Newest: Second}

// OrFirst returns First in place of zero.
func (v Cluster) OrFirst() Cluster { return cmp.Or(v, First) }

// A Range is the cluster versions in which a program can run. The zero Range has only First.
type Range struct {
	_              struct{} `cbor:",toarray"`
	Oldest, Newest Cluster
}

// Check says why a program cannot run in a cluster version, or returns nil.
func (r Range) Check(v Cluster) error {
	v = v.OrFirst()
	switch {
	case v > r.Newest.OrFirst():
		return fmt.Errorf("the cluster has version %d, and this program knows none after %d: run the newer program", v, r.Newest.OrFirst())
	case v < r.Oldest.OrFirst():
		return fmt.Errorf(`the cluster has version %d, and this program needs %d: upgrade to the release between first, and run "gridline upgrade finalize"`, v, r.Oldest)
	}
	return nil
}
