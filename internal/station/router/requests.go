package router

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A request is the readings of one call of Offer, while some of their statuses are pending.
type request struct {
	statuses []reading.Status
	pending  int
	// progress is next told when no more than tellAt readings are pending. A request may be in a thousand batches, and is not
	// told of each.
	tellAt   int
	number   int32
	own      bool // the request is the router's own, and no sender waits: it has kept readings, or a question
	asks     bool // the request is a question, whose readings are only looked up
	offered  time.Duration
	progress func(pending int) // may be nil
	done     func([]reading.Status)
}

// requests numbers the requests that are not done, so that a batch needs no pointer for each reading.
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

func (r *Router) answerIfDone(now node.Now, req *request) {
	if req.pending == 0 {
		r.requests.remove(req)
		if !req.own {
			r.Answered(req.statuses, now.Mono-req.offered)
		}
		req.done(req.statuses)
	} else if req.progress != nil {
		req.tellAt = req.pending * 7 / 8
		req.progress(req.pending)
	}
}
