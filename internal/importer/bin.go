package importer

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

const unknownClass = archive.UnknownClass

// held is the rows of one bin, as they were read.
type held struct {
	readings   list
	unreadable list   // only their position and class are known
	unplaced   int    // unreadable rows without a position
	unreadSum  uint64 // of the reportHash of each unreadable row
	countBytes int    // 0 unless it has been measured
}

func (h *held) rows() int {
	if h == nil {
		return 0
	}
	return h.readings.length
}

// A bin is the rows of some minutes, without repeats.
type bin struct {
	start        int64
	noRows       bool
	readings     []reading.Reading // in the order of their fingerprints
	fingerprints fingerprints
	traits       []byte // in the same order
	unreadable   []reading.Reading
	unplaced     int // further unreadable rows, without a position
	unreadSum    uint64
	repeats      int
	conflicts    int     // further repeats, with another speed
	observed     float64 // by all queries
}

// load reads a bin's rows back from the spool, and removes the repeats. It is safe for concurrent use.
func (im *Importer) load(start int64) (*bin, error) {
	h := im.bins[start]
	b := &bin{start: start, noRows: h == nil, observed: im.observedAnywhere(h)}
	if h == nil {
		return b, nil
	}
	rows, err := im.spool.read(&h.readings)
	unreadable, failure := im.spool.read(&h.unreadable)
	b.unreadable, b.unplaced, b.unreadSum = unreadable, h.unplaced, h.unreadSum
	b.take(rows, int(im.binMS/1000))
	for i := range b.readings {
		if !im.hasHeadings { // They are in radians, if there are any.
			track.SetHeading(&b.readings[i], reading.NoHeading)
		}
		b.traits = appendTraits(b.traits, &b.readings[i], b.fingerprints[i], im.ThinTo == 0)
	}
	return b, errors.Join(err, failure)
}

func (b *bin) unreadableRows() int { return len(b.unreadable) + b.unplaced }

// accountsFor reports whether the bin has just the rows that an earlier part could not read: as they were, or some or all of them repaired.
func (b *bin) accountsFor(unreadSum uint64, old fingerprints) bool {
	withRepaired := b.unreadSum
	for _, f := range b.fingerprints.without(old, sameReport) {
		withRepaired += f.reportHash()
	}
	return unreadSum == b.unreadSum || unreadSum == withRepaired
}

// take gives the bin its rows. Of two copies of a row it keeps the copy that says more. Rows without a vehicle are copies only if
// their speeds are the same too. Even then the second row may be another vehicle's, so it counts as unreadable.
func (b *bin) take(rows []reading.Reading, seconds int) {
	type entry struct {
		fingerprint
		row *reading.Reading
	}
	entries := make([]entry, len(rows))
	for i := range rows {
		entries[i] = entry{fingerprintOf(&rows[i], b.start), &rows[i]}
	}
	identity := func(a, b entry) int {
		if x, y := a.fingerprint>>samePosition, b.fingerprint>>samePosition; x != y {
			return cmp.Compare(x, y)
		}
		return cmp.Or(cmp.Compare(a.row.Vehicle, b.row.Vehicle), cmp.Compare(a.row.Time, b.row.Time),
			cmp.Compare(a.row.Position.X, b.row.Position.X), cmp.Compare(a.row.Position.Y, b.row.Position.Y))
	}
	hashBits := likeness(bits.Len(uint(len(rows) / seconds)))
	entries = sortedByBucket(entries, seconds<<hashBits, func(e entry) int { return int(e.fingerprint >> (sameSecond - hashBits)) }, func(a, b entry) int {
		if order := identity(a, b); order != 0 {
			return order
		}
		if a.row.Vehicle == readfile.NoVehicle && a.row.Speed != b.row.Speed {
			return cmp.Compare(a.row.Speed, b.row.Speed)
		}
		return cmp.Or(cmp.Compare(lacks(a.row), lacks(b.row)), cmp.Compare(a.row.Speed, b.row.Speed), cmp.Compare(a.row.Attributes, b.row.Attributes), cmp.Compare(a.row.Tag, b.row.Tag))
	})
	entries = slices.CompactFunc(entries, func(one, other entry) bool {
		repeated := identity(one, other) == 0 && (one.row.Vehicle != readfile.NoVehicle || one.row.Speed == other.row.Speed)
		if repeated && one.row.Vehicle == readfile.NoVehicle {
			b.unreadable = append(b.unreadable, *one.row)
		} else if repeated && one.row.Speed != other.row.Speed {
			b.conflicts++
		}
		return repeated
	})
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.fingerprint, b.fingerprint) }) // they nearly always are in order
	b.readings, b.fingerprints, b.repeats = make([]reading.Reading, len(entries)), make(fingerprints, len(entries)), len(rows)-len(entries)-b.conflicts
	for i, e := range entries {
		b.readings[i], b.fingerprints[i] = *e.row, e.fingerprint
		if e.row.Vehicle != readfile.NoVehicle {
			b.readings[i].Attributes = e.row.Attributes.With(reading.CohortOf(e.row.Vehicle))
		}
	}
}

