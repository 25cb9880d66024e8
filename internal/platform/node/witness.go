package node

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Every node is a witness of the coordinators' store. It tells the leader the newest revision that it has seen,
// which shows if the store has gone back. It keeps that on its disk, since the power may have failed everywhere.

const (
	// WitnessFile is in the node's folder.
	WitnessFile = "seen-revision"
	// The least time between two writes. It is longer at a station, where each sync competes with the syncs of readings.
	witnessGap, stationWitnessGap = 100 * time.Millisecond, 10 * time.Second
)

// A witness keeps on the node's disk the newest revision that the node has seen, so that it can show coordinators whose store was rolled back.
type witness struct {
	folder     disk.Folder // nil if nothing is kept
	seen, kept wire.Seen
	nextWrite  time.Duration
}

// KeepWitnessIn takes up what the node's earlier processes have seen, and keeps what this one sees.
// A file that is damaged, or is of another cluster, shows nothing.
func (a *Attached) KeepWitnessIn(folder disk.Folder) {
	a.witness.folder = folder
	var seen wire.Seen
	stored, _ := disk.ReadFile(folder, WitnessFile)
	fmt.Sscanf(string(stored), "%d %x", &seen.Revision, &seen.Author)
	if bytes.Equal(stored, witnessText(a.cluster, seen)) {
		a.witness.seen, a.witness.kept = seen, seen
	}
}

func witnessText(cluster string, seen wire.Seen) []byte {
	text := fmt.Appendf(nil, "%d %08x %q", seen.Revision, seen.Author, cluster)
	return fmt.Appendf(text, " %08x\n", crc32.ChecksumIEEE(text))
}

func (w *witness) see(u *view.Update) {
	if u.Revision > w.seen.Revision {
		w.seen = wire.Seen{Revision: u.Revision, Author: u.Author}
	}
}

// keepWitness writes the newest revision if that is due, and returns when to call it again. Nothing waits for the write, and a failed one is repeated.
func (a *Attached) keepWitness(now Now) (wake time.Duration) {
	w := &a.witness
	if w.folder == nil || !a.started || w.seen == w.kept {
		return never
	}
	if now.Mono >= w.nextWrite {
		w.nextWrite = never
		folder, seen, text := w.folder, w.seen, witnessText(a.cluster, w.seen)
		var err error
		a.env.Background(func() { err = disk.WriteFile(folder, WitnessFile, text) }, func(now Now) {
			if err == nil {
				w.kept = seen
			}
			w.nextWrite = now.Mono + witnessGap
			if err != nil || a.registration.Self.Role == view.Station {
				w.nextWrite = now.Mono + stationWitnessGap
			}
		})
	}
	return w.nextWrite
}
