package pair_test

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/pair"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// The history is everything that any node has said or could say, which it checks against the invariants as it comes.
type history struct {
	world    *world
	frames   map[frameID]*frame
	order    []frameID
	contents map[epoch.Hash][]uint64 // the readings for which each digest stands

	newest      map[city.StationID]reading.Second // in which each group has saved a reading
	delivered   map[epoch.ID]epoch.Link           // the newest seal that mergers have
	stamps      map[epoch.ID]epoch.Position       // that came with it
	archived    map[epoch.ID]reading.Second       // through which two archives have had every frame
	badDisks    int
	switches    int
	resumptions int
	lateness    time.Duration // the longest after its second's end that a seal has reached the mergers
}

type frameID struct {
	group  city.StationID
	second reading.Second
}

type frame struct {
	epoch  epoch.ID
	saved  []uint64
	sealed bool
	digest epoch.Hash
	link   epoch.Link
}

func newHistory(w *world) *history {
	return &history{
		world: w, frames: map[frameID]*frame{}, contents: map[epoch.Hash][]uint64{}, newest: map[city.StationID]reading.Second{},
		delivered: map[epoch.ID]epoch.Link{}, stamps: map[epoch.ID]epoch.Position{}, archived: map[epoch.ID]reading.Second{},
	}
}

func (h *history) digest(s reading.Second, entries [][]byte) epoch.Hash {
	b := binary.LittleEndian.AppendUint64(nil, uint64(s))
	var ids []uint64
	for _, e := range entries {
		b, ids = append(b, e[1:9]...), append(ids, readingID(e))
	}
	digest := sha256.Sum256(b)
	h.contents[digest] = ids
	return digest
}

func (h *history) frame(id epoch.ID, s reading.Second) *frame {
	key := frameID{id.Group, s}
	f := h.frames[key]
	if f == nil {
		f = &frame{epoch: id}
		h.frames[key], h.order = f, append(h.order, key)
		h.checkRows(key, h.world.coordinator.rows[id.Group])
	}
	if f.epoch != id {
		h.world.failf("two epochs use one second: %v and %v use %d", f.epoch, id, relative(s))
	}
	return f
}

func (h *history) save(id epoch.ID, s reading.Second, reading uint64) {
	f := h.frame(id, s)
	f.saved = append(f.saved, reading)
	h.newest[id.Group] = max(h.newest[id.Group], s)
	h.checkSaved(f, s)
}

func (h *history) seal(id epoch.ID, seal pair.Seal, deliver bool) {
	f := h.frame(id, seal.Second)
	if f.sealed && (f.digest != seal.Digest || f.link != seal.Link) {
		h.world.failf("two frames for one second: %d of epoch %v", relative(seal.Second), id)
	}
	f.sealed, f.digest, f.link = true, seal.Digest, seal.Link
	h.checkSaved(f, seal.Second)
	h.checkRows(frameID{id.Group, seal.Second}, h.world.coordinator.rows[id.Group])
	if deliver && seal.Second > h.delivered[id].Second {
		h.delivered[id] = seal.Link
		h.lateness = max(h.lateness, h.world.now-time.Duration((seal.Second+1).Millis()-epochMS)*ms)
	}
}

func (h *history) checkSaved(f *frame, s reading.Second) {
	for _, id := range f.saved {
		if f.sealed && !slices.Contains(h.contents[f.digest], id) {
			h.world.failf("a saved reading is missing from its frame: %d of epoch %v", relative(s), f.epoch)
		}
	}
}

func (h *history) commit(group city.StationID, rows []epoch.Epoch) {
	for _, id := range h.order {
		if id.group == group {
			h.checkRows(id, rows)
		}
	}
}

// checkRows holds the coordinators' store to what has been said of a second.
func (h *history) checkRows(id frameID, rows []epoch.Epoch) {
	f := h.frames[id]
	e := &rows[f.epoch.Number-1]
	at, coverage := epoch.Locate(rows, id.second)
	switch {
	case id.second < e.First || e.End != 0 && id.second >= e.End:
		h.world.failf("two epochs use one second: %v uses %d, outside its row", e.ID, relative(id.second))
	case coverage == epoch.Empty || e.Closed && id.second > e.Record.Second:
		h.world.failf("a second that was used is called empty: %d of epoch %v", relative(id.second), e.ID)
	case coverage == epoch.Recorded && rows[at].ID != e.ID:
		h.world.failf("two epochs use one second: %v and %v use %d", rows[at].ID, e.ID, relative(id.second))
	case f.sealed && e.Record.Second == id.second && e.Record != f.link:
		h.world.failf("two frames for one second: the record has another for %d of epoch %v", relative(id.second), e.ID)
	}
}

// checkCopies reads all disks. Each second that has a reading must be on two, less one for a bad disk.
func (h *history) checkCopies() {
	w := h.world
	var logs []*wal.Log
	for _, s := range w.sites {
		disk := memdisk.New(0)
		disk.Rollback(s.disk.Snapshot())
		l, _, err := wal.Open(disk, s.station, w.unique())
		if err != nil {
			w.failf("%v", err)
		}
		logs = append(logs, l)
	}
	for _, id := range h.order {
		f := h.frames[id]
		e := w.coordinator.rows[id.group][f.epoch.Number-1]
		if e.Closed && !f.sealed {
			w.failf("no member has the seal of %d of the closed epoch %v", relative(id.second), e.ID)
		}
		if !f.sealed || len(h.contents[f.digest]) == 0 {
			continue
		}
		copies := 0
		for i, l := range logs {
			seconds, err := l.Read(f.epoch, id.second, id.second)
			if w.sites[i].archive[id] || err == nil && h.digest(id.second, seconds[0]) == f.digest {
				copies++
			}
		}
		if copies < epoch.Copies-h.badDisks {
			w.failf("a frame is on too few disks: %d of epoch %v is on %d", relative(id.second), f.epoch, copies)
		}
	}
}
