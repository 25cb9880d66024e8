package node

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A node that finds no leading coordinator starts from the view on its disk, and registers its name when one appears.
//
// That disk may be old, which mostly costs only time. But a station relies on its first view to notice that its groups' logs
// were lost or given up, and an old copy of a folder has a view that matches its old logs. So it first asks other stations,
// spread over the city, what their views say about its groups. Their replies can only hold it back, or show that a log is lost (rows.go).

// Folder is the name of the folder, within a node's own, that is given to UseDisk.
const Folder = "metadata"

const (
	// stationsAsked is the size of the sample. With the station itself it makes an odd number.
	stationsAsked = 8
	askInterval   = 500 * time.Millisecond
)

// An offlineStart is what a node needs in order to start without a leader.
type offlineStart struct {
	log         *slog.Logger
	begun       bool
	reading     bool         // the view on the disk
	saved       *view.Update // the view on the disk, until the node has taken this or the leader's
	cluster     string       // of that view
	leaderHeard time.Duration

	replied map[string]bool // nil until the other stations are asked
	doubted map[city.StationID]doubtedLog
	askAt   time.Duration
	loan    viewLoan
	tokens  tokenCheck

	// What the leader has lately said of a process that holds the name, and may be the later one.
	holderAlive              bool
	yieldingSince, lastYield time.Duration

	following bool // the view is the leader's, although the process does not hold its name yet
}

// UseDisk gives the node a folder for its view, and for what it witnesses. It must come before any other call.
func (a *Attached) UseDisk(folder disk.Folder, log *slog.Logger) {
	a.offline.log = log
	a.file = &viewFile{env: a.env, folder: folder, log: log, gap: saveGap}
	if a.registration.Self.Role == view.Station {
		a.file.gap = stationSaveGap
		a.witness = loadWitness(a.env, folder)
	}
}

// advanceOffline takes the next step towards a start from the disk.
func (a *Attached) advanceOffline(now Now) error {
	o := &a.offline
	if !o.begun {
		o.begun = true
		o.reading = true
		o.leaderHeard = now.Mono
		a.file.load(func(saved *view.Update) {
			o.reading = false
			if saved != nil && !a.started && (a.cluster == "" || a.cluster == saved.Cluster.ID) {
				o.saved, o.cluster = saved, saved.Cluster.ID
			}
		})
	}
	// A leader that answers but cannot commit is waited for only a little longer.
	leaderless := now.Mono-o.leaderHeard > limits.OfflineStartAfter || now.Mono > 3*limits.OfflineStartAfter
	if leaderless && a.needsView() {
		a.askForViews(now)
	}
	if leaderless && o.saved != nil {
		if o.saved.Revision > a.view.Revision {
			if err := a.view.Apply(o.saved); err != nil {
				return err
			}
		}
		a.view.Offline = true
		o.saved, o.replied, o.tokens = nil, nil, tokenCheck{}
	}
	if !a.view.Offline {
		return nil
	}
	tokensChecked := a.tokensChecked(now)
	if a.registration.Self.Role == view.Station && !a.groupsChecked(now) || !tokensChecked {
		return nil
	}
	o.log.Warn("no coordinator leads, so starting from the saved view", "revision", a.view.Revision)
	return a.start(now)
}

// groupsChecked asks a sample of stations about this one's groups, and reports whether most have agreed.
func (a *Attached) groupsChecked(now Now) bool {
	o := &a.offline
	if now.Mono < o.askAt {
		return false
	}
	o.askAt = now.Mono + askInterval
	self := a.registration.Self.Station
	request := &wire.LogsRequest{}
	for _, id := range slices.Sorted(maps.Keys(a.view.Groups)) {
		if g := a.view.Groups[id]; slices.Contains(g.Members, self) || slices.Contains(g.InitialMembers, self) {
			request.Groups = append(request.Groups, id)
		}
	}
	samples := a.samples(request.Groups)
	if o.replied == nil {
		o.replied, o.doubted = map[string]bool{}, map[city.StationID]doubtedLog{}
	} else if !slices.ContainsFunc(samples, o.awaits) && !o.outOfDate() {
		return true
	}
	for _, name := range slices.Concat(samples...) {
		if _, replied := o.replied[name]; !replied {
			a.env.Send(name, request)
		}
	}
	return false
}

// outOfDate reports whether some station knows that one of this one's logs has been replaced.
func (o *offlineStart) outOfDate() bool {
	return slices.Contains(slices.Collect(maps.Values(o.replied)), false)
}

// awaits reports whether fewer than half of a sample have replied.
func (o *offlineStart) awaits(sample []string) bool {
	replied := 0
	for _, name := range sample {
		if _, has := o.replied[name]; has {
			replied++
		}
	}
	return 2*replied < len(sample)
}

// samples returns the stations to ask about some groups. With partial views each group has a sample of its own.
func (a *Attached) samples(groups []city.StationID) (samples [][]string) {
	if !a.view.Partial() {
		return [][]string{a.sampleOfStations()}
	}
	for _, group := range groups {
		var names []string
		for _, id := range a.view.SampleFor(group) {
			if n, joined := a.view.Nodes[id.Name()]; joined && !n.Draining && id != a.registration.Self.Station {
				names = append(names, n.Name)
			}
		}
		samples = append(samples, names)
	}
	return samples
}

// sampleOfStations is spread evenly over the ids, since neighbouring ones may share a machine.
func (a *Attached) sampleOfStations() (names []string) {
	others := a.otherStations()
	size := min(stationsAsked, len(others))
	for i := range size {
		names = append(names, others[i*len(others)/size].Name())
	}
	return names
}

