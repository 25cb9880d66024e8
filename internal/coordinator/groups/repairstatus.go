package groups

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// DescribeStation tells an operator what is being done about a station that is down or failing. It is empty for any other.
func (gm *Manager) DescribeStation(now node.Now, m *nodes.Member) string {
	problem, left := gm.Registry.Trouble(now, m)
	if problem == "" {
		return ""
	}
	seats, inDoubt := 0, false
	for _, g := range gm.View.Groups {
		if slices.Contains(g.Members, m.Station) {
			seats++
		}
		inDoubt = inDoubt || slices.ContainsFunc(g.Predecessors, func(p view.Group) bool { return slices.Contains(p.Members, m.Station) })
	}
	var action string
	switch {
	case seats == 0:
		action = "Other stations have taken its seats."
	case !gm.Registry.MostAlive:
		action = "Its seats stay with it while most stations are down."
	case gm.Registry.Health(now, m) == plan.Dead:
		action = "Each of its seats goes to another station as soon as one is free and that group has a leader."
	default:
		action = fmt.Sprintf("Its seats go to other stations in %v, unless it recovers.", max(left, time.Second).Round(time.Second))
	}
	if inDoubt && !m.Alive(now) {
		action += " Some seconds are incomplete until it returns with its disk."
	}
	return problem + " " + action
}

// DescribeGroup does the same for a group that saves no readings, or has seconds in doubt.
func (gm *Manager) DescribeGroup(now node.Now, id city.StationID) string {
	g := gm.View.Groups[id]
	sentences := []string{gm.describeLog(now, id, g)}
	for _, p := range g.Predecessors {
		sentences = append(sentences, gm.describePredecessor(now, id, p))
	}
	return strings.TrimSpace(strings.Join(sentences, " "))
}

const farAhead = "its log is said to have used seconds over an hour ahead. Check the clocks. " +
	"If a member was stolen, revoke it, and then restart the leading coordinator"

func (gm *Manager) describeLog(now node.Now, id city.StationID, g view.Group) string {
	if _, leader := gm.Registry.GroupLeader(now, id); leader != nil {
		if leader.Begun == 0 && len(g.Destinations) > 0 {
			return fmt.Sprintf("Its new log waits to hear from groups %v, which may have slots of its cells.", g.Destinations)
		}
		return ""
	}
	down := gm.down(now, g.Members)
	absent, awaitsOne := gm.awaitsOne(now, id, g)
	moved := without(g.Members, func(s city.StationID) bool {
		r := gm.Registry.ReportIn(now, s, id, g.Epoch)
		return r == nil || !r.Moved
	})
	switch {
	case gm.wouldBeginFarAhead(now, id, g.Members):
		return "It waits, because " + farAhead + "."
	case g.GivenUp && !g.Forced && !gm.canEndLeases(now, id, g):
		return "Its log is given up, but " + gm.describeLeases(now, id, g) + "."
	case g.GivenUp:
		return fmt.Sprintf("Its log is given up. A new one begins when the stations %v have saved that, and have been up for %v.", gm.View.Grantors(id), limits.LogLease)
	case len(down) > 1:
		return fmt.Sprintf("It saves nothing while %s are down. If neither will return, run replace-group %d.", joinNames(down), id)
	case len(down) == 0 && len(moved) > 0:
		return fmt.Sprintf("It waits, because %s last ran somewhere else, and may still be saving readings there. Stop that process, "+
			"and start the station with its newest folder, in which you have created the file logs/moved. If that is out of reach, run replace-group %d.", joinNames(moved), id)
	case len(down) == 1 && len(g.Emptied) == 1 && g.Emptied[0] != down[0]:
		return fmt.Sprintf("It waits for %s with its folder, because %s was started empty. A second empty member in a new place is not admitted. "+
			"If %[1]s will not return, run replace-group %[3]d.", down[0].Name(), g.Emptied[0].Name(), id)
	case awaitsOne && slices.ContainsFunc(g.Unfenced, func(s city.StationID) bool { return s != absent }):
		return fmt.Sprintf("It waits for %s, because the earlier process of %s ran elsewhere and may still be working with it. "+
			"If %[1]s has stopped for good, start an empty station in its name.", absent.Name(), joinNames(g.Unfenced))
	case len(down) == 1 && !gm.knowsTime(now, g.Members):
		return fmt.Sprintf("It waits for %s, because the clocks of the other two disagree, and too few stations are up to tell which is right. "+
			"Put the wrong one right.", down[0].Name())
	case g.Stopping && gm.knowsTime(now, g.Members) && gm.doubtsEnd(now, id, g):
		return "It waits, because " + gm.describeUnlikelyEnd(now, id, g) + "."
	case gm.awaitsOnlyLeases(now, id, g) && !gm.canEndLeases(now, id, g):
		return fmt.Sprintf("It waits for all its members. The machine of %s has booted again, or is a copy of one that still saves readings beyond a cut, "+
			"and too few other stations are up to rule that out. If it is no copy, run replace-group %d --earlier-stopped, which then loses nothing.",
			joinNames(g.Rebooted), id)
	case g.Stopping:
		return "Its log is being stopped, so that a successor can begin."
	case awaitsOne:
		return fmt.Sprintf("It waits for %s, and goes on without it in a few seconds.", absent.Name())
	}
	return "It has no leader at the moment."
}

