package client

import (
	"slices"
	"sync"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
)

// places maps each position to the route on which its readings are sent. It never changes, so readings are divided without the sender's lock.
type places struct {
	city    *city.City
	routeOf []int32  // by a shard's index, the index of its route
	routes  []*route // the first is the sender's own
}

// cityOf returns the city that a list of writers describes. It reuses the previous city if that is the same, since a city caches each cell's shard.
func (p *places) cityOf(w api.Writers) (*city.City, error) {
	file := city.File{BBox: w.BBox[:], CellM: w.CellM}
	for _, s := range w.Stations {
		file.Stations = append(file.Stations, city.Station{ID: city.StationID(s.ID), Lon: s.Lon, Lat: s.Lat})
	}
	if p != nil && slices.Equal(p.city.BBox, file.BBox) && p.city.CellM == file.CellM && slices.Equal(p.city.Stations, file.Stations) {
		return p.city, nil
	}
	return city.New(file)
}

func (p *places) routeAt(at Position) int32 {
	if p.city == nil || !p.city.Grid.Box.Contains(at) {
		return 0
	}
	cell, _, _ := p.city.Grid.Locate(at)
	return p.routeOf[p.city.ShardIndex(cell)]
}

// A share is an attempt, and the route that it is for.
type share struct {
	route   *route
	attempt *attempt
}

var scratchPool = sync.Pool{New: func() any { return new([]int32) }}

// divide makes attempts from some of a submission's readings. Each attempt is for one route, and
// has either only live readings or only backlog. The live attempts come first.
func (s *Sender) divide(sub *submission, from stock, indexes []int32, liveFrom int64) (shares []share) {
	p := s.places.Load()
	if p == nil {
		p = &places{routes: []*route{s.own}}
	}
	// This is a counting sort. A live reading's bucket is its route's index, and any other reading's is that index plus the number of routes.
	routes := int32(len(p.routes))
	scratch := scratchPool.Get().(*[]int32)
	defer scratchPool.Put(scratch)
	*scratch = append((*scratch)[:0], make([]int32, len(indexes)+2*len(p.routes))...)
	buckets, ends := (*scratch)[:len(indexes)], (*scratch)[len(indexes):]
	for j, i := range indexes {
		r := &from.readings[i]
		bucket := p.routeAt(r.Position)
		if r.Time < liveFrom {
			bucket += routes
		}
		buckets[j] = bucket
		ends[bucket]++
	}
	inOneBucket := len(indexes) == 0 || int(ends[buckets[0]]) == len(indexes)
	total := int32(0)
	for bucket, count := range ends {
		ends[bucket] = total
		if inOneBucket {
			ends[bucket] += count
		}
		total += count
	}
	sorted := indexes
	if !inOneBucket {
		sorted = make([]int32, len(indexes))
		for j, bucket := range buckets {
			sorted[ends[bucket]] = indexes[j]
			ends[bucket]++
		}
	}
	start := int32(0)
	for bucket, end := range ends {
		for batch := range slices.Chunk(sorted[start:end], MaxBatch) {
			shares = append(shares, share{p.routes[int32(bucket)%routes], newAttempt(sub, from, batch)})
		}
		start = end
	}
	return shares
}
