package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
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
	Removing bool           `cbor:",omitempty"` // once it is drained, it is stopped and forgotten
	Banned   bool           `cbor:",omitempty"` // of a station: an operator has refused its name
	Restored bool           `cbor:",omitempty"` // of a station: an operator had marked this process's folder as an old copy

	Versions version.Range `cbor:",omitzero"` // of its program

	Run         uint64 `cbor:",omitempty"` // drawn at random when the process starts
	Boot        uint64 `cbor:",omitempty"` // as in machine.ID: processes with the same Boot share a clock
	Incarnation int64  `cbor:",omitempty"` // greater than the incarnation of any process that had the name before
}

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
