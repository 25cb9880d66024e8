package sim_test

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/form"
)

// An observer sees every message on the network, which no client can. That tells which incomplete answers the faults justify.
type observer struct {
	view              view.View                         // the newest that any gateway or merger was sent; it may lack queries
	pieces            map[string]arrivedPieces          // of the transfer that each node was last sent
	gatewayView       view.View                         // the newest that any gateway was sent
	destinations      map[grid.Cell][]city.StationID    // that any plan has named
	regrouped         map[city.StationID]bool           // its members have changed
	first             map[city.StationID]reading.Second // where each group last began again, after it had stopped
	sealed            map[city.StationID]reading.Second
	ledAt             map[city.StationID]time.Duration
	seated            map[city.StationID][]city.StationID
	shares            map[cellSecond][]seenShare
	unobserved        map[shareSecond]bool
	speculativeFrames map[uint64]*form.Frame
	completeFrom      reading.Second          // earlier seconds may have been on disks that the scenario has destroyed
	closedBy          map[epoch.Link][]string // the stations that have synced a log for a close, by the link that it leads to
	excuses           []excuse

	mayBeIncomplete func(*query) bool // whether a query's answers may be incomplete; nil allows it for all
	promptWithin    time.Duration     // of their grace
	promptFrom      int64             // unless 0, windows that end from then on must be answered in time
	dueThrough      reading.Second

	offline                   []city.StationID // groups that had no pair
	offlineFrom, offlineUntil int64
	faultFree                 []millisRange // in which no fault may cost a reading

	graces

	wellBy      time.Duration // unless 0, an incomplete answer needs an excuse from then on
	symptomAt   time.Duration
	lastSymptom func() string
}

type cellSecond struct {
	cell   grid.Cell
	second reading.Second
}

type shareSecond struct {
	cellSecond
	slots reading.Slots
}

func newObserver() observer {
	return observer{
		destinations: map[grid.Cell][]city.StationID{}, ledAt: map[city.StationID]time.Duration{},
		seated: map[city.StationID][]city.StationID{}, shares: map[cellSecond][]seenShare{}, speculativeFrames: map[uint64]*form.Frame{},
		unobserved: map[shareSecond]bool{},
		regrouped:  map[city.StationID]bool{},
		first:      map[city.StationID]reading.Second{}, sealed: map[city.StationID]reading.Second{}, graces: newGraces(),
	}
}

func (c *cluster) observe(from, to string, m wire.Message) {
	if i := slices.IndexFunc(c.triggers, func(strikes func(_, _ string, _ wire.Message) bool) bool { return strikes(from, to, m) }); i >= 0 {
		c.triggers = slices.Delete(c.triggers, i, i+1)
	}
	if *messages {
		c.logf("            %s to %s: %s", from, to, describe(m))
	}
	switch m := m.(type) {
	case *wire.ViewUpdate:
		if m.Piece != nil {
			c.observePiece(m.Piece, to)
		}
		if m.Update != nil && c.pieces[to].complete(m.Needs) {
			c.observeUpdate(c.withQueries(m, to), c.machine(to).self.Role)
		}
	case *wire.Heartbeat:
		c.observeCloses(from, m.Epochs)
		if m.Station != nil {
			c.observeLoad(m.Station)
		}
	case *wire.Delivery:
		c.observeFrames(from, c.unpack(from, "delivered", m.Frame))
	case *wire.SpeculativeFrame:
		c.speculativeFrames[m.Sum()] = c.unpack(from, "speculative", m.Frame)
	case *wire.ConfirmFrame:
		if speculative, arrived := c.speculativeFrames[m.Sum]; arrived {
			if len(m.More) > 0 {
				speculative = speculative.With(c.unpack(from, "added", m.More))
			}
			c.observeFrames(from, speculative)
			c.tally["confirmed speculative frames"]++
		}
	case *wire.FetchReply:
		for _, encoded := range m.Frames {
			c.observeFrames(from, c.unpack(from, "fetched", encoded))
		}
	case *wire.Forward:
		c.observeBatches(from, to, m.Batches...)
	case *wire.Lookup:
		if m.Batch.Batch != nil { // Otherwise it has counts.
			c.observeBatches(m.Router, to, m.Batch)
		}
	case *wire.Acks:
		c.observeAcks(from, to, m)
	case *wire.Loans:
		c.tally["slot transfers"]++
	case *wire.Panes:
		c.tally["panes between territories"]++
	case *wire.FetchRequest:
		if len(m.Cells) > 0 && !c.answersFor(from, c.view.City.Shard(m.Cells[0].First)) {
			c.tally["remakes between territories"]++
		}
	case *wire.RepairReply:
		c.tally["frames repaired"] += len(m.Frames)
	}
}

