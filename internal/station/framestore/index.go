package framestore

import (
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/reading"
)

// An entry says where one frame is. It takes 40 bytes and holds no pointer.
type entry struct {
	second reading.Second // its due second
	sum    uint64
	// storedSum is the checksum of the compressed frame, which spares decompressing it to find damage. After a restart it is 0 until the first read.
	storedSum uint64
	segment   uint32 // 0 while the frame is only in memory
	offset    uint32 // of the frame's own bytes
	size      uint32
	damaged   bool // the last attempt to read it failed, or it is unsynced; it counts as missing here
	// unreadable says that the attempt failed by an error of the disk, so the frame may be intact, and may be the last copy.
	unreadable bool
	unsynced   bool // it was found at the start in a file that could not be synced
}

// A record is an entry with its series.
type record struct {
	series Series
	entry
}

// A key identifies a frame.
type key struct {
	series Series
	second reading.Second
	sum    uint64
}

func (r record) key() key { return key{r.series, r.second, r.sum} }

// A seriesIndex lists the frames of one series, and holds the state of their repair.
type seriesIndex struct {
	series        Series
	entries       []entry                  // in order of second
	newest        reading.Second           // the newest second that is known to be sealed
	copiedThrough reading.Second           // up to this second, the station has all the frames that some other member had
	offers        map[reading.Second]offer // by second: one member's offer of a frame whose digest is lost
	unread        bool                     // some of the frames that were found at the start have yet to be read (check.go)
	age           age
	digestTimer   digestTimer
	handoff       handoff
	startupRepair startupRepair
	formers       formers
}

// search returns the place of the first entry that is not before second.
func (idx *seriesIndex) search(second reading.Second) int {
	return sort.Search(len(idx.entries), func(i int) bool { return idx.entries[i].second >= second })
}

// between returns the entries of the seconds from to to inclusive.
func (idx *seriesIndex) between(from, to reading.Second) []entry {
	rest := idx.entries[idx.search(from):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].second > to })]
}

func (idx *seriesIndex) find(second reading.Second, sum uint64) *entry {
	for i := idx.search(second); i < len(idx.entries) && idx.entries[i].second == second; i++ {
		if idx.entries[i].sum == sum {
			return &idx.entries[i]
		}
	}
	return nil
}

func (idx *seriesIndex) put(e entry) {
	if known := idx.find(e.second, e.sum); known != nil {
		*known = e
		return
	}
	idx.entries = slices.Insert(idx.entries, idx.search(e.second+1), e)
	idx.newest = max(idx.newest, e.second)
	idx.handoff.id += e.sum
}

// hasAll reports whether each of the seconds from from to to inclusive has a frame that is not known to be damaged.
func (idx *seriesIndex) hasAll(from, to reading.Second) bool {
	next := from
	for _, e := range idx.between(from, to) {
		if e.second == next && !e.damaged {
			next++
		}
	}
	return next > to
}

// sums returns the checksums of the intact frames of the seconds from to to inclusive.
func (idx *seriesIndex) sums(from, to reading.Second) []uint64 {
	var sums []uint64
	for _, e := range idx.between(from, to) {
		if !e.damaged {
			sums = append(sums, e.sum)
		}
	}
	return sums
}

// offered is the digest that other stations are sent. It includes the unreadable and the unsynced frames, which may be the last
// copies, so that a station which lacks them asks.
func (idx *seriesIndex) offered(from, to reading.Second) (digest uint64) {
	for _, e := range idx.between(from, to) {
		if !e.damaged || e.unreadable || e.unsynced {
			digest += e.sum
		}
	}
	return digest
}

// digest returns the sum of the checksums of the intact frames in a range, by which two stores compare that range.
func (idx *seriesIndex) digest(from, to reading.Second) (digest uint64) {
	for _, e := range idx.between(from, to) {
		if !e.damaged {
			digest += e.sum
		}
	}
	return digest
}
