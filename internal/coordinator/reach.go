package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// etcd elects a leader over its own port, which can work while the port for nodes is cut off. So a leader that hears from no
// station, merger or gateway hands the lead to another coordinator. The nodes may all be down instead, so it waits twice as long
// before each further hand-over. A leader that only some nodes cannot reach (strays.go) also hands over and backs off, since the
// next leader may be no better off.

const (
	minUnreached = 10 * time.Second
	maxDoublings = 8
	// mendedAfter is how long a coordinator leads without being cut off before its earlier hand-overs no longer count.
	mendedAfter = time.Minute
	// reportsTake is how long a new term may have to wait for the first report of nodes that other coordinators have turned away.
	reportsTake = 3 * time.Second
)

// A reach notes whether nodes get through to this coordinator. It is safe for concurrent use.
type reach struct {
	mu      sync.Mutex
	silence backoff       // counts the time since the coordinator last heard a node
	cut     backoff       // counts the time for which some nodes cannot reach it
	whole   time.Duration // how long it has led since it was last cut off

	overdue atomic.Bool // a hand-over for a cut was due, and no other coordinator has led since
}

// A backoff times the hand-overs for one reason.
type backoff struct {
	led       time.Duration // how long the coordinator has led with that reason, since the last hand-over
	handOvers int
}

// pass adds some time, and reports whether a hand-over is due. Each hand-over doubles the wait for the next.
func (b *backoff) pass(d time.Duration) (due bool) {
	b.led += d
	if b.led < minUnreached<<b.handOvers {
		return false
	}
	b.led, b.handOvers = 0, min(b.handOvers+1, maxDoublings)
	return true
}

// observe is shown every message that the coordinator receives.
func (r *reach) observe(m wire.Message) {
	if h, ok := m.(*wire.Heartbeat); ok && (h.Node == nil || h.Node.Role != view.Coordinator) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.silence = backoff{}
	}
}

// pass notes that the coordinator has led for some more time, and reports whether it should hand over for lack of nodes.
func (r *reach) pass(d time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.silence.pass(d)
}

// passCut notes that the coordinator has led for some more time, in which some nodes were cut off from it or none was. It reports
// whether it should hand over for that reason.
func (r *reach) passCut(d time.Duration, cutOff bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if cutOff {
		r.whole = 0
		return r.cut.pass(d)
	}
	r.cut.led = 0
	r.whole += d
	if r.whole >= mendedAfter {
		r.cut = backoff{}
	}
	return false
}

// passInTerm calls passCut for one second of a term that has lasted for age. It goes on reporting true until a hand-over has
// succeeded or the cut is gone. That may be in the next term, since etcd refuses writes during a hand-over, and the same
// coordinator can be elected again.
func (r *reach) passInTerm(age time.Duration, cutOff bool) bool {
	if !cutOff && age <= reportsTake {
		return false
	}
	due := r.passCut(time.Second, cutOff) || cutOff && r.overdue.Load()
	r.overdue.Store(due)
	return due
}

// anotherLeads notes that there is nothing left to hand over.
func (r *reach) anotherLeads() { r.overdue.Store(false) }

// watch hands the lead over when that is due, and returns when the term ends. It counts ticks and not the clock's time, so that a
// leader which was paused does not take the pause for silence.
func (r *reach) watch(ctx context.Context, term *etcd.Term, backend etcd.Backend, cutOff func() bool, log *slog.Logger) {
	ticks := time.NewTicker(time.Second)
	defer ticks.Stop()
	for age := time.Second; ; age += time.Second {
		select {
		case <-ticks.C:
		case <-term.Done():
			return
		}
		cut := cutOff()
		select {
		case <-term.Done(): // The term has ended, so cutOff's answer meant nothing.
			return
		default:
		}
		if due := r.passInTerm(age, cut); (r.pass(time.Second) || due) && backend.HandOver(ctx) {
			log.Warn("nodes or gateways' calls do not reach this coordinator, so it lets another lead")
			r.anotherLeads()
			term.Resign()
		}
	}
}
