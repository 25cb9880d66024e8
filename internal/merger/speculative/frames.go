// Package speculative is everything that a merger does ahead of the seal.
//
// Most of a second's readings are committed a round before its seal, and each group sends them early as a speculative
// frame. The merger precomputes panes from these frames, so that little is left to do when the grace ends.
//
// None of this decides what is counted. A speculative frame reaches a span only once its group has confirmed
// it, and precomputed panes are used only if the span has taken every reading that went into them.
//
// A group's last readings are those that its writer sends between the speculative frame and the seal, and that it expects the
// confirmation to add. A confirmation's difference is the readings that it does add.
package speculative

import (
	"bytes"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// Frames holds each group's latest speculative frame.
type Frames map[city.StationID]checksummed

// A checksummed is a speculative frame with the checksum by which its confirmation names it.
type checksummed struct {
	*form.Frame
	sum uint64
	// rival is the frame that this one replaced, if that was not of an earlier second. A writer that has just been replaced may not know
	// it, and sends a frame of the same second as its successor. Either may be the one that is confirmed.
	rival *checksummed
	last  *lastReadings
}

// lastReadings are the readings that a frame's confirmation is expected to add.
type lastReadings struct {
	encoded []byte
	more    []*form.Frame // encoded, unpacked; empty if there are no readings
	final   *form.Frame
}

// PutLast keeps a group's last readings, and its speculative frame with them added. It reports
// false if the speculative frame has been replaced, or already has last readings.
func (frames Frames) PutLast(m *wire.LastReadings, final *form.Frame, more []*form.Frame) bool {
	f, held := frames[m.Group]
	if !held || f.Second != m.Second || f.sum != m.Sum || f.last != nil {
		return false
	}
	f.last = &lastReadings{m.More, more, final}
	frames[m.Group] = f
	return true
}

// Expected returns the final frame and its unpacked difference, if a confirmation adds just the last readings. Otherwise it returns nil.
func (frames Frames) Expected(c *wire.ConfirmFrame) (final *form.Frame, more []*form.Frame) {
	f := frames[c.Group]
	if f.last == nil || f.Second != c.Second || f.sum != c.Sum || !bytes.Equal(f.last.encoded, c.More) {
		return nil, nil
	}
	return f.last.final, slices.Clone(f.last.more)
}

// Put replaces a group's speculative frame.
func (frames Frames) Put(f *form.Frame, sum uint64) {
	next := checksummed{Frame: f, sum: sum}
	if old, held := frames[f.Group]; held && old.Second >= f.Second && old.sum != sum {
		next.rival = &checksummed{Frame: old.Frame, sum: old.sum}
	}
	frames[f.Group] = next
}

// Confirmed returns the frame that a group has confirmed, without the confirmation's difference, or nil if it never arrived.
// In that case it is later fetched, like any other missing frame.
func (frames Frames) Confirmed(c *wire.ConfirmFrame) *form.Frame {
	f, held := frames[c.Group]
	if f.rival != nil && f.rival.sum == c.Sum {
		f = *f.rival
	}
	if !held || f.Second != c.Second || f.sum != c.Sum {
		return nil
	}
	return f.Frame
}
