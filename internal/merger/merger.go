// Package merger answers the standing queries of a territory from the stations' frames.
//
// The arithmetic is in packages pane and sketch. This one decides what is counted, and when:
//
//   - A claim is what some queries are still owed of one second. Its account takes each slot of
//     each cell once, and each second of each query belongs to one claim at a time. Those two rules
//     are all that exactly-once counting rests on here: frames may come from anywhere, in any order.
//   - Every new second opens a live claim for all queries. History is no different: a new query, a
//     restart or a pause leaves seconds unfilled, and the filler opens claims for them, a few at a time.
//   - What a claim has taken is built into panes in instalments: at once when nothing is owed,
//     otherwise after a short wait. So a query waits only for the stations that it needs, and
//     data that comes late costs only its own size.
//   - Most readings come a round before their seal, in drafts. Their panes are built then, and used if
//     the frames bear them out, so that little is left to do when the grace ends.
//   - A query's window is whole when its timelines say so. Otherwise it is answered as incomplete,
//     once its patience has run out by a clock that is set from the stations' seals.
//   - An engine does all this for one territory of one layout. A query that spans territories has its
//     home in one of them, to which the others send their panes.
//
// A merger has no disk. Everything it knows can be fetched again, and its twin answers meanwhile.
package merger

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/outbox"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// Config is a merger's settings. Only Name and Run are required.
type Config struct {
	Name         string
	Run          uint64 // must differ from that of every earlier run under this name
	HistoryBytes int    // memory for recent frames
	FetchRate    int    // bytes a second of history to ask of the stations, for new queries and again for a rebuild
	Workers      int    // goroutines over which one call may spread; they change no result
	Log          *slog.Logger
	Metrics      prometheus.Registerer
}

