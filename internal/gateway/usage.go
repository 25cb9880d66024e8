package gateway

import (
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A usage is the latest report of a query's cost in one territory, from either merger of the pair.
type usage struct {
	layout    int64
	territory int
	wire.QueryUsage
}

// recordUsages keeps only the newest layout's figures. While the layout changes, two layouts run side by side
// and each does all of a query's work, so their sum would count it twice.
func (g *Gateway) recordUsages(m *wire.QueryUsages) {
	for _, u := range m.Queries {
		r := *g.byKey.place(u.Key)
		if r == nil {
			continue
		}
		r.usages = slices.DeleteFunc(r.usages, func(old usage) bool {
			_, running := g.view.Layouts[old.layout]
			return !running || old.layout < m.Layout || old.layout == m.Layout && old.territory == m.Territory
		})
		if len(r.usages) == 0 || r.usages[0].layout == m.Layout {
			r.usages = append(r.usages, usage{m.Layout, m.Territory, u})
		}
	}
}

// Usage returns a query's cost over all territories, with the worst service that it gets in any: prompt, deferred or suspended.
// It returns nil if no merger has reported on the query.
func (g *Gateway) Usage(id string) *wire.QueryUsage {
	r := g.byID[id]
	if r == nil || len(r.usages) == 0 {
		return nil
	}
	sum := &wire.QueryUsage{Key: r.Key}
	for _, u := range r.usages {
		sum.Work += u.Work
		sum.Bytes += u.Bytes
		sum.FullBytes += u.FullBytes
		if u.Service > sum.Service {
			sum.Service = u.Service
			sum.Shortage = u.Shortage
		}
	}
	return sum
}

// ReasonFor returns the reason to state in a gap notice, when a merger has suspended the query for lack of CPU or memory.
func ReasonFor(s answer.Shortage) Reason {
	if s == answer.ShortOfMemory {
		return NoMemory
	}
	return NoCPU
}