// otherStations are in the order of their ids, beginning after this node's own.
func (a *Attached) otherStations() (others []city.StationID) {
	for _, n := range a.view.Nodes {
		if n.Role == view.Station && n.Name != a.registration.Self.Name && !n.Draining {
			others = append(others, n.Station)
		}
	}
	slices.Sort(others)
	next, _ := slices.BinarySearch(others, a.registration.Self.Station)
	return slices.Concat(others[next:], others[:next])
}

// newestGroups returns the groups of the node's view, or of the saved one if that is newer.
func (a *Attached) newestGroups() map[city.StationID]view.Group {
	if saved := a.offline.saved; saved != nil && saved.Revision > a.view.Revision {
		return saved.Groups.Put
	}
	return a.view.Groups
}

// newestCatalog returns a gateway's nodes, queries and records, from the same view as newestGroups.
func (a *Attached) newestCatalog() *view.Update {
	if a.registration.Self.Role != view.Gateway {
		return nil
	}
	newest := a.view.Snapshot()
	if saved := a.offline.saved; saved != nil && saved.Revision > a.view.Revision {
		newest = saved
	}
	return (&view.Update{Revision: newest.Revision, Nodes: newest.Nodes, Queries: newest.Queries, Records: newest.Records}).Clone()
}

// describeLogs answers another station's request.
func (a *Attached) describeLogs(from string, request *wire.LogsRequest) {
	groups := a.newestGroups()
	lacks := func(id city.StationID) bool { return len(groups[id].Members) == 0 }
	if len(groups) == 0 || a.piecing() && slices.ContainsFunc(request.Groups, lacks) {
		return
	}
	reply := &wire.LogsReply{}
	for _, id := range request.Groups {
		known := wire.KnownLog{Group: id, Epoch: groups[id].Epoch, Committed: groups[id].Committed, Signature: groups[id].Signature}
		// Its own view may still be on its disk, so it cannot yet tell whether views are partial.
		if known.Epoch > 0 && !a.borrowed() && trust.RoleOf(from) == view.Station {
			known.Row = new(groups[id])
		}
		reply.Logs = append(reply.Logs, known)
	}
	a.env.Send(from, reply)
}

// compareLogs raises the commit indexes that the station's logs must reach. If one of the logs has been
// replaced, the station waits for a newer view.
func (a *Attached) compareLogs(from string, reply *wire.LogsReply) {
	o := &a.offline
	if a.started || o.replied == nil || !a.view.Offline {
		return
	}
	o.replied[from] = true
	for _, known := range reply.Logs {
		known = a.believe(from, known)
		switch g, listed := a.view.Groups[known.Group]; {
		case listed && known.Epoch > g.Epoch:
			o.log.Warn("the saved view is out of date", "group", known.Group, "says", from)
			o.replied[from] = false
			if known.Row != nil && known.Row.Epoch == known.Epoch && a.view.Partial() && trust.RoleOf(from) == view.Station {
				a.borrowRow(from, known.Group, *known.Row)
			}
		case listed && known.Epoch == g.Epoch && known.Committed > g.Committed:
			g.Committed, g.Term, g.Signature = known.Committed, 0, known.Signature
			g.Bootstrapping = false
			a.view.Groups[known.Group] = g
		}
	}
}

// yieldsTo reports whether a process that started from its disk must leave its name to a holder that may be the later one.
// A holder is the earlier one if the saved view knows it, or if it has run for longer. A leader that was paused can take
// a dead holder for alive, and a delayed message understates an uptime, so the process stops only if that lasts.
// A leader that was cut off takes a live holder for dead, so one that may be later loses the name only if that lasts too.
func (a *Attached) yieldsTo(now Now, m *wire.ViewUpdate) bool {
	o, self := &a.offline, &a.registration.Self
	earlier := m.Holder.Incarnation <= a.view.Nodes[self.Name].Incarnation || m.HolderUptimeMS > now.Mono.Milliseconds()
	if !a.view.Offline || m.Holder.Run == self.Run || earlier {
		o.yieldingSince = 0
		return false
	}
	if o.yieldingSince == 0 || now.Mono-o.lastYield > limits.CoordinatorTimeout || m.HolderAlive != o.holderAlive {
		o.yieldingSince = now.Mono
	}
	o.holderAlive = m.HolderAlive
	o.lastYield = now.Mono
	if now.Mono-o.yieldingSince <= 2*limits.NodeTimeout {
		return true
	}
	// A new leader takes every holder for alive at first. It knows the uptime only of one that it has heard.
	if m.HolderAlive && m.HolderUptimeMS > 0 {
		a.env.Fail(fmt.Errorf("%w: while this process ran without the coordinators, another held the name %s, at %s on %s; "+
			"starting this one again would take the name from it", ErrSuperseded, self.Name, m.Holder.Address, m.Holder.Machine))
	}
	return m.HolderAlive
}

// waitsAsGateway reports whether the process is a gateway that leaves its name to a holder for now.
func (a *Attached) waitsAsGateway() bool {
	return a.registration.Self.Role == view.Gateway && a.started && a.view.Offline && (a.offline.yieldingSince != 0 || a.offline.following)
}

// followWithoutName applies the leader's update at a gateway that waits for its name. It serves all the while, so it needs the newest
// queries and tokens. It keeps its own row, by which yieldsTo tells an earlier holder from a later one.
func (a *Attached) followWithoutName(now Now, u *view.Update) error {
	name := a.registration.Self.Name
	u = u.Clone()
	delete(u.Nodes.Put, name)
	if own, listed := a.view.Nodes[name]; listed && u.Nodes.Put != nil {
		u.Nodes.Put[name] = own
	}
	if err := a.view.Apply(u); err != nil {
		return err
	}
	a.offline.following = true
	a.file.add(u)
	a.role.ApplyView(now, &a.view, u)
	return nil
}
