package oldlog

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/upgrade"
)

var seeds = flag.Uint64("seeds", long.Choose[uint64](60, 1000), "how many upgrades to simulate")

const first reading.Second = 1_798_761_600

var town = must(city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, CellM: 300, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.01}, {ID: 2, Lat: 0.01}}}))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func batchOf(vehicle uint64, second reading.Second) packed.Batch {
	_, block, record := packed.Pack(&town.Grid, &reading.Reading{Vehicle: vehicle, Time: second.Millis(), Position: grid.Point{X: 70, Y: 90}, Speed: reading.Speed(vehicle)}, second)
	return packed.NewBatch(nil, second, block).Append(record)
}

// A history is group 0's log as a leader had it. Each reading's speed is its vehicle.
type history struct {
	entries []entry
	sealed  reading.Second
}

// A sent reading is in the entry at an index.
type sent struct {
	packed.Batch
	index  int
	status reading.Status // if that entry counts
}

func (w *world) extend(h history, term uint64, n int) (history, []sent) {
	h.entries = slices.Clone(h.entries)
	var readings []sent
	for range n {
		data := le.AppendUint64([]byte{kindSeal}, uint64(h.sealed+1))
		if w.IntN(3) == 0 {
			h.sealed++
		} else {
			w.vehicles++
			s := sent{Batch: batchOf(w.vehicles, max(first, h.sealed+reading.Second(w.IntN(4)))), index: len(h.entries) + 1}
			if s.Second() <= h.sealed {
				s.status = reading.Late
			}
			data, _ = newEncoder(&town.Grid, 0).Append([]byte{kindBatches}, s.Batch)
			readings = append(readings, s)
		}
		h.entries = append(h.entries, entry{Term: term, Data: data})
	}
	return h, readings
}

// writeWAL gives every three entries a segment.
func writeWAL(folder disk.Folder, station city.StationID, entries []entry, commit int) {
	b := &base{Snapshot: &snapshot{}}
	b.Snapshot.Members.Voters = []city.StationID{0, 1, 2}
	r := record{Base: b, Commit: uint64(commit)}
	for at := 0; at <= len(entries); at += 3 {
		r.After, r.Entries = r.last(), entries[at:min(at+3, len(entries))]
		header := le.AppendUint64(le.AppendUint64(le.AppendUint32(le.AppendUint32([]byte(walMagic), 1), uint32(station)), uint64(at)), 1)
		salt, body := crc32.Checksum(header, castagnoli), must(cbor.Marshal([]record{r, {Runs: []byte{0x80}}}))
		prefix := le.AppendUint32(le.AppendUint32(le.AppendUint32(header, salt), uint32(len(body))), crc32.Update(salt, castagnoli, body))
		must(0, disk.WriteFile(folder, fmt.Sprint(at, walSuffix), append(prefix, body...)))
	}
}

// A world is one group's three stations and the coordinator.
type world struct {
	*rand.Rand
	t        *testing.T
	now      node.Now
	view     view.View
	settler  *upgrade.Settler
	stations []*station
	pending  []func() // messages and background work
	faulty   bool

	vehicles uint64
	readings []sent
	final    map[uint64]reading.Status // by vehicle
	frames   map[reading.Second][]byte // all that any station has made
	used     reading.Second            // the newest second that a committed entry has
}

type station struct {
	*world
	*Logs            // nil while it is down
	id               city.StationID
	disk             *memdisk.Disk
	rows             view.View
	stored, unsynced map[reading.Second]bool
}

func (s *station) later(do func()) {
	process := s.Logs
	s.pending = append(s.pending, func() {
		if s.Logs == process && process != nil {
			do()
		}
	})
}

func (s *station) Send(to string, m wire.Message) bool {
	id, _ := city.StationNamed(to)
	if peer, encoded := s.stations[id], wire.EncodeOnce(m); !s.faulty || s.IntN(5) > 0 {
		peer.later(func() { peer.Receive(s.id.Name(), must(wire.Decode(encoded))) })
	}
	return true
}

func (s *station) Background(work func(), then func(node.Now)) {
	s.later(func() { work(); then(s.now) })
}

func (s *station) Queued(string) int { return 0 }
func (s *station) Fail(err error)    { s.t.Fatal(err) }

