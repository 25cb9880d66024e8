package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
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
	Banned   bool           `cbor:",omitempty"` // of a station: an operator has refused its name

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
