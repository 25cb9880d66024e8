package merger

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/network"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// clearBeforeSeal is for how long before a seal no job of a network query starts, so that the cores are free by then.
const clearBeforeSeal = 15 * time.Millisecond

func (m *Merger) newNetworks(e *engine) *network.Territory {
	first := m.view.Layouts[e.layout.ID].Territories[e.index].Mergers[0]
	return network.New(network.Config{
		History: e.recorder.History, Log: m.config.Log, Follows: func(now node.Now) bool { return m.partner.alive(now) == first },
		Env: m.env, View: m.view, Clock: &m.clock, Source: m.source, Budget: m.budget, Maps: m.maps, Outbox: m.tables,
		Place: table.Source{Layout: e.layout.ID, Territory: e.index, Territories: len(e.layout.Territories)}, Shards: e.territory.Homes(),
		Workers: e.workers, Clocks: e.clocks, MaxUncounted: m.memory.unbuilt,
		SpareRoom: m.stationsHaveSpareRoom, OldestEnd: query.OldestEnd, SureFrom: e.answers.sureFrom,
		Deadline: func(q *view.Spec, cutoff reading.Second, since int64, behind bool) int64 {
			times := &m.clock.Schedule
			patienceEnd := max(cutoff.Millis()+times.Wait(q.Patience), times.Cutoff(cutoff, 0)+minWait)
			deadline := max(patienceEnd, max(since, m.clock.Millis(e.answers.resumed))+max(min(q.Patience, maxCatchUp), minWait))
			if behind {
				return max(deadline, patienceEnd+maxBehind)
			}
			return deadline
		},
	})
}

// resumeNetworks gives running networks to the new engines of their territories, in the place of those that have yet to start.
func (m *Merger) resumeNetworks(networks []*network.Territory) {
	for _, running := range networks {
		e := m.engine(running.Place.Layout, running.Place.Territory)
		if e == nil {
			running.Stop()
			continue
		}
		running.Config, e.networks = e.networks.Config, running
	}
}

// advanceNetworks gives the network queries their turn, unless a second is being sealed. It returns when it must next be called.
func (m *Merger) advanceNetworks(now node.Now, ticked bool) time.Duration {
	wake, changed := time.Duration(math.MaxInt64), false
	for _, e := range m.engines {
		newest := e.pending.Newest()
		switch untilSeal := m.clock.UntilSealed(now, newest+1); {
		case newest == 0 || e.networks.Idle():
		case now.Mono < e.openedAt+sealTime:
			wake = min(wake, e.openedAt+sealTime)
		case 0 < untilSeal && untilSeal < clearBeforeSeal:
		case e.networks.Advance(now, newest, e.redundant):
			wake = now.Mono
		}
		changed = e.networks.NeedsChanged() || changed
	}
	if changed {
		m.fetcher.FollowPlan(now, m.neededGroups())
	}
	m.tables.Flush(now, ticked)
	if ticked {
		m.maps.Forget(now)
	}
	return wake
}

// networkGroups returns the groups whose readings network queries need, and has their frames sent with the positions.
func (m *Merger) networkGroups() (groups []city.GroupID) {
	for _, e := range m.engines {
		shards := e.networks.Needs()
		groups = city.Union(groups, m.view.Homes.Current(shards))
	}
	m.fetcher.NeedPositions(len(groups) > 0)
	return groups
}

// reviewNetworks appends what the budget needs to know of the network queries, and tells the gateways what each query uses.
func (m *Merger) reviewNetworks(reviews []budget.Review) []budget.Review {
	for _, e := range m.engines {
		usages := &wire.QueryUsages{Layout: e.layout.ID, Territory: e.index}
		for account, standing := range e.networks.Accounts {
			reviews = append(reviews, budget.Review{Account: account})
			if standing {
				usages.Queries = append(usages.Queries, account.Usage())
			}
		}
		if len(usages.Queries) > 0 {
			m.outbox.Announce(usages)
		}
	}
	return reviews
}
