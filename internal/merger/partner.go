package merger

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/restore"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// partnerTimeout is how long the other merger may be silent before this one has all frames sent to itself.
const partnerTimeout = 5 * tick

// A partner is the other merger of the pair. Where the link from the stations is
// narrow, a frame crosses it once: a station sends it to one of the two, which relays it to the other.
type partner struct {
	name       string // empty if there is none
	aliveUntil time.Duration
}

// applyLayouts chooses the partner: the other merger of this one's first territory.
func (p *partner) applyLayouts(v *view.View, self string, engines []*engine) {
	name := ""
	if len(engines) > 0 {
		pair := v.Layouts[engines[0].layout.ID].Territories[engines[0].index].Mergers
		if i := slices.Index(pair, self); len(pair) == 2 {
			name = pair[1-i]
		}
	}
	if name != p.name && name != self {
		*p = partner{name: name}
	}
}

func (p *partner) heard(now node.Now, from string) {
	if from == p.name {
		p.aliveUntil = now.Mono + partnerTimeout
	}
}

func (p *partner) lost(peer string) {
	if peer == p.name {
		p.aliveUntil = 0
	}
}

// alive returns the partner's name, or nothing if it cannot be relied on to relay.
func (p *partner) alive(now node.Now) string {
	if now.Mono < p.aliveUntil {
		return p.name
	}
	return ""
}

func (p *partner) send(env node.Env, m wire.Message) {
	if p.name != "" {
		env.Send(p.name, m)
	}
}

func (m *Merger) newRestorer(e *engine) *restore.Restorer {
	basis := wire.WindowsBasis{Layout: e.layout.ID, Territory: e.index, Late: m.clock.Schedule.Late(), UnknownPast: m.unknownPast, MaskChanges: m.allMaskChanges()}
	return &restore.Restorer{Config: restore.Config{
		Env: m.env, Log: m.config.Log, Basis: basis, Queries: e.queries, Workers: e.workers,
		Backfill: e.backfill.Add,
	}}
}

// serveWindows helps a merger that has just started.
func (m *Merger) serveWindows(from string, r *wire.WindowsRequest) {
	if e := m.engine(r.Basis.Layout, r.Basis.Territory); e != nil {
		e.restorer.Serve(from, r)
	} else {
		m.env.Send(from, &wire.WindowsReply{Basis: r.Basis})
	}
}

// receiveWindows counts what the partner has sent, and answers the windows that this completes.
func (m *Merger) receiveWindows(now node.Now, from string, r *wire.WindowsReply) {
	e := m.engine(r.Basis.Layout, r.Basis.Territory)
	if e == nil || from != m.partner.name {
		return
	}
	changed, err := e.restorer.Receive(now, r)
	if err != nil {
		m.rejections.malformed(now, from, err)
	}
	e.answers.updateAndAnswer(now, changed, e.pending.Newest(), func(int) {}, timebox.Clocks{})
}
