package ledger

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Delayed readings that were shed are logged as lots, in the second in which the writer hears of them. They go the way of the
// readings that arrive in it, as rows of their own second, so every member makes the same later frames of them.

// In an entry, a lot is a whole row: its fingerprints in place of a record, attributes that no reading has, its lag, and its count in place of a block.
const lotAttributes = math.MaxUint16

func (r Rows) isLot() bool { return le.Uint16(r[16:]) == lotAttributes }

func (r Rows) lot() packed.ShedLot {
	lot := packed.ShedLot{Readings: uint32(r.block())}
	for i := range lot.Least {
		lot.Least[i] = le.Uint32(r[4*i:])
	}
	return lot
}

// NoteShed logs at least one lot of an earlier second, and reports false if the log has no room.
func (s *Second) NoteShed(of reading.Second, lots []packed.ShedLot, log Log) bool {
	entry := []byte{shedEntry}
	for _, lot := range lots {
		for _, fingerprint := range lot.Least {
			entry = le.AppendUint32(entry, fingerprint)
		}
		entry = le.AppendUint32(le.AppendUint16(le.AppendUint16(entry, lotAttributes), uint16(s.At-of)), lot.Readings)
	}
	return s.log(log, entry)
}

// Shed yields the lots of earlier seconds, a row at a time.
func (a *Arrivals) Shed(yield func(reading.Second, Rows) bool) {
	for _, entry := range a.Entries {
		if entry[0] != shedEntry {
			continue
		}
		for row := range slices.Chunk(Rows(entry[1:]), rowSize) {
			if len(row) == rowSize && row.isLot() && !yield(a.Second-row.lag(), row) {
				return
			}
		}
	}
}

// shedIn returns by how much a grace has raised the share of the second's readings that were shed as delayed ones, and not saved after all.
func (p *Past) shedIn(delay reading.Second) reading.Share {
	var lots []Rows
	for row := range slices.Chunk(p.Delayed, rowSize) {
		if row.isLot() && row.lag() <= delay {
			lots = append(lots, row)
		}
	}
	if !slices.ContainsFunc(lots, func(row Rows) bool { return row.lag() > p.before(delay) }) {
		return 0
	}
	lags := p.leastLags()
	var stated reading.Share
	for _, earlier := range p.Graces[:slices.Index(p.Graces, delay)] {
		stated = max(stated, shedThrough(earlier, lots, lags))
	}
	return max(shedThrough(delay, lots, lags), stated) - stated
}

// leastLags returns how late the first copy of each reading came, by its fingerprint.
func (p *Past) leastLags() map[uint32]reading.Second {
	lags := map[uint32]reading.Second{}
	for _, b := range p.Punctual {
		for r := range b.All() {
			lags[r.Fingerprint()] = 0
		}
	}
	for row := range slices.Chunk(p.Delayed, rowSize) {
		fingerprint := row.record().Fingerprint()
		if lag, known := lags[fingerprint]; !row.isLot() && (!known || row.lag() < lag) {
			lags[fingerprint] = row.lag()
		}
	}
	return lags
}

// shedThrough returns the share that had been shed and not saved by the end of a grace.
func shedThrough(delay reading.Second, lots []Rows, lags map[uint32]reading.Second) reading.Share {
	var saved, lost int
	for _, lag := range lags {
		if lag <= delay {
			saved++
		}
	}
	isLost := func(fingerprint uint32) bool { lag, known := lags[fingerprint]; return !known || lag > delay }
	counted := map[packed.ShedLot]bool{} // A request that is shed again gives the same lots.
	for _, row := range lots {
		if lot := row.lot(); row.lag() <= delay && !counted[lot] && slices.ContainsFunc(lot.Named(), isLost) {
			lost, counted[lot] = lost+int(lot.Readings), true
		}
	}
	return reading.ShareOf(lost, max(saved+lost, 1))
}
