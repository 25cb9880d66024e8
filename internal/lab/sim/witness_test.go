package sim_test

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
)

// A witness knows what no client can: it overhears the network. That tells which incomplete answers are excused.
type witness struct {
	view       view.View                      // the newest that any gateway was sent
	borrowers  map[grid.Cell][]city.StationID // that any plan has named
	regrouped  map[city.StationID]bool        // its members have changed
	epochs     map[city.StationID]uint32      // the newest of each group
	ledAt      map[control.GroupRef]time.Duration
	voters     map[control.GroupRef][]city.StationID
	shares     map[cellSecond][]frame.Share
	unobserved map[shareSecond]bool
	drafts     map[uint64][]byte
	wholeFrom  reading.Second // earlier seconds may have been lost with a group
	replacedAt reading.Second // the newest first second of a successor
	// Lost groups that had lent slots. Their successors begin only when the borrowers can be reached.
	lostLenders map[city.StationID]bool

	excused      func(*query) bool // from being whole; nil excuses all
	promptWithin time.Duration     // of their grace
	promptFrom   int64             // unless 0, windows that end from then on must be answered in time
	owedThrough  reading.Second

	dark                []city.StationID // groups that had no majority
	darkFrom, darkUntil int64
	harmless            []span // in which no fault may cost a reading

	graces

	troubleAt   time.Duration
	lastTrouble func() string
}

type cellSecond struct {
	cell   grid.Cell
	second reading.Second
}

type shareSecond struct {
	cellSecond
	slots reading.Slots
}

func newWitness() witness {
	return witness{
		borrowers: map[grid.Cell][]city.StationID{}, ledAt: map[control.GroupRef]time.Duration{},
		voters: map[control.GroupRef][]city.StationID{}, shares: map[cellSecond][]frame.Share{}, drafts: map[uint64][]byte{},
		unobserved: map[shareSecond]bool{}, epochs: map[city.StationID]uint32{},
		regrouped: map[city.StationID]bool{}, lostLenders: map[city.StationID]bool{},
		graces: newGraces(),
	}
}

func (c *cluster) overhear(from, to string, m wire.Message) {
	if i := slices.IndexFunc(c.ambushes, func(strikes func(_, _ string, _ wire.Message) bool) bool { return strikes(from, to, m) }); i >= 0 {
		c.ambushes = slices.Delete(c.ambushes, i, i+1)
	}
	if *messages {
		c.tell("            %s to %s: %s", from, to, describe(m))
	}
	switch m := m.(type) {
	case *wire.ViewUpdate:
		if m.Update != nil {
			c.overhearUpdate(*m.Update, c.machine(to).self.Role)
		}
	case *wire.Heartbeat:
		if m.Station != nil {
			c.overhearLoad(m.Station)
		}
	case *wire.Delivery:
		c.overhearFrames(from, m.Frame)
		c.tally["thinned deliveries"] += min(1, len(m.Thinned))
	case *wire.SpeculativeFrame:
		c.drafts[m.Sum()] = m.Frame
		c.tally["thinned drafts"] += min(1, len(m.Thinned))
	case *wire.ConfirmFrame:
		if draft, arrived := c.drafts[m.Sum]; arrived {
			c.overhearFrames(from, draft)
			c.tally["confirmed drafts"]++
		}
	case *wire.FetchReply:
		c.overhearFrames(from, m.Frames...)
		c.tally["extracts"] += len(m.Extracts)
	case *wire.Forward:
		c.overhearForward(from, to, m)
	case *wire.Raft:
		c.overhearRaft(from, to, m)
	case *wire.Acks:
		c.overhearVerdicts(from, to, m)
	case *wire.TransferReply:
		c.tally["hand-overs"]++
	case *wire.Panes:
		c.tally["panes between territories"]++
	case *wire.RepairReply:
		c.tally["frames repaired"] += len(m.Frames)
	}
}

func (c *cluster) overhearUpdate(u view.Update, to view.Role) {
	if u.Cluster != nil {
		c.foundedAt = u.Cluster.First
	}
	for cell, plan := range u.Plan.Put {
		for _, loan := range plan.Transfers {
			if !slices.Contains(c.borrowers[cell], loan.To) {
				c.borrowers[cell] = append(c.borrowers[cell], loan.To)
			}
		}
	}
	for id, g := range u.Groups.Put {
		c.regrouped[id] = c.regrouped[id] || !slices.Equal(g.Members, g.InitialMembers)
		if g.Epoch > c.epochs[id] {
			c.epochs[id] = g.Epoch
			c.wholeFrom, c.replacedAt = max(c.wholeFrom, g.First), max(c.replacedAt, g.First)
			if slices.ContainsFunc(c.city.CellsOf(id), func(cell grid.Cell) bool { return c.borrowers[cell] != nil }) {
				c.lostLenders[id] = true
			}
		}
	}
	if to != view.Station && u.Since <= c.view.Revision && u.Revision > c.view.Revision {
		must(c.view.Apply(&u))
		if len(u.Plan.Put)+len(u.Plan.Drop) > 0 {
			c.tell("    the plan: %s", describePlan(c.view.Plan))
		}
	}
}

// lostWithGroup reports whether a replacement can have lost a reading's fate. The wait for borrowers costs only the lender's own cells.
func (c *cluster) lostWithGroup(r reading.Reading) bool {
	cell, _, _ := c.city.Grid.Locate(r.Position)
	return r.Second() < c.replacedAt || r.Second() < c.wholeFrom && c.lostLenders[c.city.Home(cell)]
}

