package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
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
	// supplierSpan is how long after its last delayed batch a router is treated so.
	supplierSpan = 2 * time.Second
)

// suppliers are the routers that send delayed readings, and nothing urgent.
type suppliers struct {
	until     map[string]time.Duration
	held      []string      // those whose messages now wait in their sockets
	releaseAt time.Duration // for them
	readAt    time.Duration // when the last that were released have been read
}

// holdSupplier is called after each Forward.
func (s *Station) holdSupplier(now node.Now, router string, f *wire.Forward) {
	u := &s.suppliers
	if s.HoldInput == nil || router == s.name {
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
	if now.Mono >= u.until[router] || slices.Contains(u.held, router) {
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
