// Package cellspeeds computes each cell's count and median speed, which colour the map.
//
// They are computed from cached frames, in the background, only on request and at most
// once a second. They are only for display, and carry none of an answer's guarantees.
package cellspeeds

import (
	"maps"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

const (
	windowSeconds = 3
	maxWaiting    = 1024
	// maxAge keeps a supplier's backlog off the map.
	maxAge = 120
)

// A Server replies to the gateways' requests for cell speeds.
type Server struct {
	env     node.Env
	view    *view.View
	fetcher *fetch.Fetcher
	cache   *framecache.Store

	last    wire.CellSpeedsReply
	waiting []request // for the reply that is being computed
}

type request struct {
	gateway string
	id      uint64
}

// NewServer returns a server that reads the given cache.
func NewServer(env node.Env, v *view.View, fetcher *fetch.Fetcher, cache *framecache.Store) *Server {
	return &Server{env: env, view: v, fetcher: fetcher, cache: cache}
}

// Request sends a gateway the speeds in some territories during the few seconds before end.
func (s *Server) Request(now node.Now, gateway string, id uint64, territories []*coverage.Territory, end reading.Second) {
	if len(s.waiting) == maxWaiting {
		return
	}
	s.waiting = append(s.waiting, request{gateway, id})
	switch {
	case len(s.waiting) > 1:
	case s.last.End == end:
		s.reply()
	default:
		s.start(now, territories, end)
	}
}

func (s *Server) reply() {
	for _, r := range s.waiting {
		s.last.ID = r.id
		s.env.Send(r.gateway, &s.last)
	}
	s.waiting = nil
}

func (s *Server) start(now node.Now, territories []*coverage.Territory, end reading.Second) {
	reply := wire.CellSpeedsReply{End: end, Seconds: windowSeconds}
	for _, t := range territories {
		for _, home := range t.Homes() {
			if s.fetcher.Silent(now, s.view.Homes.Of(home).Newest()) {
				reply.Silent = append(reply.Silent, home)
			}
		}
	}
	var frames [windowSeconds][]*framecache.Frame
	for i := range frames {
		second := end - 1 - reading.Second(i)
		for _, group := range s.cache.Groups(second) {
			frames[i] = append(frames[i], s.cache.Frames(second, group)...)
		}
	}
	homes := s.view.Homes
	s.env.Background(func() { compute(&reply, territories, homes, frames[:]) }, func(node.Now) {
		s.last = reply
		s.reply()
	})
}

// recordTransfers takes only each home's word for the transfers of its cells. A stolen station could otherwise paint any cell.
func recordTransfers(covered *coverage.Coverage, frames []*framecache.Frame) {
	for _, f := range frames {
		for _, t := range f.Transfers {
			if covered.IsHome(&f.Frame.Frame, t.Cell) {
				covered.RecordTransfer(t)
			}
		}
	}
}

// A sample is one cell's readings over the window.
type sample struct {
	count   uint64
	speeds  [][]reading.Speed // each in order
	largest form.Summary      // of the shares that came as panes
}

func compute(reply *wire.CellSpeedsReply, territories []*coverage.Territory, homes ownership.Homes, seconds [][]*framecache.Frame) {
	samples := map[grid.Cell]sample{}
	for i, frames := range seconds {
		for _, t := range territories {
			covered := t.Open(t.Everything(), homes, reply.End-1-reading.Second(i))
			recordTransfers(covered, frames)
			for _, f := range frames {
				collectDelayed(samples, covered.TakeDelayed(&f.Frame.Frame))
			}
			for _, f := range frames {
				collect(samples, covered, f)
			}
		}
	}
	reply.Cells = slices.Sorted(maps.Keys(samples))
	for _, cell := range reply.Cells {
		s := samples[cell]
		reply.Counts = append(reply.Counts, uint32(s.count))
		reply.Medians = append(reply.Medians, s.median())
	}
}

func collect(samples map[grid.Cell]sample, covered *coverage.Coverage, f *framecache.Frame) {
	for share, summary := range f.Summaries {
		count := uint64(len(share.Speeds)) + uint64(summary.Count)
		if !covered.Owns(&f.Frame.Frame, share.Cell, share.Slots) || covered.Take(share.Cell, share.Slots) != coverage.Taken || count == 0 {
			continue
		}
		s := samples[share.Cell]
		s.count += count
		s.speeds = append(s.speeds, share.Speeds)
		if summary.Count > s.largest.Count {
			s.largest = summary
		}
		samples[share.Cell] = s
	}
}

func collectDelayed(samples map[grid.Cell]sample, shares []frame.Share) {
	for i := range shares {
		var recent []reading.Speed
		for j, age := range shares[i].Ages {
			if age <= maxAge {
				recent = append(recent, shares[i].Speeds[j])
			}
		}
		if s := samples[shares[i].Cell]; len(recent) > 0 {
			samples[shares[i].Cell] = sample{count: s.count + uint64(len(recent)), speeds: append(s.speeds, recent), largest: s.largest}
		}
	}
}

// median is exact unless the cell came as panes. Then it is the median of one share, which is a fair sample of the vehicles.
func (s *sample) median() reading.Speed {
	if s.largest.Count > 0 {
		return s.largest.Median
	}
	return reading.Speed(sort.Search(int(reading.MaxSpeed), func(v int) bool {
		atMost := 0
		for _, speeds := range s.speeds {
			n, _ := slices.BinarySearch(speeds, reading.Speed(v+1))
			atMost += n
		}
		return 2*uint64(atMost) >= s.count
	}))
}
