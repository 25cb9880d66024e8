package station

import (
	"crypto/sha256"
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// An epoch with a late_s keeps each second's arrivals (package ledger) beside its frame, in a store of their own. They
// are pushed, proved and repaired as frames are. They name vehicles, so they go after the resend horizon.

// arrivalsMargin is by how many seconds arrivals outlive the resend horizon. Decoding a second
// needs the earlier seconds of its period, and repair covers half of the margin.
const arrivalsMargin = 2 * (ledger.MaxPeriod + 2)

// arrivalsKind is the framestore.Kind of the store of arrivals.
type arrivalsKind struct{}

func (arrivalsKind) Peek(encoded []byte) (wire.Series, reading.Second, bool) {
	a, err := ledger.ReadArrivals(encoded)
	return wire.Series{Group: a.Group, Delay: wire.ArrivalsDelay}, a.Second, err == nil
}

func (arrivalsKind) Digest(encoded []byte) ([sha256.Size]byte, bool) {
	a, err := ledger.ReadArrivals(encoded)
	return a.Digest(), err == nil
}

// Compress changes nothing, since the readings are compressed already.
func (arrivalsKind) Compress(dst, encoded []byte) ([]byte, error) {
	return append(dst, encoded...), nil
}

func (k arrivalsKind) Decompress(dst, kept []byte) ([]byte, error) { return k.Compress(dst, kept) }

func (arrivalsKind) Delays(s schedule.Schedule, _ []reading.Second) []reading.Second {
	if s.Late() == 0 {
		return nil
	}
	return []reading.Second{wire.ArrivalsDelay}
}

func (arrivalsKind) Kept(s schedule.Schedule) (needed, margin reading.Second) {
	return s.Horizon(), arrivalsMargin
}

// lacksArrivals reports whether the store should have the arrivals of one of an epoch's seconds, and does not.
func (g *group) lacksArrivals(e *epoch.Epoch, at reading.Second) bool {
	store, series := g.station.arrivals, g.series(wire.ArrivalsDelay)
	return e.Late() > 0 && at >= store.Oldest(series) && !store.Has(series, at)
}

// belongTogether reports whether encoded arrivals are of the same second as a frame, and have the frame's digest. It also reports
// true if no arrivals are given.
func belongTogether(f *frame.Frame, digest epoch.Hash, arrivals []byte) bool {
	a, err := ledger.ReadArrivals(arrivals)
	return len(arrivals) == 0 || err == nil && a.Group == f.Group && a.Second == f.Second && a.Digest() == digest
}

// lateOf returns the late_s that a second has in the group. The late_s of the second's epoch bounds it or, if the
// second has no epoch, the late_s of the epoch before. So every writer gives a second the same late_s, and a reading
// that was late stays late. It reports false if the station cannot tell which epoch applies.
func (g *group) lateOf(at reading.Second) (late reading.Second, known bool) {
	times := g.station.view.City.Schedule
	// The second is from before the group existed, but the group may since have been given a shard with readings of it.
	if at < g.row().First && at >= g.station.view.Cluster.First {
		return times.LateOf(at), true
	}
	if times.LateOf(at) == 0 || g.predates(at) {
		return 0, true
	}
	own := g.epochAt(at)
	if own == nil {
		return 0, false
	}
	for _, grace := range times.Later() {
		// A group's first epoch has no members, and no late_s.
		if grace.From <= at && (grace.Delay <= own.Late() || own.Members == nil && grace.From <= own.First) {
			late = max(late, grace.Delay)
		}
	}
	return late, true
}

// epochAt returns the newest epoch that began with a second or before it, or nil if there is none. It also returns nil if a
// pending hand-over may already have taken the second, and would change the late_s or the shards. The station cannot then tell
// which rules apply.
func (g *group) epochAt(at reading.Second) (own *epoch.Epoch) {
	epochs, inside := g.row().Epochs, false
	for i := range epochs {
		e := &epochs[i]
		first, sealed := e.First, e.Record.Second
		if m := g.station.host.Member(e.ID); m != nil && !e.Closed {
			first, sealed = max(first, m.First()), max(sealed, m.Sealed())
		}
		if first != 0 && first <= at {
			own, inside = e, at <= sealed || at < e.End
		} else if first == 0 && !e.Closed && own != nil && !inside && (e.Late() != own.Late() || !slices.Equal(e.Homes(), own.Homes())) {
			own = nil
		}
	}
	return own
}

// predates reports whether a second is from before the group's epochs.
func (g *group) predates(at reading.Second) bool {
	row := g.row()
	return at < row.First || row.Inherits(at)
}
