package ladder

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A pass makes a group's missing later frames from its arrivals. 0.9.0 logged every copy of a delayed reading, and only the first copy
// counts. So a pass reads the arrivals from the newest second to the oldest. It keeps the readings that were logged in the graces of
// missing frames, and moves a reading to an earlier grace when it meets a copy there. When the pass has reached a second, it has seen every
// copy of that second's readings, and can make that second's later frames.

// A Second is what a station has of one of a group's old seconds.
type Second struct {
	Transfers   []frame.Transfer
	HasArrivals bool
	Batches     []packed.Batch // punctual and delayed, in the order of the log
	Shed        []byte         // the rows of its entries for shed readings
}

// maxKept bounds the readings that a pass keeps, at about 80 bytes each. It leaves older seconds to a further pass.
var maxKept = 1 << 20

// A pass is one such walk, from next down to oldest. It has its own state, so it can run in the background.
type pass struct {
	Group
	city *city.City
	id   city.StationID

	seconds      map[reading.Second]*wantedSecond
	next, oldest reading.Second
	lacking      reading.Second // the oldest second passed whose arrivals may be incomplete; no frame that needs it is made
	kept, made   int
}

// A wantedSecond is a second whose later frames are missing.
type wantedSecond struct {
	delays []reading.Second
	copies map[identity]firstCopy
	lots   map[lot]reading.Second // the shed lots, each with the delay of the grace in which it was shed
	logged int                    // readings, with repeats
}

// An identity is what all copies of a reading have in common within its own second.
type identity struct {
	vehicle, placeAndTime uint64
	block                 packed.Block
}

// A firstCopy is the earliest copy of a reading that the pass has met so far.
type firstCopy struct {
	record packed.Record
	delay  reading.Second // of its grace
}

// A lot is some readings that were shed, with the fingerprints of up to four.
type lot struct {
	named    [4]uint32
	readings uint32
}

func newPass(c *city.City, id city.StationID, g Group, missing []later) *pass {
	p := &pass{Group: g, city: c, id: id, seconds: map[reading.Second]*wantedSecond{}, oldest: ownership.Forever, lacking: ownership.Forever}
	if !g.closed {
		p.lacking = g.last + 1
	}
	for _, l := range missing {
		if p.seconds[l.own] == nil {
			p.seconds[l.own] = &wantedSecond{copies: map[identity]firstCopy{}, lots: map[lot]reading.Second{}}
		}
		p.seconds[l.own].delays = append(p.seconds[l.own].delays, l.delay)
		p.oldest, p.next = min(p.oldest, l.own), max(p.next, min(l.own+l.delay, g.last))
	}
	return p
}

// takeDownTo goes through the seconds from p.next down to from, and returns the later frames that they complete.
func (p *pass) takeDownTo(from reading.Second, read map[reading.Second]Second) (frames [][]byte) {
	for ; p.next >= from; p.next-- {
		second, hasFrame := read[p.next]
		if p.lacks(second, hasFrame) {
			p.lacking = p.next
		}
		for _, b := range slices.Backward(second.Batches) {
			p.takeBatch(b)
		}
		p.takeLots(second.Shed)
		if wanted := p.seconds[p.next]; wanted != nil {
			for _, delay := range wanted.delays {
				if p.next+delay < p.lacking {
					frames = append(frames, p.frame(wanted, delay, second.Transfers))
				}
			}
			p.drop(p.next)
		}
		for ; p.kept > maxKept && len(p.seconds) > 1; p.oldest++ {
			p.drop(p.oldest)
		}
	}
	p.made += len(frames)
	return frames
}

// lacks reports whether the group may have logged something in the second p.next that the station could not read. A later frame whose grace
// spans that second would then miss readings.
func (p *pass) lacks(second Second, hasFrame bool) bool {
	i, coverage := epoch.Locate(p.row.Epochs, p.next)
	if coverage == epoch.Empty || p.next < p.row.First || p.row.Inherits(p.next) {
		return false
	}
	return coverage != epoch.Recorded || !hasFrame || !second.HasArrivals && len(p.row.Epochs[i].LaterDelays()) > 0
}

func (p *pass) drop(own reading.Second) {
	if wanted := p.seconds[own]; wanted != nil {
		p.kept -= len(wanted.copies)
		delete(p.seconds, own)
	}
}

// takeBatch takes a batch that was logged in the second p.next, from its last reading to its first.
func (p *pass) takeBatch(b packed.Batch) {
	for i := b.Len() - 1; i >= 0; i-- {
		own := b.SecondOf(i)
		wanted := p.seconds[own]
		if wanted == nil {
			continue
		}
		r, delay := b.At(i), p.graceOf(own, p.next)
		key := identity{r.Vehicle, r.Fields >> packed.SpeedBits, b.Block()}
		_, isKept := wanted.copies[key]
		if !isKept && slices.Contains(wanted.delays, delay) {
			isKept = true
			p.kept++
		}
		if isKept {
			wanted.copies[key] = firstCopy{r, delay}
		}
		wanted.logged++
	}
}

// takeLots reads rows of four fingerprints, two bytes that are not used, the lot's age in two, and its readings in four.
func (p *pass) takeLots(rows []byte) {
	const size = 24
	le := binary.LittleEndian
	for ; len(rows) >= size; rows = rows[size:] {
		own := p.next - reading.Second(le.Uint16(rows[18:]))
		if wanted := p.seconds[own]; wanted != nil {
			named := [4]uint32{le.Uint32(rows), le.Uint32(rows[4:]), le.Uint32(rows[8:]), le.Uint32(rows[12:])}
			wanted.lots[lot{named, le.Uint32(rows[20:])}] = p.graceOf(own, p.next)
		}
	}
}

// frame returns the later frame of the second p.next for the grace with some delay.
func (p *pass) frame(wanted *wantedSecond, delay reading.Second, transfers []frame.Transfer) []byte {
	cells := byCell{}
	for key, c := range wanted.copies {
		if r := c.record; c.delay == delay && r.Valid() {
			cell := r.Cell(&p.city.Grid, key.block)
			cells[cell] = append(cells[cell], row{speed: r.Speed(), x: uint16(r.Fields >> packed.XShift), y: uint16(r.Fields >> packed.YShift), attributes: r.Attributes})
		}
	}
	f := frame.Frame{Group: p.id, Second: p.next, Shares: cells.shares(), Transfers: transfers, Graces: frame.Graces{Delay: delay}}
	f.Shed = wanted.shedIn(delay)
	return f.Encode()
}

// shedIn returns the fraction of the second's readings that was shed in a grace. A lot does not count if all the readings that it names
// were saved by the end of that grace, since its sender then offered it again.
func (w *wantedSecond) shedIn(delay reading.Second) reading.Share {
	if !slices.Contains(slices.Collect(maps.Values(w.lots)), delay) {
		return 0
	}
	saved, lost := map[uint32]bool{}, 0
	for _, c := range w.copies {
		saved[fingerprint(c.record)] = c.delay <= delay
	}
	for l, shedIn := range w.lots {
		if shedIn == delay && slices.ContainsFunc(l.named[:min(l.readings, 4)], func(named uint32) bool { return !saved[named] }) {
			lost += int(l.readings)
		}
	}
	return reading.ShareOf(lost, w.logged+lost)
}

// fingerprint is how a lot names a reading.
func fingerprint(r packed.Record) uint32 {
	const odd = 0x9e3779b97f4a7c15
	hash := r.Vehicle * odd
	hash = (hash ^ hash>>32 ^ r.Fields>>packed.SpeedBits) * odd
	return uint32((hash ^ hash>>29) * odd >> 32)
}