func (s *station) Add(_ node.Now, b []byte) bool {
	f := must(frame.Decode(b))
	if other := s.frames[f.Second]; other != nil && !bytes.Equal(other, b) {
		s.t.Fatalf("second %d has two frames", f.Second-first)
	}
	s.frames[f.Second], s.unsynced[f.Second] = b, true
	for _, r := range s.readings {
		if r.Second() == f.Second {
			s.settle(r, map[bool]reading.Status{false: reading.Late}[slices.Contains(f.Shares[0].Speeds, r.At(0).Speed())])
		}
	}
	return true
}

func (s *station) Sync(done func(node.Now, error)) {
	s.later(func() {
		if s.faulty && s.IntN(20) > 0 { // The disk is slow.
			s.Sync(done)
			return
		}
		maps.Copy(s.stored, s.unsynced)
		done(s.now, nil)
	})
}

func (w *world) settle(r sent, status reading.Status) {
	if earlier, final := w.final[r.At(0).Vehicle]; final && earlier != status {
		w.t.Fatalf("the reading at index %d was %v, and is %v", r.index, earlier, status)
	}
	w.final[r.At(0).Vehicle] = status
}

func (s *station) start() {
	s.unsynced = map[reading.Second]bool{}
	logs, err := Open(Config{Station: s.id, Logs: s.disk, Frames: s.disk, Env: s, Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		_, err = folderid.Open(s.disk, 1)
	}
	if err != nil {
		s.disk.PowerLoss()
		return
	}
	s.Logs, s.rows = logs, s.world.view
	s.FollowView(&s.rows)
}

func (s *station) empty() {
	s.Logs, s.stored = nil, map[reading.Second]bool{}
	s.disk.Wipe()
}

// newWorld leaves the committed entries on the first two stations of order. The third lags, perhaps with a deposed leader's entries.
func newWorld(t *testing.T, seed uint64) (w *world, order []*station, committed []entry) {
	w = &world{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, final: map[uint64]reading.Status{}, frames: map[reading.Second][]byte{}}
	common, early := w.extend(history{sealed: first - 1}, 1, 1+w.IntN(20))
	deposed, stale := w.extend(common, 1, w.IntN(12))
	acknowledged, late := w.extend(common, 2, 1+w.IntN(8))
	newest, open := w.extend(acknowledged, 2, w.IntN(6))
	w.readings, w.used = slices.Concat(early, late, stale, open), acknowledged.sealed
	for _, r := range append(early, late...) {
		w.settle(r, r.status)
		w.used = max(w.used, r.Second())
	}
	for id := range city.StationID(3) {
		w.stations = append(w.stations, &station{world: w, id: id, disk: memdisk.New(seed), stored: map[reading.Second]bool{}})
	}
	n := len(acknowledged.entries)
	for i, id := range w.Perm(3) {
		entries := [][]entry{newest.entries, newest.entries[:n+w.IntN(len(newest.entries)+1-n)], deposed.entries}[i]
		order = append(order, w.stations[id])
		writeWAL(order[i].disk, order[i].id, entries, w.IntN(1+[]int{n, n, len(common.entries)}[i]))
	}
	row := view.Group{Members: []city.StationID{0, 1, 2}}
	must(0, upgrade.Group(&row, must(cbor.Marshal(map[string]any{"Members": row.Members, "First": first, "Committed": w.IntN(len(common.entries) + 1)}))))
	w.view = view.View{City: town, Groups: map[city.StationID]view.Group{0: row}}
	w.settler = upgrade.NewSettler(&w.view)
	return w, order, acknowledged.entries
}

// run takes random steps. The coordinator's clock says present, and the stations' say that the horizon has come to some second.
func (w *world) run(steps int, present, horizon reading.Second) {
	for range steps {
		w.now.Mono += 100 * time.Millisecond
		switch s, step := w.stations[w.IntN(3)], w.IntN(20); {
		case step < 6 && len(w.pending) > 0:
			i := w.IntN(len(w.pending))
			do := w.pending[i]
			w.pending = slices.Delete(w.pending, i, i+1)
			do()
		case step < 9:
			if row := w.view.Groups[0]; w.settler.Decide(w.now.Mono, present, 0, &row) {
				w.view.Groups = map[city.StationID]view.Group{0: row}
			}
		case step == 9 && w.faulty:
			s.disk.CutAfter(w.IntN(25))
		case s.Logs == nil:
			s.start()
		case step == 10 && w.faulty:
			s.Logs = nil
			s.disk.PowerLoss()
		case step == 11 && w.faulty && w.IntN(4) == 0:
			w.settler = upgrade.NewSettler(&w.view)
		case step < 14:
			s.rows = w.view
			s.FollowView(&s.rows)
		case step < 17:
			s.Advance(w.now, s, horizon, true)
		default:
			w.settler.Record(s.id, s.Report())
			for _, r := range w.readings {
				if statuses, _ := s.Lookup(0, r.Batch); statuses != nil {
					w.settle(r, statuses[0])
				}
			}
		}
	}
}

func (w *world) heal() {
	w.faulty = false
	for _, s := range w.stations {
		s.Logs = nil
		s.disk.PowerLoss()
	}
}

func forSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range *seeds {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) }) {
			return
		}
	}
}

