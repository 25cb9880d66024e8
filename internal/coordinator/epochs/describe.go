package epochs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// DescribeStation tells an operator what is being done about a station that is down or failing. It is empty for any other.
func (m *Manager) DescribeStation(now node.Now, member *nodes.Member) string {
	if member.Banned {
		return "It is banned. Other stations take its seats."
	}
	problem, left := m.Registry.Trouble(now, member)
	if problem == "" && m.mustShed(member.Station) {
		return "Its disk is nearly full, and so is another member's. It sheds new readings until old ones have expired. Give the stations larger disks, or lower retention_s."
	}
	if problem == "" {
		return ""
	}
	seated, inDoubt := false, false
	for _, id := range m.seatsOf[member.Station] {
		g := m.View.Groups[id]
		seated = seated || slices.Contains(g.Members, member.Station)
		for e := range g.Closing {
			inDoubt = inDoubt || e.Seat(member.Station) >= 0
		}
	}
	action := fmt.Sprintf("Its seats go to other stations in %v, unless it recovers.", max(left, time.Second).Round(time.Second))
	if !seated {
		action = "Other stations have taken its seats."
	} else if m.Registry.Health(now, member) == plan.Dead {
		action = "Each of its seats goes to another station as soon as one is free, and that group can go on."
	} else if !m.Registry.Informed {
		action = "It keeps its seats, since too few stations are heard to take them."
	}
	if inDoubt && !member.Alive(now) {
		action += " Some seconds are incomplete until it returns with its disk."
	}
	return problem + " " + action
}

// DescribeGroup tells an operator what a group waits for, if it saves no readings, has seconds in doubt or lacks frames.
func (m *Manager) DescribeGroup(now node.Now, id city.StationID) string {
	g := m.openGroup(now, &state.Batch{}, id)
	if g.row.Retired {
		return ""
	}
	if len(g.row.Epochs) == 0 {
		return m.Upgrade.Describe(id)
	}
	sentences := []string{g.describeNewest(), m.Upgrade.Describe(id), g.describeFormers()}
	for e := range g.row.Closing {
		if e.End != 0 {
			sentences = append(sentences, g.describeDoubt(e))
		}
	}
	for _, span := range g.row.Masks.Spans {
		date := func(s reading.Second) string { return time.UnixMilli(s.Millis()).UTC().Format(time.RFC3339) }
		sentences = append(sentences, fmt.Sprintf("Its seconds from %s to %s are masked.", date(span.From), date(span.Through+1)))
	}
	return strings.Join(slices.DeleteFunc(sentences, func(s string) bool { return s == "" }), " ")
}

func (g *group) describeFormers() string {
	var awaited []city.StationID
	for _, id := range g.row.Members {
		if r := g.Registry.Report(g.now, id, g.id); r != nil && len(r.Awaits) == 0 {
			return ""
		} else if r != nil {
			awaited = append(awaited, r.Awaits...)
		}
	}
	slices.Sort(awaited)
	if len(awaited) == 0 {
		return ""
	}
	return fmt.Sprintf("Its members lack readings that only %s may have. Start those stations, or forget any whose disk is lost for good.", names(slices.Compact(awaited)))
}

