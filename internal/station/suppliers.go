package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// A late feed usually enters at one station, wherever its readings were taken, and that station forwards a little to every group in
// every round. Each such message would wake its writer, which costs several times as much as the readings in it.
// So once a writer has had that router's message, the connection does not wake it until just before the next commit or seal.
// Connections that bring anything more urgent are left alone: those of the groups' members, and of stations that owe acks.

const (
	// readingTime is how long the connections' readers are given before a commit or a seal.
	readingTime = 2 * time.Millisecond
	// The acks of a second's last readings go with those of the next round, or so long after its commit. All answers are being made in between.
	ackWait = 50 * time.Millisecond
	// supplierSpan is how long after its last delayed batch a router is treated so.
	supplierSpan = 2 * time.Second
)

// suppliers are the routers that send delayed readings, and nothing urgent.
type suppliers struct {
	until     map[string]time.Duration
	held      []string      // those whose messages now wait in their sockets
	releaseAt time.Duration // for them
	readAt    time.Duration // when the last that were released have been read
	acksAt    time.Duration // until then their acks wait, unless they have news
}

// holdSupplier is called after each Forward.
func (s *Station) holdSupplier(now node.Now, router string, f *wire.Forward) {
	u := &s.suppliers
	if router == s.name {
		return
	}
	if now.Mono >= u.until[router]-supplierSpan/2 && slices.ContainsFunc(f.Batches, isDelayed) && !s.expectsMoreFrom(now, router) {
		u.until[router] = now.Mono + supplierSpan
	}
	s.hold(now, router)
}

// holdSuppliers is called at each seal. None is held in the last moments before it.
func (s *Station) holdSuppliers(now node.Now) {
	maps.DeleteFunc(s.suppliers.until, func(router string, until time.Duration) bool {
		s.hold(now, router)
		return now.Mono >= until
	})
}

func (s *Station) hold(now node.Now, router string) {
	u := &s.suppliers
	if s.HoldInput == nil || now.Mono >= u.until[router] || slices.Contains(u.held, router) {
		return
	}
	if len(u.held) == 0 {
		u.releaseAt = s.schedule.NextIntake(now, readingTime)
	}
	if now.Mono < u.releaseAt {
		u.held = append(u.held, router)
		s.HoldInput(router, true)
	}
}

func isDelayed(b wire.ForwardedBatch) bool { return b.Batch.Check() == nil && b.Batch.Delayed() }

func (s *Station) expectsMoreFrom(now node.Now, name string) bool {
	id, _ := city.StationNamed(name)
	return s.router.ForwardsTo(now, name) || slices.ContainsFunc(s.groups, func(g *group) bool {
		return g.id == id || g.row().HasUnclosedEpochOn(id)
	})
}

// releaseSuppliers lets their messages in when that is due, and returns when it is.
func (s *Station) releaseSuppliers(now node.Now) time.Duration {
	u := &s.suppliers
	if len(u.held) > 0 && now.Mono < u.releaseAt {
		return u.releaseAt
	}
	for _, router := range u.held {
		s.HoldInput(router, false)
		u.readAt = now.Mono + readingTime
	}
	u.held = u.held[:0]
	return rounds.Never
}

// forget is called when the station's groups have changed, since a supplier may now be a member.
func (u *suppliers) forget() { u.until, u.releaseAt = map[string]time.Duration{}, 0 }

// mayWait reports whether a reply can be left for the next round: it is for a supplier, and says only that readings are saved.
func (u *suppliers) mayWait(now node.Now, router string, m *wire.Acks) bool {
	isNews := func(a wire.Ack) bool {
		return a.Statuses == nil || slices.ContainsFunc(a.Statuses, func(s reading.Status) bool { return s.Plain() != reading.Saved })
	}
	return now.Mono < min(u.acksAt, u.until[router]) && len(m.Returned)+len(m.NotLed)+len(m.Leaders) == 0 && !slices.ContainsFunc(m.Others, isNews)
}

// noteDurable is called when a commit that began at some time is on both disks.
func (u *suppliers) noteDurable(began time.Duration) {
	if began >= u.acksAt-ackWait {
		u.acksAt = 0
	}
}
