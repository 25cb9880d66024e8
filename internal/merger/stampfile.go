package merger

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A merger keeps its stamps (closes.go) on its disk. They are needed when stations come back from a power cut with old copies of their
// disks, or with clocks that are behind, and that power cut may have hit the merger too. Nothing waits for a write, and a merger
// without the file only knows less.

const (
	// StampFile is in the merger's folder. It has stampRows, and a CRC-32 of the cluster's id and the rows. Numbers are little-endian.
	StampFile = "seen-stamps"
	// The least time between two writes, and the least time after a failed write.
	stampGap, failedStampGap = 100 * time.Millisecond, 10 * time.Second
)

// A stampRow is the highest stamp that the merger has seen of one epoch, as StampFile stores it.
type stampRow struct {
	Group, Epoch, Term uint32
	Index              uint64
	Second             int64
}

type stampFile struct {
	stale, busy bool
	nextWrite   time.Duration
}

func withChecksum(cluster string, rows []byte) []byte {
	sum := crc32.Update(crc32.ChecksumIEEE([]byte(cluster)), crc32.IEEETable, rows)
	return binary.LittleEndian.AppendUint32(slices.Clip(rows), sum)
}

// loadStamps takes up what earlier processes have seen. A file that is damaged, or is of another cluster, shows nothing.
func (m *Merger) loadStamps() {
	if m.config.Folder == nil {
		return
	}
	stored, _ := disk.ReadFile(m.config.Folder, StampFile)
	b := stored[:max(0, len(stored)-crc32.Size)]
	if !bytes.Equal(stored, withChecksum(m.view.Cluster.ID, b)) {
		return
	}
	rows := make([]stampRow, len(b)/binary.Size(stampRow{}))
	_, _ = binary.Decode(b, binary.LittleEndian, rows) // They fit.
	for _, r := range rows {
		group, stamp := city.StationID(r.Group), epoch.Stamp{Number: r.Epoch, Term: r.Term, Index: r.Index}
		m.seals.stamps[group] = append(m.seals.stamps[group], wire.SeenSeal{Group: group, Stamp: stamp, Second: reading.Second(r.Second)})
	}
}

// keepStamps writes the file if that is due.
func (m *Merger) keepStamps(now node.Now) {
	f := &m.seals.file
	if m.config.Folder == nil || !f.stale || f.busy || now.Mono < f.nextWrite {
		return
	}
	var rows []stampRow
	for _, group := range slices.Sorted(maps.Keys(m.seals.stamps)) {
		for _, s := range m.seals.stamps[group] {
			rows = append(rows, stampRow{uint32(group), s.Stamp.Number, s.Stamp.Term, s.Stamp.Index, int64(s.Second)})
		}
	}
	f.stale, f.busy = false, true
	folder, cluster := m.config.Folder, m.view.Cluster.ID
	var err error
	m.env.Background(func() {
		b, _ := binary.Append(nil, binary.LittleEndian, rows) // Their size is fixed.
		err = disk.WriteFile(folder, StampFile, withChecksum(cluster, b))
	}, func(now node.Now) {
		f.busy, f.nextWrite = false, now.Mono+stampGap
		if err != nil {
			m.config.Log.Warn("cannot keep how far the groups' logs have got", "error", err)
			f.stale, f.nextWrite = true, now.Mono+failedStampGap
		}
	})
}
