package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Role is the kind of a node.
type Role string

const (
	Station     Role = "station"
	Merger      Role = "merger"
	Coordinator Role = "coordinator"
	Gateway     Role = "gateway"
)

// A Node is one process.
type Node struct {
	Name     string
	Role     Role
	Station  city.StationID `cbor:",omitempty"`
	Address  string         // host:port for other nodes
	HTTP     string         // URL for clients
	Machine  string         `cbor:",omitempty"`
	Zone     string         `cbor:",omitempty"`
	Draining bool           `cbor:",omitempty"` // its work is being moved to others
	Drained  bool           `cbor:",omitempty"` // of a station: this process has reported that others have all its logs and frames

	Run         uint64 `cbor:",omitempty"` // drawn at random when the process starts
	Incarnation int64  `cbor:",omitempty"` // greater than that of any process that had the name before
	// Socket stands for the port that the process has bound, in one network of one running kernel. It is 0 from older versions.
	Socket uint64 `cbor:",omitempty"`
	// Site stands for a station's machine, host and folder. It is 0 from older versions.
	Site uint64 `cbor:",omitempty"`
}

// MayRunBeside reports whether an earlier process in the same place can still be running. Two processes cannot bind one socket.
// But a machine that has booted again cannot be told from a copy of it, with the same name and address, on the other side of a cut.
func (n Node) MayRunBeside(earlier Node) bool {
	return earlier.Socket != 0 && n.Socket != earlier.Socket
}

// A Place is where others reach a process. Two share one only if a machine has been copied.
type Place struct{ Address, Machine string }

// Place returns where the node's process listens.
func (n Node) Place() Place { return Place{n.Address, n.Machine} }

// A Layout divides the city among pairs of mergers. Each layout can answer every query by
// itself, so mergers are added or drained by running a new layout beside the old one until it has caught up.
type Layout struct {
	Territories []Territory
}

// Has reports whether a merger answers for any of the layout's territories.
func (l Layout) Has(merger string) bool {
	return slices.ContainsFunc(l.Territories, func(t Territory) bool { return slices.Contains(t.Mergers, merger) })
}

// A Territory is the cells whose homes are the given stations, and the mergers that each answer for them.
type Territory struct {
	Homes   []city.StationID
	Mergers []string
}

// A Query is a standing query, or with Once a one-off question. It never changes: a query that is changed, or made again
// under the same id, is a new one with a new Key. The API calls the key its generation.
type Query struct {
	ID  string
	Key uint64 // unique for all time

	// Parts, then rings (the outline first, holes after), then vertices, without the closing one.
	// A point is in the area when it is in any part.
	Area      [][][]grid.Point
	Quantiles []float64
	Window    int // seconds
	Refresh   int // seconds
	Epsilon   float64
	Patience  int64  // milliseconds after a window's end, or after Created if that is later
	MinCount  uint64 // an answer over fewer readings is withheld
	reading.Filter

	// Course is the centre lines of a corridor, if a reading is counted only when it heads along the nearest segment, or
	// against it. Where all segments ask for the same headings, those are in the Filter instead.
	Course  [][]grid.Point `cbor:",omitempty"`
	Against bool           `cbor:",omitempty"`

	Thresholds []reading.Speed `cbor:",omitempty"` // answers give the fraction of the readings above each of these

	Created  int64          // Unix milliseconds
	FirstEnd reading.Second // the end of its first window
	Once     bool           // the first window is the only one, and may lie in the past
	// Confirmed says that the stations' clocks backed Created. Version 0.3.0 could date a query by the centre's alone.
	Confirmed bool `cbor:",omitempty"`

	NoHistory bool    `cbor:",omitempty"`
	Changed   *Change `cbor:",omitempty"` // nil unless it has taken the place of a query with the same area and filter

	Owner string `cbor:",omitempty"` // the name of the token that made it; empty for the root
	Cost  int    `cbor:",omitempty"` // what it counts against that token's limit

	Memory int `cbor:",omitempty"` // the estimated bytes that it takes at a merger, used until a merger has measured them
	Kept   int `cbor:",omitempty"` // the bytes that it takes at each gateway, with its answers

	Name    string `cbor:",omitempty"` // for people; sent to gateways only
	Request []byte `cbor:",omitempty"` // the body that made it, in canonical JSON; sent to gateways only
}

// A Change links a query to those that it continues, whose history it keeps.
type Change struct {
	Replaces     uint64 // the key of the query just before
	FirstKey     uint64 // the key of the original query
	FirstCreated int64  // and when that was registered

	// Earlier is what the query was before, oldest first. Gateways need it to say which windows a subscriber has missed.
	Earlier []Generation `cbor:",omitempty"`
}

// A Generation is the windows that a query had until it was changed.
type Generation struct {
	Key             uint64
	Window, Refresh int
	FirstEnd        reading.Second
	Until           reading.Second // windows that end later belong to the next generation
}

// maxGenerations bounds Change.Earlier. The oldest that is kept also stands for all before it.
const maxGenerations = 8