func (c *cluster) observeUpdate(u view.Update, to view.Role) {
	if u.Cluster != nil {
		c.bootstrappedAt = u.Cluster.First
	}
	for cell, plan := range u.Plan.Put {
		for _, transfer := range plan.Transfers {
			if !slices.Contains(c.destinations[cell], transfer.To) {
				c.destinations[cell] = append(c.destinations[cell], transfer.To)
			}
		}
	}
	for id, g := range u.Groups.Put {
		c.regrouped[id] = c.regrouped[id] || !slices.Equal(g.Members, g.InitialMembers)
		c.observeEpochs(id, g)
	}
	if own := u; to == view.Gateway && u.Since <= c.gatewayView.Revision && u.Revision > c.gatewayView.Revision {
		must(c.gatewayView.Apply(&own))
	}
	if to != view.Station && u.Since <= c.view.Revision && u.Revision > c.view.Revision {
		must(c.view.Apply(&u))
		if len(u.Plan.Put)+len(u.Plan.Drop) > 0 {
			c.logf("    the plan: %s", describePlan(c.view.Plan))
		}
	}
}

// beforeATakeover reports whether a reading may be of a second for which no running log knows the statuses.
func (c *cluster) beforeATakeover(r reading.Reading) bool {
	cell, _, _ := c.city.Grid.Locate(r.Position)
	homes := c.view.Homes.Ever(c.city.Shard(cell))
	before := func(group city.StationID) bool { return r.Second() < c.first[group] }
	return slices.ContainsFunc(homes, before) || slices.ContainsFunc(c.destinations[cell], before)
}

func (c *cluster) observeLoad(load *wire.StationLoad) {
	for _, g := range load.Groups {
		if g.Leading {
			c.sealed[g.Group] = max(c.sealed[g.Group], g.Sealed)
			c.ledAt[g.Group] = c.Elapsed()
			c.seated[g.Group] = slices.Sorted(slices.Values(g.Members))
		}
	}
}

// unpack decodes a frame on its way, and counts its form.
func (c *cluster) unpack(from, how string, encoded []byte) *form.Frame {
	f, err := form.Unpack(c.city, encoded)
	must(err)
	f.ListEmpty()
	if c.machine(from).self.Role == view.Merger {
		c.tally[how+" frames relayed"]++
		return f
	}
	if len(f.Parts) == 0 {
		c.tally[how+" frames: plain"]++
	}
	for _, part := range f.Parts {
		c.tally[how+" parts: "+[...]string{form.Empty: "empty", form.Exact: "exact", form.Compact: "compact", form.Sketched: "panes"}[part.Kind]]++
	}
	return f
}

// A seenShare is the first account of some slots. For as long as they have come only as panes, their speeds are not known, and at most their count is.
type seenShare struct {
	slots  reading.Slots
	speeds []reading.Speed
	count  int

	known, counted bool
}

func (a seenShare) contradicts(b seenShare) bool {
	return a.slots != b.slots || a.counted && b.counted && a.count != b.count || a.known && b.known && !slices.Equal(a.speeds, b.speeds)
}

