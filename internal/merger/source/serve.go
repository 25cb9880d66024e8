package source

import (
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A gateway's answers wait behind a block on the same connection, so blocks are small, and none is added to a long queue.
	replyRows   = 64 << 10
	queuedBytes = limits.PeerQueueBytes / 4
	maxJobs     = 256
)

// Serve answers a gateway's request, unless the merger is too busy. The gateway then asks again.
func (s *Source) Serve(now node.Now, gateway string, m *wire.BlockRequest) {
	if _, listed := s.View.City.Index(m.Extent.Home); !listed || !m.Extent.Valid() || len(s.jobs) >= maxJobs {
		return
	}
	r := Request{Extent: m.Extent, Cells: m.Cells, Bounds: &m.Bounds, MaxRows: replyRows, Priority: fetch.NewQuery, Patience: limits.BlockPatience}
	s.Read(now, r, func(_ node.Now, r Result) {
		if s.Env.Queued(gateway) < queuedBytes {
			s.Env.Send(gateway, &wire.BlockReply{ID: m.ID, Block: *r.Block})
		}
	})
}
