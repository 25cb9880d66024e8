package router

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// pastRoutesSpan is for how many seconds a past loan is remembered. Most delayed readings come sooner.
const pastRoutesSpan = 130

// pastRoutes is a router's guess at who owned a slot in a second that is over. Without it, a busy cell's home would get
// all the delayed readings of the slots that it has lent, only to send them on.
type pastRoutes map[cellSecond]pastLoans

// A cellSecond is one word, since it is looked up for each delayed reading.
type cellSecond uint64

func keyOf(cell grid.Cell, second reading.Second) cellSecond {
	return cellSecond(second)<<32 | cellSecond(cell)
}

type pastLoans struct {
	transfers []ownership.Transfer
	noted     reading.Second
}

func (p pastRoutes) owner(c *city.City, cell grid.Cell, vehicle uint64, second reading.Second) city.StationID {
	return ownerBy(p[keyOf(cell, second)].transfers, c.Shard(cell), vehicle, second)
}

// note takes the guess about a second that has just been sealed, which its live readings have corrected.
func (p pastRoutes) note(live *routes, sealed reading.Second) {
	for cell, transfers := range live.transfers {
		covering := slices.DeleteFunc(slices.Clone(transfers), func(t ownership.Transfer) bool { return !t.Covers(sealed) })
		if len(covering) > 0 {
			p[keyOf(cell, sealed)] = pastLoans{slices.Clone(covering), sealed}
		}
	}
}

// learn takes a home's word, which has all the loans of each cell and second that it names, one after another.
func (p pastRoutes) learn(c *city.City, home city.StationID, transfers []ownership.Transfer, now reading.Second) {
	for len(transfers) > 0 {
		cell, second, n := transfers[0].Cell, transfers[0].From, 1
		for n < len(transfers) && transfers[n].Cell == cell && transfers[n].From == second {
			n++
		}
		if int(cell) < c.Grid.Cells() && c.Shard(cell) == home {
			p[keyOf(cell, second)] = pastLoans{transfers[:n], now}
		}
		transfers = transfers[n:]
	}
}

// rememberLoans is called in each round. Only a router that has lately had delayed readings keeps the past.
func (r *Router) rememberLoans(now node.Now) {
	sealed := r.oldBefore(now)
	if sealed == r.remembered {
		return
	}
	if r.remembered = sealed; sealed < r.lastDelayed+pastRoutesSpan {
		r.pastRoutes.note(&r.routes, sealed)
	}
	maps.DeleteFunc(r.pastRoutes, func(_ cellSecond, loans pastLoans) bool { return loans.noted < sealed-pastRoutesSpan })
}
