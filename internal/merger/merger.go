package merger

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/cellspeeds"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/layout"
	"github.com/gridline/gridline/internal/merger/network"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/merger/outbox"
	"github.com/gridline/gridline/internal/merger/recorder"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/merger/speculative"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// Config is a merger's settings. Only Name and Run are required.
type Config struct {
	Name         string
	Run          uint64 // must differ from the number of every earlier run under this name
	HistoryBytes int    // memory for recent frames
	Workers      int    // how many goroutines one call may use; the number changes no result
	Log          *slog.Logger
	Metrics      prometheus.Registerer
	Store        store.Store // of history; without one no bins are written
	OwnMaps      store.Store // the node's copies of the networks' maps; may be nil
	Folder       disk.Folder // the node's own; without one it keeps no stamps

	MemoryLimit int     // bytes, for the whole process
	Cores       float64 // that it may use
	// Clock times the queries. Without it they take no time, so none is deferred or suspended for lack of CPU.
	Clock timebox.Clock
	// ThreadClock, if set, reads the calling thread's CPU time, so that no query is charged for a wait for a core.
	ThreadClock timebox.Clock
	// Lull, if set, is called once a second, between one second's answers and the next second's work.
	// It is told if a rush of work is near, or under way.
	Lull func(rush bool)
	// Wall reads the wall clock in Unix milliseconds, so that traces can include the time that a build takes.
	Wall func() int64

	// OpenRate is from how many delayed readings a second an area counts them while they are open. Tests lower it.
	OpenRate int
	// StayOpen is for how many seconds it goes on with that while few arrive. Tests lower it.
	StayOpen reading.Second
}