func TestAnUpgradeKeepsEveryStatusThroughPowerCutsAndOneBadDisk(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		w, order, committed := newWorld(t, seed)
		bad, present, horizon := order[w.IntN(2)], w.used-4, first+reading.Second(w.IntN(2))*1000
		w.faulty = true
		switch seed % 4 {
		case 0: // All clocks are an hour behind.
			present -= 3600
		case 1:
			bad.empty()
			n := w.IntN(len(committed))
			writeWAL(bad.disk, bad.id, committed[:n], w.IntN(n+1))
		case 2:
			w.run(w.IntN(300), present, horizon)
			bad.empty()
		case 3:
			for i := 0; i < 2000 && w.view.Groups[0].Inherited.Logs[0].Chosen == nil; i++ {
				w.run(1, present, horizon)
			}
			bad.empty()
		}
		w.run(w.IntN(400), present, horizon)
		w.heal()
		w.run(1000, present, horizon)
		w.run(500, present, first+1000)

		end := w.view.Groups[0].Inherited.End
		if end <= w.used || w.view.Groups[0].Epochs[0].First != end || w.frames[end] != nil {
			t.Fatalf("the old log used second %d, and ends at %d", w.used-first, end-first)
		}
		for second := first; second < end; second++ {
			if !slices.ContainsFunc(w.stations, func(s *station) bool { return s.stored[second] }) {
				t.Fatalf("no disk has the frame of second %d: %s", second-first, w.settler.Describe(0))
			}
		}
		for _, s := range w.stations {
			if names := must(s.disk.List()); len(withSuffix(names, walSuffix))+len(withSuffix(names, copySuffix)) > 0 {
				t.Fatalf("%v are left after the horizon", names)
			}
		}
	})
}

func TestDisksThatAreEmptiedInTurnAfterAnUpgradeStillAnswerResends(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		w, order, _ := newWorld(t, seed)
		w.run(1000, w.used, first)
		for _, s := range order {
			s.empty()
			w.run(1000, w.used, first)
		}
		for _, r := range w.readings {
			if statuses, _ := order[0].Lookup(0, r.Batch); statuses == nil && r.Second() <= w.used {
				t.Fatalf("the reading at index %d is unknown", r.index)
			}
		}
	})
}

func TestTwoDisksThatAreKnownToBeBadLeaveTheLastSecondsInDoubt(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		w, order, committed := newWorld(t, seed)
		for _, bad := range order[:2] {
			bad.empty()
			if w.IntN(2) == 0 {
				writeWAL(bad.disk, bad.id, committed[:w.IntN(len(committed))], 0)
				must(0, disk.WriteFile(bad.disk, folderid.RestoredFile, nil))
			}
		}
		w.faulty = true
		w.run(300, w.used, first)
		w.heal()
		w.run(500, w.used, first)
		if inDoubt, lost := w.settler.Count(); inDoubt != 1 || lost != 1 || w.view.Groups[0].Inherited.End <= w.used {
			t.Fatalf("%d in doubt and %d lost, with the row %+v", inDoubt, lost, w.view.Groups[0].Inherited)
		}
	})
}