// describeUnlikelyEnd tells an operator which member holds up a successor, and the way on.
func (gm *Manager) describeUnlikelyEnd(now node.Now, id city.StationID, g view.Group) string {
	return fmt.Sprintf("one member alone says that its log was given an unlikely end. It may have been stolen, or the coordinators may have lost that change. "+
		"Stop %s or cut it off, and the status will say what is left to do", joinNames(gm.withUnlikelyEnds(now, id, g)))
}

// describeLeases tells an operator the two ways on when too few grantors are up to stop a log.
func (gm *Manager) describeLeases(now node.Now, id city.StationID, g view.Group) string {
	remedy := fmt.Sprintf("Stopping it takes more than half of the stations %v, in their former places, with empty folders if theirs are lost",
		with(gm.View.Grantors(id), g.Unconfirmed...))
	if len(gm.View.Grantors(id))+len(g.Unconfirmed) == 0 {
		remedy = "None of the stations that could stop it is part of the cluster any more"
	}
	if len(g.Unconfirmed) > 0 {
		remedy += fmt.Sprintf(". Of those, %v cannot help, because the members do not all know where they or the coordinators now run", g.Unconfirmed)
	}
	if len(g.Rebooted) > 0 {
		remedy += fmt.Sprintf(". The members %v do not count, because their machines have booted again, or are copies", g.Rebooted)
	}
	if len(g.RebootedGrantors) > 0 {
		remedy += fmt.Sprintf(". The machines of %v have booted again, and one of them may be a copy", g.RebootedGrantors)
	}
	return fmt.Sprintf("it may still be saving readings beyond a cut. %s. Otherwise make sure that the earlier processes of %v have stopped for good, "+
		"and run replace-group with --earlier-stopped. If two of them still run, answers will lack readings that they acknowledge, and will not say so",
		remedy, with(gm.down(now, slices.Concat(g.Members, g.Leaving)), slices.Concat(g.Unfenced, g.Rebooted)...))
}

func (gm *Manager) describePredecessor(now node.Now, id city.StationID, p view.Group) string {
	from := p.First
	for _, r := range gm.Registry.Reports(now, id, p) {
		from = max(from, r.Sealed+1)
	}
	if from >= p.End {
		return ""
	}
	span := fmt.Sprintf("The %d s before %s", p.End-from, time.UnixMilli(p.End.Millis()).UTC().Format("15:04:05 UTC"))
	if down := gm.down(now, p.Members); len(down) > 0 {
		return fmt.Sprintf("%s are incomplete until the return of %s.", span, joinNames(down))
	}
	return span + " are being settled."
}

func (gm *Manager) down(now node.Now, stations []city.StationID) []city.StationID {
	return slices.DeleteFunc(slices.Clone(stations), func(s city.StationID) bool {
		m := gm.Registry.ByID[s]
		return m != nil && m.Alive(now)
	})
}

func joinNames(stations []city.StationID) string {
	var names []string
	for _, s := range stations {
		names = append(names, s.Name())
	}
	return strings.Join(names, " and ")
}