func (g *group) describeNewest() string {
	e := g.newest()
	away := g.away(e)
	switch {
	case !g.timeKnown:
		return "It waits for enough stations to agree on the time."
	case !e.Closed && !e.Frozen && e.First.Millis() > g.millis(g.now):
		if before := len(g.row.Epochs) - 2; before >= 0 && g.row.Epochs[before].Ending && !g.row.Epochs[before].Frozen {
			return "" // The epoch that hands over saves until then.
		}
		return fmt.Sprintf("It saves again from %s, the first second that its earlier members cannot have used.", clock(e.First))
	case !e.Closed && !e.Frozen && !g.census(e).pairRuns && len(away) == 0:
		return "Its stations are up, but no two of them report that they are saving. Unless they go on, other stations take over within half a minute."
	case !e.Closed && !e.Frozen && !g.census(e).pairRuns:
		return fmt.Sprintf("It has lost touch with %s. Unless they go on, other stations take over within half a minute.", names(away))
	case !e.Closed && !e.Frozen:
		return ""
	}
	first, _ := epoch.Open(g.row.Epochs, g.replies, g.millis(g.now), g.View.City.GraceMS)
	if first <= reading.SecondOf(g.millis(g.now)+noticeMS) {
		if g.hasSeveralMachines() {
			return "It saves nothing, and waits for two stations that can take its seats, on different machines." + g.describeSilentMachines()
		}
		return "It saves nothing, and waits for two stations that can take its seats."
	}
	for e := range g.unclosed {
		if e.End == 0 && first > e.Ceilings.Long && first > max(e.Ceilings.Short, reading.SecondOf(g.millis(g.now)+2*epoch.MaxLeadMS))+1 {
			if len(g.away(e)) == 0 {
				return fmt.Sprintf("It saves nothing until it has a reply from %s. They are up, and may be short of CPU or disk.", names(g.unheard(e)))
			}
			return fmt.Sprintf("It has no word from the machines of %s, which may still be saving readings beyond a cut. Start a station on one of them, "+
				"even with an empty folder. If one is off for good, start its station elsewhere with that machine's --machine-id. Otherwise other stations take over at %s, when autonomy_s has passed.", names(g.away(e)), clock(first))
		}
	}
	return fmt.Sprintf("It saves nothing until %s, because %s may go on until then beyond a cut.", clock(first), names(g.unheard(e)))
}

// unheard returns the members that a stopped epoch waits for: the absent members if there are any,
// else the members that have given no evidence on the epoch, else all members.
func (g *group) unheard(e *epoch.Epoch) []city.StationID {
	if away := g.away(e); len(away) > 0 {
		return away
	}
	if slow := slices.DeleteFunc(stationsOf(e.Members), func(id city.StationID) bool { return g.hasTestified(e, id) }); len(slow) > 0 {
		return slow
	}
	return stationsOf(e.Members)
}

// describeSilentMachines returns advice to drain the machines that count for the groups' placement although none of their
// stations is heard. It returns "" unless just one machine runs. In a city's outage it would list all stations for each group,
// and stall the leader.
func (g *group) describeSilentMachines() string {
	if len(g.machinesSeen) != 1 {
		return ""
	}
	heard := map[string]bool{}
	for id, member := range g.Registry.ByID {
		if !member.Draining && !member.Banned {
			heard[member.Machine] = heard[member.Machine] || g.isHeard(id)
		}
	}
	maps.DeleteFunc(heard, func(_ string, isHeard bool) bool { return isHeard })
	if len(heard) == 0 {
		return ""
	}
	return fmt.Sprintf(" To save on one machine, drain the stations of %s.", strings.Join(slices.Sorted(maps.Keys(heard)), " and "))
}

// away returns the members of an epoch whose stations are silent, or run on other machines.
func (g *group) away(e *epoch.Epoch) (stations []city.StationID) {
	for _, p := range e.Members {
		s := g.heard(g.now, p.Station)
		if s == nil {
			stations = append(stations, p.Station)
		} else if ended, _ := s.Process.Succeeds(p, fateIn(s.report(e.ID))); s.Process != p && !ended {
			stations = append(stations, p.Station)
		}
	}
	return stations
}