func (c *cluster) overhearLoad(load *wire.StationLoad) {
	for _, g := range load.Groups {
		if ref := (control.GroupRef{Group: g.Group, Epoch: g.Epoch}); g.Leading {
			c.ledAt[ref], c.voters[ref] = c.Elapsed(), g.Members
		}
	}
}

// overhearFrames checks that no two stations ever give different accounts of one slot in one second.
func (c *cluster) overhearFrames(from string, frames ...[]byte) {
	for _, encoded := range frames {
		f, err := frame.Decode(encoded)
		must(err)
		if early := (f.Second + 1).Millis() + int64(c.city.GraceMS) - c.Millis(); early > 10 {
			c.breach("%s has sealed second %.0f of group %d, %d ms early", from, at(f.Second.Millis()), f.Group, early)
		}
		for _, share := range f.Shares {
			where := cellSecond{share.Cell, f.Second}
			which := shareSecond{where, share.Slots}
			if was, heard := c.unobserved[which]; heard && was != f.Unobserved {
				c.breach("%s disagrees on whether cell %d was observed in second %.0f", from, share.Cell, at(f.Second.Millis()))
			}
			c.unobserved[which] = f.Unobserved
			switch i := slices.IndexFunc(c.shares[where], func(old frame.Share) bool { return old.Slots&share.Slots != 0 }); {
			case i < 0:
				c.shares[where] = append(c.shares[where], frame.Share{Slots: share.Slots, Speeds: slices.Clone(share.Speeds)})
			case c.shares[where][i].Slots != share.Slots || !slices.Equal(c.shares[where][i].Speeds, share.Speeds):
				c.breach("%s gives a second account of cell %d in second %.0f, for group %d", from, share.Cell, at(f.Second.Millis()), f.Group)
			}
		}
	}
}

// A ground is how a query's area falls on the cells, found by trying points.
type ground struct {
	parts map[grid.Cell]float64 // which add up to 1
	near  []grid.Cell           // all that its box touches
}

// groundError is how far off the sum of some parts can be.
const groundError = 0.06

func (c *cluster) groundOf(q *query) *ground {
	if q.ground != nil {
		return q.ground
	}
	shape, err := audit.NewArea(q.asked.Area)
	must(err)
	box := area.Bounds(q.row.Area).Degrees()
	low, _ := grid.PointAt(max(box[0], west), max(box[1], south))
	high, _ := grid.PointAt(min(box[2], west+side), min(box[3], south+side))
	const steps = 60
	counts, total := map[grid.Cell]int{}, 0
	for i := range int32(steps * steps) {
		p := grid.Point{X: low.X + (high.X-low.X)*(2*(i%steps)+1)/(2*steps), Y: low.Y + (high.Y-low.Y)*(2*(i/steps)+1)/(2*steps)}
		if shape.Contains(p) {
			cell, _, _ := c.city.Grid.Locate(p)
			counts[cell]++
			total++
		}
	}
	q.ground = &ground{parts: map[grid.Cell]float64{}}
	for cell := range grid.Cell(c.city.Grid.Cells()) {
		if b := c.city.Grid.Bounds(cell); b.Min.X <= high.X+1 && low.X <= b.Max.X+1 && b.Min.Y <= high.Y+1 && low.Y <= b.Max.Y+1 {
			q.ground.near, q.ground.parts[cell] = append(q.ground.near, cell), float64(counts[cell])/float64(max(1, total))
		}
	}
	return q.ground
}

// share returns how much of a ground some groups can have owned, and whether they can have owned any.
func (c *cluster) share(g *ground, groups ...city.StationID) (part float64, any bool) {
	for _, cell := range g.near {
		if slices.ContainsFunc(groups, func(id city.StationID) bool { return id == c.city.Home(cell) || slices.Contains(c.borrowers[cell], id) }) {
			part, any = part+g.parts[cell], true
		}
	}
	return part, any
}

// implausible says what is wrong with an incomplete answer's account of what it lacks.
func (c *cluster) implausible(q *query, a *api.Answer) string {
	g := c.groundOf(q)
	var missing []city.StationID
	for _, id := range a.Missing {
		missing = append(missing, city.StationID(id))
		if _, needed := c.share(g, city.StationID(id)); !needed {
			return fmt.Sprintf("but does not need station %d", id)
		}
	}
	lacking, _ := c.share(g, missing...)
	if len(missing) == 0 || 1-a.Covered > lacking+groundError {
		return fmt.Sprintf("but those have only %.3f of it", lacking)
	}
	if c.dark == nil || c.excused == nil {
		return ""
	}
	if slices.ContainsFunc(missing, func(id city.StationID) bool { return !slices.Contains(c.dark, id) }) {
		return fmt.Sprintf("but only %v have no majority", c.dark)
	}
	if lacking, _ := c.share(g, c.dark...); a.StartMS > c.darkFrom && c.Millis() < c.darkUntil && math.Abs(1-a.Covered-lacking) > groundError {
		return fmt.Sprintf("but the lost stations have %.3f of it", lacking)
	}
	return ""
}

// expectOutage holds the cluster to account for all but the groups that some stations' loss leaves without a majority.
func (c *cluster) expectOutage(lost []city.StationID) {
	for id, g := range c.view.Groups {
		if !slices.ContainsFunc(lost, func(m city.StationID) bool { return !slices.Contains(g.Members, m) }) {
			c.dark = append(c.dark, id)
		}
	}
	slices.Sort(c.dark)
	c.darkFrom, c.darkUntil = c.Millis(), math.MaxInt64
	c.promptFrom, c.promptWithin = c.Millis(), 1500*ms
	c.excused = func(q *query) bool {
		_, needs := c.share(c.groundOf(q), c.dark...)
		return needs
	}
}
