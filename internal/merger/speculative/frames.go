// Package speculative is everything that a merger does ahead of the seal.
//
// Most of a second's readings are committed a round before its seal, and each group sends them early as a speculative
// frame. The merger precomputes panes from these frames, so that little is left to do when the grace ends.
//
// None of this decides what is counted. A speculative frame reaches a pending second only once its group has confirmed
// it, and precomputed panes are used only if the pending second has taken every reading that went into them.
package speculative

import (
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Frames holds each group's latest speculative frame.
type Frames map[city.StationID]checksummed

type checksummed struct {
	*framecache.Frame
	sum uint64
}

// Put replaces a group's speculative frame.
func (frames Frames) Put(f *framecache.Frame, sum uint64) { frames[f.Group] = checksummed{f, sum} }

// Confirmed returns the frame that a group has confirmed, or nil if it never arrived.
// In that case it is later fetched, like any other missing frame.
func (frames Frames) Confirmed(c *wire.ConfirmFrame) *framecache.Frame {
	if f, held := frames[c.Group]; held && f.Second == c.Second && f.sum == c.Sum {
		return f.Frame
	}
	return nil
}
