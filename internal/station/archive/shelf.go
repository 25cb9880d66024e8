package archive

import (
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// An entry says where one frame is. It takes 32 bytes and holds no pointer.
type entry struct {
	second  reading.Second
	sum     uint64
	segment uint32 // 0 while the frame is only in memory
	offset  uint32 // of the frame's own bytes
	size    uint32
	damaged bool // the last attempt to read it failed
}

// A record is an entry with its group.
type record struct {
	group city.StationID
	entry
}

// A key identifies a frame.
type key struct {
	group  city.StationID
	second reading.Second
	sum    uint64
}

func (r record) key() key { return key{r.group, r.second, r.sum} }

// A shelf is the index of one group's frames.
type shelf struct {
	group       city.StationID
	entries     []entry        // in order of second
	newest      reading.Second // that is known to be sealed
	gossip      gossip
	bequest     bequest
	restoration restoration
}

// search returns the place of the first entry that is not before second.
func (s *shelf) search(second reading.Second) int {
	return sort.Search(len(s.entries), func(i int) bool { return s.entries[i].second >= second })
}

// between returns the entries of the seconds from to to inclusive.
func (s *shelf) between(from, to reading.Second) []entry {
	rest := s.entries[s.search(from):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].second > to })]
}

func (s *shelf) find(second reading.Second, sum uint64) *entry {
	for i := s.search(second); i < len(s.entries) && s.entries[i].second == second; i++ {
		if s.entries[i].sum == sum {
			return &s.entries[i]
		}
	}
	return nil
}

func (s *shelf) put(e entry) {
	if known := s.find(e.second, e.sum); known != nil {
		*known = e
		return
	}
	s.entries = slices.Insert(s.entries, s.search(e.second+1), e)
	s.newest = max(s.newest, e.second)
	s.bequest.contents += e.sum
}

// sums returns the checksums of the sound frames of the seconds from to to inclusive.
func (s *shelf) sums(from, to reading.Second) []uint64 {
	var sums []uint64
	for _, e := range s.between(from, to) {
		if !e.damaged {
			sums = append(sums, e.sum)
		}
	}
	return sums
}

// digest adds up what sums would return.
func (s *shelf) digest(from, to reading.Second) (digest uint64) {
	for _, e := range s.between(from, to) {
		if !e.damaged {
			digest += e.sum
		}
	}
	return digest
}
