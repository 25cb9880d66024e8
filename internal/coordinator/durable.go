package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// A user's change is acknowledged only when most witnesses have recorded that the log has got that far. Otherwise two coordinators
// that were put back from copies could go on without it. Only the reply waits, so leases, joins and repairs need no witness
// while all three coordinators run. If those are lost, they are made again or recalled from the nodes' views.

// witnessPatience is how long replies wait for the witnesses. After that, changes are refused until the witnesses reply.
const witnessPatience = 10 * time.Second

// Each request has every witness sync its disk, which many may share, and which the logs of readings need too. So a request is followed
// by a pause of pauseFactor times as long as it took, up to longestPause. The changes that are made meanwhile share the next one.
const pauseFactor, longestPause = 4, time.Second

var errNoWitnesses = control.ErrUnavailable.WithDetail("a change is safe only when more than half of the stations have recorded it, and they do not reply: " +
	`start them, and repeat the request. If they are lost for good, run "gridline resume-coordinators"`)

// heldReplies are the calls that have been committed, and wait for the witnesses.
type heldReplies struct {
	asked []call // the witnesses are being asked about these
	later []call

	asking      bool
	since       time.Duration
	pausedUntil time.Duration
}

// refuses reports whether a request is to be left undone. A removal takes effect even so, for it may revoke a stolen token.
func (h *heldReplies) refuses(now node.Now, r *control.Request) bool {
	removes := r.WriteRecord != nil && len(r.WriteRecord.Value) == 0
	return h.overdue(now) && r.MustLast() && !removes
}

func (h *heldReplies) overdue(now node.Now) bool {
	return h.asking && now.Mono-h.since > witnessPatience
}

// abort gives every call the same reply.
func (h *heldReplies) abort(reply *control.Reply) {
	for _, c := range slices.Concat(h.asked, h.later) {
		c.reply(reply)
	}
	h.asked, h.later = nil, nil
}

// acknowledge replies to the calls of a commit that has succeeded, or holds them for the witnesses.
func (l *leader) acknowledge(calls []call) {
	for _, c := range calls {
		c.result.Revision = l.state.View.Revision
		// A conflict may be with an earlier try, which its caller then takes to have succeeded.
		confirms := !c.result.Stale && (c.result.Failure == nil || c.result.Failure.Is(control.ErrConflict))
		if l.config.HasWitnesses && c.request.MustLast() && confirms {
			l.held.later = append(l.held.later, c)
		} else {
			c.reply(c.result)
		}
	}
}

// askWitnesses has the witnesses record the held calls, all at once. It returns when it should next be called.
func (l *leader) askWitnesses(now node.Now) (wake time.Duration) {
	h := &l.held
	if h.overdue(now) {
		h.abort(&control.Reply{Failure: errNoWitnesses})
	}
	if h.asking || len(h.later) == 0 {
		return l.nextTick
	}
	if now.Mono < h.pausedUntil {
		return h.pausedUntil
	}
	*h = heldReplies{asked: h.later, asking: true, since: now.Mono}
	var err error
	l.env.Background(func() { err = l.store.AwaitWitnesses() }, func(now node.Now) {
		switch {
		case l.ended:
		case err != nil:
			l.stepDown(now, err)
		default:
			for _, c := range h.asked {
				c.reply(c.result)
			}
			h.asked, h.asking = nil, false
			h.pausedUntil = now.Mono + min(pauseFactor*(now.Mono-h.since), longestPause)
		}
	})
	return l.nextTick
}

// nominateWitnesses tells the store which stations there are to choose from.
func (l *leader) nominateWitnesses(now node.Now) {
	if !l.config.HasWitnesses || !l.state.Bootstrapped() {
		return
	}
	roster := quorum.Roster{}
	for _, m := range l.registry.ByID {
		if m.Listed {
			roster[m.Name] = quorum.Standing{Alive: m.Alive(now), Leaving: m.Draining || l.registry.Health(now, m) == plan.Dead}
		}
	}
	l.store.Nominate(roster)
}