// standFor gives a generation the ends of an older one too. Every end is a multiple of its refresh.
func (g *Generation) standFor(older Generation) {
	g.FirstEnd = min(g.FirstEnd, older.FirstEnd)
	for other := older.Refresh; other != 0; { // their greatest common divisor
		g.Refresh, other = other, g.Refresh%other
	}
}

// Earlier returns what the query was before its changes, oldest first.
// Version 0.3.0 did not record that. For its changes, one generation stands for every window that there may have been.
func (q *Query) Earlier() []Generation {
	switch {
	case q.Changed == nil:
		return nil
	case len(q.Changed.Earlier) > 0:
		return q.Changed.Earlier
	}
	first, until := reading.SecondOf(q.Changed.FirstCreated), min(reading.SecondOf(q.Created), q.FirstEnd-1)
	return []Generation{{Key: q.Changed.Replaces, Window: q.Window, Refresh: 1, FirstEnd: first, Until: until}}
}

// ChangeAt returns the link to q for a query that has the windows which end after until.
func (q *Query) ChangeAt(until reading.Second) *Change {
	earlier := append(slices.Clone(q.Earlier()), Generation{Key: q.Key, Window: q.Window, Refresh: q.Refresh, FirstEnd: q.FirstEnd, Until: until})
	if len(earlier) > maxGenerations {
		earlier[1].standFor(earlier[0])
		earlier = earlier[1:]
	}
	return &Change{Replaces: q.Key, FirstKey: q.FirstKey(), FirstCreated: q.FirstCreated(), Earlier: earlier}
}

// KeepsHistory reports whether the query's readings are summed in bins.
func (q *Query) KeepsHistory() bool { return !q.Once && !q.NoHistory }

// FirstKey is the key that the query had before any change. Its bins are kept under it.
func (q *Query) FirstKey() uint64 {
	if q.Changed != nil {
		return q.Changed.FirstKey
	}
	return q.Key
}

// FirstCreated is when the query was registered, before any change. If that was dated ahead of a change, the change's date counts.
func (q *Query) FirstCreated() int64 {
	if q.Changed != nil {
		return min(q.Changed.FirstCreated, q.Created)
	}
	return q.Created
}

// FirstBin is the start of the query's first bin of history, in a city whose bins have a given length.
func (q *Query) FirstBin(length reading.Second) reading.Second {
	return (reading.SecondOf(q.FirstCreated())/length + 1) * length
}

// A CellPlan is what the planner wants for a cell that is split among groups.
type CellPlan struct {
	Transfers []Transfer // with disjoint slots; the rest stay at home
	Reason    string
}

// SlotsFor returns the slots that the plan transfers to a group.
func (p CellPlan) SlotsFor(group city.StationID) (slots reading.Slots) {
	for _, t := range p.Transfers {
		if t.To == group {
			slots |= t.Slots
		}
	}
	return slots
}

// A Transfer gives some slots of a cell to another station's group.
type Transfer struct {
	To    city.StationID
	Slots reading.Slots
}

// A Delivery is the planner's choice of how one group sends its frames to the mergers.
type Delivery struct {
	Form        Form
	ErrorBudget float64 `cbor:",omitempty"` // with Panes: the part (0 to 1) of each query's bound that the station may spend
	Reason      string  `cbor:",omitempty"`

	// The smallest form and the most error that a merger may ask for by itself, when the link proves too narrow for Form.
	Smallest       Form    `cbor:",omitempty"`
	MaxErrorBudget float64 `cbor:",omitempty"`
}

// UsualDelivery applies to every group that is not listed in the view's Deliveries.
var UsualDelivery = Delivery{Smallest: Panes, MaxErrorBudget: 0.5}

// DeliveryOf returns the planner's choice for a group.
func (v *View) DeliveryOf(id city.StationID) Delivery {
	if d, listed := v.Deliveries[id]; listed {
		return d
	}
	return UsualDelivery
}

// A Form is a way to send a frame. Each takes fewer bytes than the one before, and more CPU.
type Form uint8

const (
	Plain   Form = iota // every reading with its position
	Compact             // exact speeds, and of each position only which queries contain it
	Panes               // a pane for each query, or Compact where that is smaller
)

var formNames = [...]string{"plain", "compact", "panes"}

func (f Form) String() string { return formNames[min(f, Panes)] }

// ParseForm is the inverse of String.
func ParseForm(name string) (Form, bool) {
	i := slices.Index(formNames[:], name)
	return Form(max(i, 0)), i >= 0
}

// UnknownSite is no process's, since theirs are odd.
const UnknownSite = 2

// HasLeftSiteOf reports whether a station has another machine, host or folder than an earlier process. Of an older version's, only the machine is known.
func (n Node) HasLeftSiteOf(earlier Node) bool {
	if earlier.Site == 0 {
		return earlier.Role == Station && n.Machine != earlier.Machine
	}
	return n.Site != earlier.Site
}
