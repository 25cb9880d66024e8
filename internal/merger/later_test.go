package merger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// later is the fake stations' side of later graces. It and the audit work in milliseconds, by the words of the guarantee, and use no schedule.
type later struct {
	graces       []laterGrace // in order of length
	late         map[reading.Second][]lateReading
	shedLater    map[reading.Second][]frame.Frame // those that say that readings were shed
	pastLoans    map[reading.Second]map[grid.Cell]frame.Transfer
	laterArchive map[laterKey][]byte
	doubts       map[laterKey]bool // these frames cannot be made yet
	notYet       bool              // stations say that they are going to make them
	laterLag     time.Duration     // of the later frames, behind the first
	noneLate     bool              // every reading comes in the first grace

	laterFrames, quietFrames int
}

type laterGrace struct {
	ms   int64
	from reading.Second
}

type lateReading struct {
	reading.Reading
	dueMS int64
}

type laterKey struct {
	group         city.StationID
	second, delay reading.Second
}

func (w *harness) startLater(gracesMS []int) {
	w.later = later{
		late: map[reading.Second][]lateReading{}, pastLoans: map[reading.Second]map[grid.Cell]frame.Transfer{},
		laterArchive: map[laterKey][]byte{}, doubts: map[laterKey]bool{}, shedLater: map[reading.Second][]frame.Frame{},
	}
	for _, ms := range gracesMS {
		w.graces = append(w.graces, laterGrace{int64(ms), origin})
	}
}

// addGrace adds a grace to the running cluster, from a second that is a little ahead.
func (w *harness) addGrace(ms int) {
	cluster := w.view.Cluster
	cluster.AddedGraces = append(slices.Clip(cluster.AddedGraces), view.AddedGraces{GracesMS: []int{ms}, From: w.second() + 2})
	w.graces = append(w.graces, laterGrace{int64(ms), w.second() + 2})
	slices.SortFunc(w.graces, func(a, b laterGrace) int { return cmp.Compare(a.ms, b.ms) })
	w.change(&view.Update{Cluster: &cluster})
}

func (w *harness) delayOf(g laterGrace) reading.Second {
	return reading.Second(g.ms-int64(w.view.City.GraceMS)) / 1000
}

// has reports whether a group has a grace in a second. Groups take a new one up at different times, the last row of the city last.
func (g laterGrace) has(group city.StationID, s reading.Second) bool {
	return s >= g.from+reading.Second(group/3*3)
}

func (w *harness) delaysOf(group city.StationID, s reading.Second) (delays []reading.Second) {
	for _, g := range w.graces {
		if g.has(group, s) {
			delays = append(delays, w.delayOf(g))
		}
	}
	return delays
}

// cutoffMS is the cut-off that a query's window must have.
func (w *harness) cutoffMS(r *record, end reading.Second) int64 {
	return 1000*int64(end+r.Delay) + int64(w.view.City.GraceMS)
}

// mayGrow reports whether a grace of the second before end is still open at a cut-off.
func (w *harness) mayGrow(end reading.Second, cutoffMS int64) bool {
	return slices.ContainsFunc(w.graces, func(g laterGrace) bool { return end-1 >= g.from && 1000*int64(end)+g.ms > cutoffMS })
}

func (w *harness) ownerOf(r reading.Reading) city.StationID {
	cell, _, _ := w.view.City.Grid.Locate(r.Position)
	if t := w.transfers[cell]; t.Slots&reading.SlotOf(r.Vehicle) != 0 {
		return t.To
	}
	return w.view.City.Shard(cell)
}

// sealLater draws the readings of a second that are yet to come, and sends the later frames that are due with its seal.
func (w *harness) sealLater(s reading.Second) {
	if len(w.graces) == 0 {
		return
	}
	w.pastLoans[s] = maps.Clone(w.transfers)
	for _, g := range w.graces {
		share := oneOf(w, 0, 0, 0.05, 1)
		if (int64(s)/13+g.ms/1000)%3 == 0 { // so that there are long quiet runs
			share = 0
		}
		for _, r := range w.randomReadings() {
			if w.rand.Float64() < share && g.has(w.ownerOf(r), s) && !w.noneLate {
				w.late[s] = append(w.late[s], lateReading{r, 1000*int64(s+1) + g.ms})
			}
		}
	}
	var due [stationCount][][]byte
	for _, g := range w.graces {
		if delay := w.delayOf(g); s-delay >= g.from {
			for _, f := range w.laterFramesOf(s-delay, g) {
				w.laterArchive[laterKey{f.Group, f.Second, delay}] = f.Encode()
				if !w.inDoubt(f.Group, f.Second, delay) {
					due[f.Group] = append(due[f.Group], f.Encode())
				}
			}
		}
	}
	for group := range city.StationID(stationCount) {
		w.after(w.lag[group]+w.sealLag[group]+w.laterLag, func() { w.deliverLater(group, due[group]) })
	}
}

// laterFramesOf returns each group's frame of a second and a grace.
func (w *harness) laterFramesOf(s reading.Second, g laterGrace) []frame.Frame {
	var readings []reading.Reading
	for _, l := range w.late[s] {
		if l.dueMS == 1000*int64(s+1)+g.ms {
			readings = append(readings, l.Reading)
		}
	}
	loans := maps.Clone(w.pastLoans[s])
	maps.DeleteFunc(loans, func(cell grid.Cell, t frame.Transfer) bool { return t.To == w.view.City.Shard(cell) })
	frames := w.frames(s, readings, loans)
	for i := range frames {
		f := &frames[i]
		f.Delay, f.Later = w.delayOf(g), nil
		needed := func(share frame.Share) bool { return len(share.Speeds) > 0 || w.view.City.Shard(share.Cell) != f.Group }
		if (int(s-origin)+3*int(f.Group)+int(f.Delay))%97 == 5 {
			f.Shed = reading.ShareOf(1, 4)
			w.shedLater[s] = append(w.shedLater[s], *f)
		}
		if w.laterFrames++; f.Shed == 0 && len(f.Transfers) == 0 && !slices.ContainsFunc(f.Shares, needed) {
			*f = frame.Frame{Group: f.Group, Second: s, Graces: frame.Graces{Delay: f.Delay, Quiet: true}}
			w.quietFrames++
		}
	}
	return frames
}

func (w *harness) deliverLater(group city.StationID, frames [][]byte) {
	w.route(group, func(leader city.StationID, g wire.GroupSubscription, relay bool) wire.Message {
		m := &wire.LaterFrames{Group: group, Relay: relay}
		for _, plain := range frames {
			m.Frames = append(m.Frames, w.pack(leader, g, plain))
		}
		return m
	})
}

func (w *harness) inDoubt(group city.StationID, s, delay reading.Second) bool {
	return w.doubts[laterKey{group, s, delay}]
}

// archived returns the frames that a group keeps of a second and a grace.
func (w *harness) archived(group city.StationID, s, delay reading.Second) [][]byte {
	if encoded := w.laterArchive[laterKey{group, s, delay}]; encoded != nil && w.archives[group][s] != nil {
		return [][]byte{encoded}
	} else if delay > 0 {
		return nil
	}
	return w.archives[group][s]
}
