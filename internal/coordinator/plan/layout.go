package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/view"
)

// Layout gives each pair of the mergers a compact territory, with about as many stations as the others.
// A single merger works alone, and the last of an odd number is kept as a spare.
func (top *Topology) Layout(mergers []view.Node) (layout view.Layout) {
	pairs := pair(mergers)
	for i, part := range divide(slices.Clone(top.shards), min(len(pairs), len(top.shards)), evenWeight) {
		t := view.Territory{Mergers: pairs[i]}
		for _, s := range part {
			t.Homes = append(t.Homes, s.id)
		}
		slices.Sort(t.Homes)
		layout.Territories = append(layout.Territories, t)
	}
	return layout
}

// Outdated reports whether a new layout of the usable mergers would do better than l. A merger is leaving when it
// is drained or forgotten. A merger that is neither usable nor leaving is down, and may return.
func (top *Topology) Outdated(l view.Layout, usable []view.Node, leaving func(merger string) bool) bool {
	if len(usable) == 0 {
		return false
	}
	isUsable := map[string]bool{}
	for _, n := range usable {
		isUsable[n.Name] = true
	}
	spares := len(usable)
	short := false
	for _, t := range l.Territories {
		working := 0
		for _, name := range t.Mergers {
			if leaving(name) {
				return true
			}
			if isUsable[name] {
				working++
			}
		}
		if working == 0 {
			return true
		}
		spares = spares - working
		short = short || working < 2
	}
	return short && spares > 0 || min(len(usable)/2, len(top.shards)) > len(l.Territories) || !short && couldSeparate(l, usable)
}

// couldSeparate reports whether pairing the mergers anew would give pairs that share fewer machines and zones than the layout's
// pairs. All the layout's mergers must be usable.
func couldSeparate(l view.Layout, usable []view.Node) bool {
	sites := map[string]*site{}
	for _, n := range usable {
		sites[n.Name] = &site{machine: n.Machine, zone: n.Zone}
	}
	shared := func(pair []string) int { return sites[pair[0]].sharedFate(sites[pair[1]]) / sharedZone }
	gain, pairs := 0, pair(usable)
	for i, t := range l.Territories[:min(len(pairs), len(l.Territories))] {
		gain += shared(t.Mergers) - shared(pairs[i])
	}
	return gain > 0
}

// pair puts mergers of different zones together, or failing that of different machines.
func pair(mergers []view.Node) (pairs [][]string) {
	if len(mergers) == 1 {
		return [][]string{{mergers[0].Name}}
	}
	// After this sort, mergers half the list apart differ in zone and machine, unless more than half of all mergers share one.
	mergers = slices.SortedFunc(slices.Values(mergers), func(m, n view.Node) int {
		return cmp.Or(cmp.Compare(m.Zone, n.Zone), cmp.Compare(m.Machine, n.Machine), cmp.Compare(m.Name, n.Name))
	})
	for i := range len(mergers) / 2 {
		pairs = append(pairs, []string{mergers[i].Name, mergers[i+(len(mergers)+1)/2].Name})
	}
	return pairs
}

func evenWeight(*site) float64 { return 1 }

// divide reorders sites and cuts them into parts of about equal weight, by recursive bisection across the longer side. No part is
// empty.
func divide(sites []*site, parts int, weight func(*site) float64) [][]*site {
	if parts <= 1 {
		return [][]*site{sites}[:parts]
	}
	west, east, south, north := math.Inf(1), math.Inf(-1), math.Inf(1), math.Inf(-1)
	for _, s := range sites {
		west, east, south, north = min(west, s.x), max(east, s.x), min(south, s.y), max(north, s.y)
	}
	slices.SortFunc(sites, func(s, t *site) int {
		if east-west > north-south {
			return cmp.Or(cmp.Compare(s.x, t.x), cmp.Compare(s.id, t.id))
		}
		return cmp.Or(cmp.Compare(s.y, t.y), cmp.Compare(s.id, t.id))
	})
	first := parts / 2
	share, cut := total(sites, weight)*float64(first)/float64(parts), 0
	for ; cut < len(sites)-(parts-first) && (cut < first || weight(sites[cut])/2 < share); cut++ {
		share -= weight(sites[cut])
	}
	return append(divide(sites[:cut], first, weight), divide(sites[cut:], parts-first, weight)...)
}

func total(sites []*site, weight func(*site) float64) (sum float64) {
	for _, s := range sites {
		sum += weight(s)
	}
	return sum
}