func seeShare(f *form.Frame, n int) seenShare {
	share := f.Shares[n]
	seen := seenShare{slots: share.Slots, speeds: slices.Clone(share.Speeds), count: len(share.Speeds), known: true, counted: true}
	for _, p := range f.Parts {
		if p.Kind == form.Sketched && p.First <= n && n < p.End {
			seen.known = false
			seen.counted = p.Summaries != nil
			if seen.counted {
				seen.count += int(p.Summaries[n-p.First].Count)
			}
		}
	}
	return seen
}

// observeFrames checks that no two stations ever send different data for one slot in one second.
func (c *cluster) observeFrames(from string, f *form.Frame) {
	if early := (f.Second + 1).Millis() + int64(c.city.GraceMS) - c.Millis(); early > 10 {
		c.violation("%s has sealed second %.0f of group %d, %d ms early", from, at(f.Second.Millis()), f.Group, early)
	}
	c.observeDelayed(from, f)
	c.observeHomes(from, f)
	for n, share := range f.Shares {
		where := cellSecond{share.Cell, f.Second}
		which := shareSecond{where, share.Slots}
		if was, known := c.unobserved[which]; known && was != f.Unobserved {
			c.violation("%s disagrees on whether cell %d was observed in second %.0f", from, share.Cell, at(f.Second.Millis()))
		}
		c.unobserved[which] = f.Unobserved
		seen := seeShare(f, n)
		switch i := slices.IndexFunc(c.shares[where], func(old seenShare) bool { return old.slots&share.Slots != 0 }); {
		case i < 0:
			c.shares[where] = append(c.shares[where], seen)
		case c.shares[where][i].contradicts(seen):
			c.violation("%s gives different data for cell %d in second %.0f, for group %d", from, share.Cell, at(f.Second.Millis()), f.Group)
		case seen.known || !c.shares[where][i].counted:
			c.shares[where][i] = seen
		}
	}
}

// A footprint is how a query's area falls on the cells, found by trying points.
type footprint struct {
	parts map[grid.Cell]float64 // which add up to 1
	near  []grid.Cell           // all that its box touches
}

// footprintError is how far off the sum of some parts can be.
const footprintError = 0.06

func (c *cluster) footprintOf(q *query) *footprint {
	if q.footprint != nil {
		return q.footprint
	}
	shape, err := audit.AreaOf(q.asked)
	must(err)
	box := area.Bounds(q.row.Area).Degrees()
	low, _ := grid.PointAt(max(box[0], west), max(box[1], south))
	high, _ := grid.PointAt(min(box[2], west+side), min(box[3], south+side))
	const steps = 60
	counts := map[grid.Cell]int{}
	total := 0
	for i := range int32(steps * steps) {
		p := grid.Point{X: low.X + (high.X-low.X)*(2*(i%steps)+1)/(2*steps), Y: low.Y + (high.Y-low.Y)*(2*(i/steps)+1)/(2*steps)}
		if shape.Contains(p) {
			cell, _, _ := c.city.Grid.Locate(p)
			counts[cell]++
			total++
		}
	}
	q.footprint = &footprint{parts: map[grid.Cell]float64{}}
	for cell := range grid.Cell(c.city.Grid.Cells()) {
		if b := c.city.Grid.Bounds(cell); b.Min.X <= high.X+1 && low.X <= b.Max.X+1 && b.Min.Y <= high.Y+1 && low.Y <= b.Max.Y+1 {
			q.footprint.near = append(q.footprint.near, cell)
			q.footprint.parts[cell] = float64(counts[cell]) / float64(max(1, total))
		}
	}
	return q.footprint
}

// fractionOf returns how much of a footprint some groups can have owned, and whether they can have owned any.
func (c *cluster) fractionOf(g *footprint, groups ...city.StationID) (part float64, any bool) {
	for _, cell := range g.near {
		if slices.ContainsFunc(groups, func(id city.StationID) bool {
			return id == c.city.Shard(cell) || slices.Contains(c.view.Homes.Ever(c.city.Shard(cell)), id) || slices.Contains(c.destinations[cell], id)
		}) {
			part = part + g.parts[cell]
			any = true
		}
	}
	return part, any
}

