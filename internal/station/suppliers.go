package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A late feed usually enters at one station, wherever its readings were taken, and that station forwards a little to every group in
// every round. Its acks are gathered, so that it gets one message from a writer in each.

const (
	// The acks of a second's last readings go with the acks of the next round, or ackWait after the commit. All answers are being made in between.
	ackWait = 50 * time.Millisecond
	// supplierSpan is how long after its last delayed batch a router counts as a supplier.
	supplierSpan = 2 * time.Second
)

// suppliers are the routers that send delayed readings, and nothing urgent.
type suppliers struct {
	until  map[string]time.Duration
	acksAt time.Duration // until then their acks may wait, if they only say that readings are saved
}

// noteSupplier is called after each Forward. It counts the router as a supplier if it has sent delayed readings, and the two
// stations exchange nothing else.
func (s *Station) noteSupplier(now node.Now, router string, f *wire.Forward) {
	u := &s.suppliers
	if router == s.name {
		return
	}
	if now.Mono >= u.until[router]-supplierSpan/2 && slices.ContainsFunc(f.Batches, isDelayed) && !s.expectsMoreFrom(now, router) {
		u.until[router] = now.Mono + supplierSpan
	}
}

func (u *suppliers) prune(now node.Now) {
	maps.DeleteFunc(u.until, func(_ string, until time.Duration) bool { return now.Mono >= until })
}

func isDelayed(b wire.ForwardedBatch) bool {
	return b.Batch.Check() == nil && b.Batch.Delayed() && !b.Lent
}

// expectsMoreFrom reports whether this station has other traffic with a station: it forwards readings there, or that station is
// the home station or a member of one of its groups.
func (s *Station) expectsMoreFrom(now node.Now, name string) bool {
	id, _ := city.StationNamed(name)
	return s.router.ForwardsTo(now, name) || slices.ContainsFunc(s.groups, func(g *group) bool {
		return g.id == id || g.row().HasUnclosedEpochOn(id)
	})
}

// forget is called when the station's groups have changed, since a supplier may now be a member.
func (u *suppliers) forget() { u.until = map[string]time.Duration{} }

// mayWait reports whether a reply can be left for the next round: it is for a supplier, and says only that readings are saved.
func (u *suppliers) mayWait(now node.Now, router string, m *wire.Acks) bool {
	isNews := func(a wire.Ack) bool {
		return a.Statuses == nil || slices.ContainsFunc(a.Statuses, func(s reading.Status) bool { return s.Plain() != reading.Saved })
	}
	return now.Mono < min(u.acksAt, u.until[router]) && len(m.Returned)+len(m.NotLed)+len(m.Leaders) == 0 && !slices.ContainsFunc(m.Others, isNews)
}

// noteDurable is called when a commit is on both disks, with the time at which it began. From the round's commit on, suppliers'
// acks wait no longer.
func (u *suppliers) noteDurable(began time.Duration) {
	if began >= u.acksAt-ackWait {
		u.acksAt = 0
	}
}