func (c *Config) setDefaults() {
	if c.HistoryBytes <= 0 {
		c.HistoryBytes = 800 << 20
	}
	if c.MemoryLimit <= 0 {
		c.MemoryLimit = 64 << 30
	}
	if c.Cores <= 0 {
		c.Cores = MaxWorkers
	}
	if c.Workers <= 0 {
		c.Workers = min(runtime.GOMAXPROCS(0), MaxWorkers)
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
}

// GCPercent suits a merger's process. Nearly all of its heap is frames and panes, which have no
// pointers and cost little to collect: letting it double between collections would waste gigabytes.
const GCPercent = 45

// MaxWorkers is how many goroutines a merger uses by default, if it has the cores.
const MaxWorkers = 16

const tick = 100 * time.Millisecond

// A Merger is a node.Role. It holds what its engines share, and routes messages to them.
type Merger struct {
	spareRoom bool // as in the last wire.CentreTime

	oldData
	config     Config
	memory     memoryShares
	env        node.Env
	view       *view.View
	metrics    *metrics
	rejections *rejections
	suspects   map[string]suspicion // by node

	clock       clustertime.Merger
	seals       seenSeals
	fetcher     *fetch.Fetcher
	cache       *framecache.Store
	source      *source.Source
	recent      framecache.Recent
	speculative speculative.Frames
	rates       arrivals.Rates
	outbox      *outbox.Outbox
	tables      *network.Outbox
	maps        *network.Maps
	inbox       []*arrival
	partner     partner
	orders      *orders.Sender
	ordered     int // the sum of the engines' additions to their books, when the orders were last refreshed
	cellSpeeds  *cellspeeds.Server
	engines     []*engine            // in order of layout and territory
	draining    []*recorder.Recorder // of stopped engines, whose bins still wait for the store
	nextTick    time.Duration
	maskChanges map[city.StationID]int // how often each group's masks had changed, when last seen
	unknownPast bool                   // the value of the view's UnknownPast with which the engines were started

	budget  *budget.Scheduler
	deleted deletedRows
	planned reading.Second // the second after whose seal the budget last placed the queries
}

// New returns a merger that waits for its first view.
func New(env node.Env, c Config) *Merger {
	c.setDefaults()
	metrics := newMetrics(c.Metrics)
	memory := c.memoryShares()
	answers := outbox.New(env, c.Run, memory.answers)
	answers.Wall = c.Wall
	scheduler := budget.New(c.Cores, memory.queries)
	scheduler.Lend(memory.loan)
	return &Merger{
		memory:      memory,
		config:      c,
		env:         env,
		metrics:     metrics,
		suspects:    map[string]suspicion{},
		seals:       newSeenSeals(),
		rejections:  &rejections{log: c.Log, counter: metrics.rejected},
		cache:       framecache.NewStore(memory.frames),
		speculative: speculative.Frames{},
		outbox:      answers,
		tables:      network.NewOutbox(env, c.Run, memory.answers/2),
		maps:        &network.Maps{Env: env, Files: networkfiles.Copies{Own: c.OwnMaps, Shared: c.Store}, Log: c.Log},
		maskChanges: map[city.StationID]int{},
		budget:      scheduler,
	}
}

// Ready returns nil once the merger could answer without the other merger of its pair. A newer layout that is
// still filling does not count: the coordinators keep the older one until it has caught up.
func (m *Merger) Ready(now node.Now) error {
	switch {
	case m.view == nil || len(m.view.Layouts) == 0:
		return errors.New("waiting for the coordinators to lay out the territories")
	case len(m.engines) > 0 && !m.clock.Known():
		return errors.New("waiting for the first frame from a station")
	}
	for _, e := range m.engines {
		if p := e.progress(now); p.Layout == m.engines[0].layout.ID && (p.Backfilling > 0 || p.Newest == 0) {
			return fmt.Errorf("catching up: %d of %d queries wait for their history", p.Backfilling, p.Queries)
		}
		if homes := e.unheard(0); e.layout.ID == m.engines[0].layout.ID && len(homes) > 0 {
			return fmt.Errorf("catching up: no frame has come from %d running groups, such as that of %s", len(homes), homes[0].Name())
		}
	}
	return nil
}

// ApplyView implements node.Role.
func (m *Merger) ApplyView(now node.Now, v *view.View, u *view.Update) {
	first := m.view == nil
	if first {
		m.view = v
		m.clock.Schedule = v.City.Schedule
		m.openOldData()
		m.fetcher = fetch.New(m.ladder, v)
		m.fetcher.MayHaveOldReadings = m.ladder.Covers
		m.fetcher.NumberFor(m.config.Run)
		m.source = source.New(source.Config{Env: m.env, View: v, Fetcher: m.fetcher, Cache: m.cache})
		m.orders = orders.NewSender(m.env, m.bookOf)
		m.cellSpeeds = cellspeeds.NewServer(m.env, v, m.fetcher, m.cache)
		m.loadStamps()
	}
	if first || len(u.Groups.Put)+len(u.Groups.Drop) > 0 {
		m.ladder.ApplyView(v)
	}
	m.fetcher.ApplyView(u)
	m.judgeSuspects(now)
	var sealed reading.Second
	if m.clock.Known() {
		sealed = m.clock.Newest(now)
	}
	for _, e := range m.engines {
		e.recorder.NoteDeleted(u.Deleted.Put)
		e.networks.NoteDeleted(u.Deleted.Put)
		e.applyQueries(u.Queries, sealed)
	}
	m.deleted.apply(u.Deleted)
	m.setAside()
	startsAfresh := m.applyMasks(u.Groups.Put) || len(u.Layouts.Put)+len(u.Layouts.Drop) > 0
	raised, networks := m.applyLate(!startsAfresh, sealed)
	layoutsChanged := startsAfresh || raised
	m.outbox.SetMaskChanges(now, m.allMaskChanges(), v)
	m.tables.SetMaskChanges(m.allMaskChanges(), v)
	if layoutsChanged {
		m.applyLayouts()
		m.resumeNetworks(networks)
		m.fetcher.Need(m.neededGroups())
		m.nextTick = now.Mono
	} else if len(u.Plan.Put)+len(u.Plan.Drop)+len(u.Homes.Put) > 0 {
		m.fetcher.FollowPlan(now, m.neededGroups())
		m.nextTick = now.Mono
	}
	if first { // Only at the start: a merger that is running is not stopped, but suspends the queries that it has no room for.
		for _, e := range m.engines {
			e.queries.MemoryAtStart = m.config.MemoryLimit
		}
	}
	if len(u.Homes.Put) > 0 { // before any epoch is taken for empty
		m.source.FollowHomes(now)
		for _, e := range m.engines {
			e.pending.FollowHomes(now)
		}
	}
	m.applyEpochs(now, u.Groups.Put)
}

func (m *Merger) allMaskChanges() (all int) {
	for _, changes := range m.maskChanges {
		all += changes
	}
	return all
}

// applyMasks stops all engines if a group's masks have changed, and reports whether it has. New engines then count everything again,
// since what a window has counted of a newly masked second cannot be taken out of it.
func (m *Merger) applyMasks(groups map[city.StationID]view.Group) (stopped bool) {
	for id, g := range groups {
		if g.Masks.Changes > m.maskChanges[id] {
			m.maskChanges[id] = g.Masks.Changes
			m.cache.Discard(id, g.Masks.Has)
			stopped = true
		}
	}
	if m.view.Cluster.UnknownPast != m.unknownPast { // The seconds before the cluster were taken to be empty, or are now.
		m.unknownPast, stopped = m.view.Cluster.UnknownPast, true
	}
	if stopped {
		for _, e := range m.engines {
			m.retire(e)
		}
		m.engines, m.recent = nil, framecache.Recent{}
	}
	return stopped
}

// applyLate starts the engines afresh if late_s has been raised, and reports whether it has stopped them.
// They fill their windows again as after a restart, but the frames that are cached stay valid.
//
// A network's windows take long to fill, and what they have counted stays right if the raise begins after the newest sealed second.
// So if the same territories go on, it returns their networks, which are still running.
func (m *Merger) applyLate(sameTerritories bool, sealed reading.Second) (stopped bool, networks []*network.Territory) {
	times := m.view.City.Schedule
	if slices.Equal(times.Later(), m.clock.Schedule.Later()) {
		return false, nil
	}
	inTime := times.LateOf(sealed) == m.clock.Schedule.LateOf(sealed)
	m.clock.Schedule = times
	m.source.EndAll()
	for _, e := range m.engines {
		if sameTerritories && inTime {
			networks, e.networks = append(networks, e.networks), m.newNetworks(e)
		}
		m.retire(e)
	}
	m.engines = nil
	return true, networks
}

// applyLayouts runs an engine for each territory that names this merger, and stops all others.
func (m *Merger) applyLayouts() {
	if err := m.config.checkGrid(m.view.City.Grid.Cells()); err != nil {
		m.env.Fail(err)
		return
	}
	var engines []*engine
	for _, id := range slices.Sorted(maps.Keys(m.view.Layouts)) {
		row := m.view.Layouts[id]
		for index, t := range row.Territories {
			if !slices.Contains(t.Mergers, m.config.Name) {
				continue
			}
			e := m.engine(id, index)
			if e == nil || !e.layout.Matches(row) {
				l, err := layout.New(m.view.City, id, row, m.config.Workers)
				if err != nil {
					m.config.Log.Error("refused a layout", "layout", id, "error", err)
					break
				}
				e = m.newEngine(l, index)
			}
			e.answers.backwards = t.Mergers[0] != m.config.Name
			e.background.Backwards = e.answers.backwards
			engines = append(engines, e)
		}
	}
	for _, e := range m.engines {
		if !slices.Contains(engines, e) {
			m.retire(e)
		}
	}
	for _, e := range engines {
		if redundant := e.layout.ID != engines[0].layout.ID; redundant != e.redundant {
			e.redundant = redundant
			for _, q := range e.queries.All() {
				m.budget.SetRedundant(&q.Account, redundant)
			}
		}
	}
	m.engines = engines
	m.partner.applyLayouts(m.view, m.config.Name, engines)
}

// retire stops an engine, and goes on writing the bins that it has finished.
func (m *Merger) retire(e *engine) {
	e.stop()
	e.recorder.Retire()
	m.draining = append(m.draining, e.recorder)
}

func (m *Merger) engine(layout int64, territory int) *engine {
	i := slices.IndexFunc(m.engines, func(e *engine) bool { return e.layout.ID == layout && e.index == territory })
	if i < 0 {
		return nil
	}
	return m.engines[i]
}

// bookOf returns the standing queries over a home, or nil if this merger does not know them.
func (m *Merger) bookOf(home city.StationID) *orders.Book {
	for _, e := range m.engines {
		if e.territory.IsHome(home) && e.queries.Loaded() {
			return e.standing
		}
	}
	return nil
}

// neededGroups returns the territories' homes, and the groups to which the plan transfers slots of their cells.
func (m *Merger) neededGroups() (groups []city.StationID) {
	for _, e := range m.engines {
		groups = append(groups, e.followPlan()...)
	}
	return append(groups, m.networkGroups()...)
}

// Lost implements node.Logic.
func (m *Merger) Lost(now node.Now, peer string) {
	m.partner.lost(peer)
	m.fetcher.Lost(now, peer)
}

// Advance implements node.Logic.
func (m *Merger) Advance(now node.Now) time.Duration {
	ticked := now.Mono >= m.nextTick
	if ticked {
		m.noteWait(now)
		m.nextTick = now.Mono + tick
		m.setAside()
		alive := &wire.PartnerAlive{}
		if m.plan(now) {
			alive.Established = m.budget.Established()
		}
		m.recent.Expire(now.Mono)
		m.ladder.Advance(now)
		m.partner.send(m.env, alive)
		m.renewSubscriptions(now)
		m.draining = slices.DeleteFunc(m.draining, func(r *recorder.Recorder) bool { return r.Drain(now) })
	}
	wake := m.nextTick
	unbuilt, additions := 0, 0
	for _, e := range m.engines {
		additions += e.standing.Additions()
		wake = min(wake, e.advance(now, ticked))
		unbuilt += e.pending.Unbuilt()
	}
	m.outbox.Flush(now)
	m.keepStamps(now)
	wake = min(wake, m.advanceNetworks(now, ticked))
	m.source.Advance(now)
	if additions != m.ordered {
		m.ordered = additions
		m.orders.Refresh(now)
	}
	m.fetcher.Fetch(now, ticked, unbuilt < m.memory.unbuilt)
	if ticked && m.clock.Known() {
		m.cache.Forget(oldestRetained(m.view, m.clock.Newest(now)))
	}
	return max(wake-now.Mono, 0)
}

// oldestRetained returns the oldest second that the stations may still have.
func oldestRetained(v *view.View, newest reading.Second) reading.Second {
	const margin = 10
	return newest - v.City.Schedule.Retention() - margin
}

// FillHeartbeat implements node.Role.
func (m *Merger) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	var layouts []wire.LayoutProgress
	for _, e := range m.engines {
		p := e.progress(now)
		if n := len(layouts); n > 0 && layouts[n-1].Layout == p.Layout {
			sum := &layouts[n-1]
			sum.Queries += p.Queries
			sum.Backfilling += p.Backfilling
			sum.ForOthers += p.ForOthers
			sum.Unheard += p.Unheard
			sum.Newest = min(sum.Newest, p.Newest)
			sum.Add(p.Written)
		} else {
			layouts = append(layouts, p)
		}
	}
	h.Merger = &wire.MergerLoad{Layouts: layouts, Room: m.room(), Link: m.linkLoad(now)}
	h.WantsTime = true
	h.Merger.History = m.reportHistory()
	h.Merger.Seals, h.Merger.Disproofs = m.reportSeals(), m.reportDisproofs()
	m.setGauges(now, layouts)
}