// checkIncomplete says what is wrong with the coverage and the missing stations that an incomplete answer states.
func (c *cluster) checkIncomplete(q *query, a *api.Answer) string {
	g := c.footprintOf(q)
	var missing []city.StationID
	for _, id := range a.Missing {
		missing = append(missing, city.StationID(id))
		if _, needed := c.fractionOf(g, city.StationID(id)); !needed {
			return fmt.Sprintf("but does not need station %d", id)
		}
	}
	absent, _ := c.fractionOf(g, missing...)
	if len(missing) == 0 || 1-a.Covered > absent+footprintError {
		return fmt.Sprintf("but those have only %.3f of it", absent)
	}
	if c.offline == nil || c.mayBeIncomplete == nil {
		return ""
	}
	if slices.ContainsFunc(missing, func(id city.StationID) bool { return !slices.Contains(c.offline, id) }) {
		return fmt.Sprintf("but only %v have no pair", c.offline)
	}
	if absent, _ := c.fractionOf(g, c.offline...); a.StartMS > c.offlineFrom && c.Millis() < c.offlineUntil && math.Abs(1-a.Covered-absent) > footprintError {
		return fmt.Sprintf("but the lost stations have %.3f of it", absent)
	}
	return ""
}

// expectOutage requires complete data from all groups but those that some stations' loss leaves without a pair.
func (c *cluster) expectOutage(lost []city.StationID) {
	for id, g := range c.view.Groups {
		if !slices.ContainsFunc(lost, func(m city.StationID) bool { return !slices.Contains(g.Members, m) }) {
			c.offline = append(c.offline, id)
		}
	}
	slices.Sort(c.offline)
	c.offlineFrom = c.Millis()
	c.offlineUntil = math.MaxInt64
	c.promptFrom = c.Millis()
	c.promptWithin = 1500 * ms
	c.mayBeIncomplete = func(q *query) bool {
		_, needs := c.fractionOf(c.footprintOf(q), c.offline...)
		return needs
	}
}

// answersFor reports whether a home is in any territory of a merger.
func (c *cluster) answersFor(merger string, home city.StationID) bool {
	for _, l := range c.view.Layouts {
		if slices.ContainsFunc(l.Territories, func(t view.Territory) bool {
			return slices.Contains(t.Mergers, merger) && slices.Contains(t.Homes, home)
		}) {
			return true
		}
	}
	return false
}

// arrivedPieces are the queries that have reached a node ahead of an update, with no piece left out.
type arrivedPieces struct {
	wire.QueryTransfer
	queries []*view.Query
}

// complete reports false for an update that has overtaken one of its pieces, or lost it. A node does not apply that one either.
func (a arrivedPieces) complete(needs *wire.QueryTransfer) bool {
	return needs == nil || a.Since == needs.Since && a.Through >= needs.Through
}

func (c *cluster) observePiece(p *wire.QueryPiece, to string) {
	if c.pieces == nil {
		c.pieces = map[string]arrivedPieces{}
	}
	switch arrived := c.pieces[to]; {
	case p.After == p.Since:
		c.pieces[to] = arrivedPieces{p.QueryTransfer, slices.Clone(p.Changes.Queries)}
	case p.Continues(arrived.QueryTransfer) && p.After == arrived.Through:
		c.pieces[to] = arrivedPieces{p.QueryTransfer, append(arrived.queries, p.Changes.Queries...)}
	}
}

// withQueries returns an update with the queries that went ahead of it.
func (c *cluster) withQueries(m *wire.ViewUpdate, to string) view.Update {
	u := *m.Update
	if m.Needs == nil {
		return u
	}
	u.Queries.Put = map[string]*view.Query{}
	for _, q := range c.pieces[to].queries {
		u.Queries.Put[q.ID] = q
		if q.IsTombstone() {
			delete(u.Queries.Put, q.ID)
			u.Queries.Drop = append(u.Queries.Drop, q.ID)
		}
	}
	u.SetRows(u.Queries)
	return u
}