// lacks scores how much a row leaves unsaid of its heading, class and tag. Of two copies, the one with the lower score is kept.
func lacks(r *reading.Reading) (n int) {
	for _, lacking := range []bool{r.Attributes.Heading() == reading.NoHeading, r.Attributes.Class() == unknownClass, r.Attributes.Class() == reading.Other, r.Tag == reading.NoTag} {
		if lacking {
			n++
		}
	}
	return n
}

// sortedByBucket is a bucket sort, and returns a sorted copy of the items. bucketOf must agree with compare: an item in a lower bucket
// sorts first. It takes linear time if few items share a bucket.
func sortedByBucket[T any](items []T, buckets int, bucketOf func(T) int, compare func(a, b T) int) []T {
	next, sorted := make([]int32, buckets+1), make([]T, len(items))
	for _, item := range items {
		next[bucketOf(item)+1]++
	}
	for i := range buckets {
		next[i+1] += next[i]
	}
	for _, item := range items {
		at := &next[bucketOf(item)]
		sorted[*at] = item
		*at++
	}
	start := int32(0)
	for _, end := range next {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], compare)
		}
		start = end
	}
	return sorted
}

// inOrderOfTime returns the indexes of the bin's readings, sorted by the readings' times.
func (b *bin) inOrderOfTime(binMS int64) []int32 {
	indexes := inOrder(len(b.readings))
	shift := bits.Len(uint(int(binMS) / (len(indexes) + 1)))
	return sortedByBucket(indexes, int(binMS>>shift)+1, func(i int32) int { return int((b.readings[i].Time - b.start) >> shift) }, func(i, j int32) int {
		return cmp.Compare(b.readings[i].Time, b.readings[j].Time)
	})
}

// without returns the bin as it would be without some of its readings.
func (b *bin) without(known fingerprints) *bin {
	rest := *b
	rest.readings, rest.fingerprints, rest.traits = nil, nil, nil
	for i, f := range b.fingerprints {
		if _, found := slices.BinarySearch(known, f); !found {
			rest.readings, rest.fingerprints = append(rest.readings, b.readings[i]), append(rest.fingerprints, f)
			rest.traits = append(rest.traits, b.traits[traitBytes*i:][:traitBytes]...)
		}
	}
	return &rest
}

// observedAnywhere returns a bin's observed share, lowered for the unreadable rows that
// could belong to any query: rows without a position, and rows without a time.
func (im *Importer) observedAnywhere(h *held) float64 {
	share := shareOf(im.usable, im.usable+im.timeless)
	if h == nil {
		// Each row without a time may have been the only row of a bin that now has no rows.
		return min(share, 1-min(1, float64(im.timeless)/float64(im.rowless)))
	}
	return share * shareOf(h.rows(), h.rows()+h.unplaced)
}

func shareOf(part, whole int) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}