func (c *Config) settle() {
	if c.HistoryBytes <= 0 {
		c.HistoryBytes = 1000 << 20
	}
	if c.FetchRate <= 0 {
		c.FetchRate = 128 << 20
	}
	if c.Workers <= 0 {
		c.Workers = min(runtime.GOMAXPROCS(0), 16)
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
}

// GCPercent suits a merger's process. Nearly all of its heap is frames and panes, which have no
// pointers and cost little to collect: letting it double between collections would waste gigabytes.
const GCPercent = 30

const (
	tick = 100 * time.Millisecond
	// mostUnbuilt is how many bytes of readings may wait to be built before history is no longer fetched.
	mostUnbuilt = 192 << 20
)

// A Merger is a node.Role.
type Merger struct {
	config  Config
	env     node.Env
	view    *view.View
	metrics *metrics

	clock    clustertime.Merger
	supply   *fetch.Fetcher
	recent   *framecache.Store
	drafts   map[city.StationID]draft
	outbox   *outbox.Outbox
	engines  []*engine // in order of layout and territory
	orders   orders
	surveys  surveys
	nextTick time.Duration
	alarmed  time.Duration // until when further alarms are only counted
}

// New returns a merger that waits for its first view.
func New(env node.Env, c Config) *Merger {
	c.settle()
	return &Merger{
		config:  c,
		env:     env,
		metrics: newMetrics(c.Metrics),
		recent:  framecache.NewStore(c.HistoryBytes),
		drafts:  map[city.StationID]draft{},
		outbox:  outbox.New(env, c.Run),
	}
}

// Ready returns nil once the merger could answer without its twin.
func (m *Merger) Ready(node.Now) error {
	switch {
	case m.view == nil || len(m.view.Layouts) == 0:
		return errors.New("waiting for the coordinators to lay out the territories")
	case len(m.engines) > 0 && !m.clock.Known():
		return errors.New("waiting for the first frame from a station")
	}
	for _, e := range m.engines {
		if p := e.progress(); p.Backfilling > 0 || p.Newest == 0 {
			return fmt.Errorf("catching up: %d of %d queries wait for their history", p.Backfilling, p.Queries)
		}
	}
	return nil
}

// ApplyView implements node.Role.
func (m *Merger) ApplyView(now node.Now, v *view.View, u *view.Update) {
	if m.view == nil {
		m.view, m.supply = v, fetch.New(m.env, v, m.config.FetchRate)
		m.clock.Grace = int64(v.City.GraceMS)
	}
	m.supply.ApplyView(u)
	for _, e := range m.engines {
		e.see(u.Queries)
	}
	layouts := len(u.Layouts.Put)+len(u.Layouts.Drop) > 0
	if layouts {
		m.seeLayouts()
	}
	if layouts || len(u.Plan.Put)+len(u.Plan.Drop) > 0 {
		m.supply.Need(m.neededGroups())
		m.orders.stale = true
		m.nextTick = now.Mono
	}
}

// neededGroups returns the territories' homes, and the groups to which the plan lends their cells.
func (m *Merger) neededGroups() (groups []city.StationID) {
	for _, e := range m.engines {
		groups = append(groups, e.atlas.Homes()...)
		for cell, plan := range m.view.Plan {
			for _, loan := range plan.Transfers {
				if e.atlas.Has(cell) {
					groups = append(groups, loan.To)
				}
			}
		}
	}
	return groups
}

// Receive implements node.Logic.
func (m *Merger) Receive(now node.Now, from string, message wire.Message) {
	switch message := message.(type) {
	case *wire.Delivery:
		m.delivered(now, from, message)
	case *wire.SpeculativeFrame:
		m.drafted(now, from, message)
	case *wire.ConfirmFrame:
		m.confirmed(now, message)
	case *wire.FetchReply:
		m.fetched(now, from, message)
	case *wire.Panes:
		if e := m.engine(message.Layout, message.To); e != nil {
			e.receivePanes(now, from, message)
		}
	case *wire.PanesRequest:
		if e := m.engine(message.Layout, message.To); e != nil {
			e.resendPanes(from, message)
		}
	case *wire.SubscribeAnswers:
		m.outbox.Subscribe(now, from)
	case *wire.ReplayRequest:
		m.outbox.Replay(from, message)
	case *wire.CellSpeedsRequest:
		m.survey(now, from, message.ID)
	}
}

func (m *Merger) delivered(now node.Now, from string, d *wire.Delivery) {
	f := m.decode(now, from, d.Frame, d.Thinned)
	if f == nil {
		return
	}
	m.metrics.delivered.Add(float64(len(d.Frame) + len(d.Thinned)))
	m.takeLive(now, f)
}

func (m *Merger) takeLive(now node.Now, f *framecache.Frame) {
	if _, exists := m.view.Groups[f.Group]; exists && m.clock.Sealed(now, f.Group, f.Second, m.supply.Subscriptions()) {
		m.outbox.Sealed(f.Second)
	}
	m.supply.Delivered(now, f.Group, len(f.Encoded))
	for _, e := range m.engines {
		e.keepTime(now)
		for _, loan := range f.Transfers {
			if e.atlas.Has(loan.Cell) {
				m.supply.SubscribeToTransferee(now, loan.To)
			}
		}
	}
	m.take(now, f)
}

func (m *Merger) fetched(now node.Now, from string, reply *wire.FetchReply) {
	for _, encoded := range reply.Frames {
		m.metrics.fetched.Add(float64(len(encoded)))
		if f := m.decode(now, from, encoded, nil); f != nil {
			m.take(now, f)
		}
	}
	for _, encoded := range reply.Extracts {
		m.metrics.fetched.Add(float64(len(encoded)))
		m.takeExtract(now, from, encoded)
	}
	m.supply.Fetched(now, reply)
}

func (m *Merger) decode(now node.Now, from string, encoded, thinned []byte) *framecache.Frame {
	decoded, err := frame.Decode(encoded)
	f := &framecache.Frame{Frame: decoded, Encoded: encoded}
	if err == nil && len(thinned) > 0 {
		f.Thinned, err = thinning.Read(thinned)
	}
	if err == nil && (f.Second < 0 || f.Second > lastSecond) {
		err = errors.New("frame's second is out of range")
	}
	if err != nil {
		m.alarm(now, "malformed", "from", from, "error", err)
		return nil
	}
	return f
}

// take offers a frame to every claim on its second, and keeps it for claims to come.
func (m *Merger) take(now node.Now, f *framecache.Frame) {
	for _, e := range m.engines {
		for _, c := range e.claims[f.Second] {
			e.offer(now, c, f)
		}
	}
	m.recent.Add(f)
}

// alarm reports something that a correct cluster never sends. The data is not counted.
func (m *Merger) alarm(now node.Now, kind string, details ...any) {
	m.metrics.alarms.WithLabelValues(kind).Inc()
	if now.Mono >= m.alarmed {
		m.alarmed = now.Mono + time.Second
		m.config.Log.Error("refused "+kind+" data", details...)
	}
}

// Lost implements node.Logic.
func (m *Merger) Lost(now node.Now, peer string) { m.supply.Lost(now, peer) }

// Advance implements node.Logic.
func (m *Merger) Advance(now node.Now) time.Duration {
	ticked := now.Mono >= m.nextTick
	if ticked {
		m.nextTick = now.Mono + tick
		m.giveOrders(now)
		m.supply.RenewSubscriptions(now)
	}
	wake, unbuilt := m.nextTick, 0
	for _, e := range m.engines {
		wake = min(wake, e.advance(now, ticked))
		unbuilt += e.unbuilt
	}
	m.outbox.Flush(now)
	m.supply.Fetch(now, ticked, unbuilt < mostUnbuilt)
	if ticked && m.clock.Known() {
		m.recent.Forget(m.horizon(m.clock.Newest(now)))
	}
	return max(wake-now.Mono, 0)
}

// horizon is the oldest second that the stations may still have.
func (m *Merger) horizon(newest reading.Second) reading.Second {
	const slack = 10
	return newest - reading.Second(m.view.City.RetentionS) - slack
}

// FillHeartbeat implements node.Role.
func (m *Merger) FillHeartbeat(now node.Now, r *wire.Heartbeat) {
	r.Merger = &wire.MergerLoad{}
	for _, e := range m.engines {
		p := e.progress()
		if n := len(r.Merger.Layouts); n > 0 && r.Merger.Layouts[n-1].Layout == p.Layout {
			sum := &r.Merger.Layouts[n-1]
			sum.Queries, sum.Backfilling, sum.Newest = sum.Queries+p.Queries, sum.Backfilling+p.Backfilling, min(sum.Newest, p.Newest)
		} else {
			r.Merger.Layouts = append(r.Merger.Layouts, p)
		}
	}
	m.measure(now, r.Merger)
}

func (m *Merger) engine(layout int64, territory int) *engine {
	i := slices.IndexFunc(m.engines, func(e *engine) bool { return e.layout.id == layout && e.place == territory })
	if i < 0 {
		return nil
	}
	return m.engines[i]
}

// lastSecond is later than any real one, and leaves room for arithmetic in milliseconds.
const lastSecond = reading.Second(1) << 40