func (g *group) describeDoubt(e *epoch.Epoch) string {
	from := max(e.First, e.Record.Second+1)
	if framed := e.Framed().Second; framed != 0 { // A spare that was cut off has missed recorded seconds too.
		from = min(from, framed+1)
	}
	if e.First == 0 || from >= e.End {
		return ""
	}
	span := fmt.Sprintf("Up to %d s before %s", e.End-from, clock(e.End))
	mergers := g.hearMergers(e)
	switch wait, away := g.watch(e.ID).wait, g.away(e); {
	case e.GivenUp:
		return span + " have been given up. They stay incomplete, and their readings may be sent again."
	case wait == epoch.ForMergers:
		return fmt.Sprintf("%s are incomplete until there is word from %s.", span, strings.Join(mergers, " and "))
	case wait == epoch.ForCopy && !e.HasPair(func(seat int) bool { return g.isHeard(e.Members[seat].Station) }):
		return fmt.Sprintf("%s are incomplete until a second disk has them. Start %s, even with an empty folder.", span, names(g.unheard(e)))
	case wait == epoch.ForCopy || wait == "":
		return span + " are being settled."
	case wait == epoch.ForEvidence && len(away) == 1 && g.Registry.ByID[away[0]] != nil && !g.isHeard(away[0]):
		return fmt.Sprintf("%s are incomplete until the return of %s. If its disk is lost for good, start it empty or forget it.", span, names(away))
	case len(away) > 0:
		return fmt.Sprintf("%s are incomplete until the return of %s, with their disks, on the same machines or with the same --volume-id.%s", span, names(away), g.describeGivingUp(e))
	case !e.Lost:
		return fmt.Sprintf("%s are incomplete until there is word from %s.", span, names(g.unheard(e)))
	}
	return fmt.Sprintf("%s are incomplete, because the disks of %s have lost readings.%s", span, names(stationsOf(e.Members)), g.describeGivingUp(e))
}

// describeGivingUp returns a sentence with the command that gives up an epoch in doubt, so that late readings are taken again. It
// returns "" if that would not help.
func (g *group) describeGivingUp(e *epoch.Epoch) string {
	var down, replaced []string
	for seat, p := range e.Members {
		switch member := g.Registry.ByID[p.Station]; {
		case member == nil || !e.NeedsWordOn(seat):
		case g.isHeard(p.Station):
			replaced = append(replaced, member.Machine)
		default:
			down = append(down, member.Machine)
		}
	}
	flag, hosts := "--lost", down // --lost would also remove a running machine, so replaced machines are named only once no machine is down.
	if down == nil {
		flag, hosts = "--replaced", replaced
	}
	if hosts == nil || !e.Waits() || !e.LastUnused || (e.End+e.LateS).Millis() < g.millis(g.now) {
		return ""
	}
	slices.Sort(hosts)
	return fmt.Sprintf(" If those disks are gone for good, this has late readings taken again: gridline machine remove %s %s", flag, strings.Join(slices.Compact(hosts), " "))
}

// InDoubt counts the epochs that have been followed by another, and whose last seconds are not settled.
func (m *Manager) InDoubt() (n int) {
	n, _ = m.Upgrade.Count()
	for _, g := range m.View.Groups {
		for e := range g.Closing {
			n += count(e.End != 0)
		}
	}
	return n
}

// AwaitsStation reports whether some seconds are in doubt while a member of their epoch is away, and has not been given up.
func (m *Manager) AwaitsStation(now node.Now) bool {
	isAway := func(p epoch.Process) bool {
		member := m.Registry.ByID[p.Station]
		return member != nil && !member.Banned && m.heard(now, p.Station) == nil
	}
	for _, g := range m.View.Groups {
		for e := range g.Closing {
			if !e.Lost && slices.ContainsFunc(e.Members, isAway) {
				return true
			}
		}
	}
	return false
}

// Lost counts the unsettled epochs and old logs that waiting will not settle, since all their stations have replied.
func (m *Manager) Lost(now node.Now) (n int) {
	_, n = m.Upgrade.Count()
	for _, g := range m.View.Groups {
		for e := range g.Closing {
			silent := slices.ContainsFunc(e.Members, func(p epoch.Process) bool { return m.heard(now, p.Station) == nil })
			n += count(e.Lost && !silent)
		}
	}
	return n
}

func clock(s reading.Second) string { return time.UnixMilli(s.Millis()).UTC().Format("15:04:05 UTC") }

func names(stations []city.StationID) string {
	var all []string
	for _, s := range stations {
		all = append(all, s.Name())
	}
	return strings.Join(all, " and ")
}
