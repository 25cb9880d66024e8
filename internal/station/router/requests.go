package router

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
)

// A request is the readings of one call of Offer, while some of their statuses are pending.
type request struct {
	statuses []reading.Status
	graces   []schedule.Grace // the later ones, as the statuses count them
	pending  int
	tellAt   int // progress is next told when no more are pending, since a request may be in a thousand batches
	number   int32
	own      bool // they are kept readings, for which no sender waits
	offered  time.Duration
	progress func(pending int) // may be nil
	done     func([]reading.Status)
}

// requests numbers those that are not done, so that a batch needs no pointer for each reading.
type requests struct {
	all  []*request
	free []int32
}

func (rs *requests) add(req *request) *request {
	if len(rs.free) == 0 {
		rs.free, rs.all = append(rs.free, int32(len(rs.all))), append(rs.all, nil)
	}
	req.number, rs.free = rs.free[len(rs.free)-1], rs.free[:len(rs.free)-1]
	rs.all[req.number] = req
	return req
}

func (rs *requests) remove(req *request) {
	rs.all[req.number], rs.free = nil, append(rs.free, req.number)
}

// countGracesAs changes the statuses so far, if the city has gained a grace while the request waits.
func (req *request) countGracesAs(graces []schedule.Grace) {
	for i := 0; len(req.graces) > 0 && len(req.graces) < len(graces) && i < len(req.statuses); i++ {
		if grace, later := req.statuses[i].LaterGrace(); later {
			req.statuses[i] = reading.SavedLater(slices.Index(graces, req.graces[grace]))
		}
	}
	req.graces = graces
}

func (r *Router) answerIfDone(now node.Now, req *request) {
	if req.pending == 0 {
		if r.requests.remove(req); !req.own {
			r.Answered(req.statuses, now.Mono-req.offered)
		}
		req.done(req.statuses)
	} else if req.progress != nil {
		req.tellAt = req.pending * 7 / 8
		req.progress(req.pending)
	}
}
