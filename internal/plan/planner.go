package plan

import (
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/view"
	"github.com/gridline/gridline/internal/wire"
)

// A Mode says which controls the planner may use.
type Mode string

// A Planner leaves every cell to its home.
type Planner struct{}

func NewPlanner(Mode, *city.City, *Atlas, *view.View) *Planner                   { return &Planner{} }
func (*Planner) See(*view.Update)                                                {}
func (*Planner) Report(time.Duration, city.StationID, *wire.StationLoad)         {}
func (*Planner) Due() time.Duration                                              { return 1 << 62 }
func (*Planner) Replan(time.Duration) (c view.Changes[grid.Cell, view.CellPlan]) { return c }
func (*Planner) Unrelieved() int                                                 { return 0 }
func (*Planner) Held(city.StationID, grid.Cell) (c wire.CellLoad)                { return c }
