package router

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A partial view lacks distant groups. The router asks for their members when it first has readings for one, and again whenever
// it loses the leader. The station's mergers reply, since they have every group, and are there when the coordinators are not.

// directoryLasts is how long the members of a distant group are trusted while all goes well. Its leader may have been stolen and replaced.
const directoryLasts = time.Minute

// A lookup is the groups to ask about in one dispatch.
type lookup struct {
	groups   []city.StationID
	repeated bool // the last request for one of them got no reply
}

// isDistant reports whether a group is left out of a partial view.
func (r *Router) isDistant(group city.StationID) bool {
	_, listed := r.View.Groups[group]
	return !listed && r.View.Partial()
}

func (l *lookup) add(now node.Now, q *sendQueue) {
	if now.Mono >= q.lookUpAt {
		l.groups = append(l.groups, q.group)
		l.repeated = l.repeated || q.lookingUp
		q.lookUpAt = now.Mono + askEvery
		q.lookingUp = true
	}
}

// LookUp asks for the directory of some groups, unless it has just done so.
func (r *Router) LookUp(now node.Now, groups []city.StationID) {
	var l lookup
	for _, group := range groups {
		l.add(now, r.queueFor(group))
	}
	r.lookUp(l)
}

// lookUp asks the mergers, and the coordinators too if the mergers have failed to reply in full.
func (r *Router) lookUp(l lookup) {
	if len(l.groups) == 0 {
		return
	}
	var asked []string
	for name, n := range r.View.Nodes {
		if n.Role == view.Merger || n.Role == view.Coordinator && l.repeated {
			asked = append(asked, name)
		}
	}
	slices.Sort(asked)
	for _, name := range asked {
		r.Env.Send(name, &wire.DirectoryRequest{Groups: l.groups})
	}
}

// ReceiveDirectory takes the reply to a request for distant groups.
func (r *Router) ReceiveDirectory(now node.Now, reply *wire.DirectoryReply) {
	d := view.Directory{Members: maps.Clone(reply.Members), Nodes: reply.Nodes}
	maps.DeleteFunc(d.Members, func(_ city.StationID, members []city.StationID) bool { return len(members) == 0 })
	for _, group := range slices.Sorted(maps.Keys(d.Members)) {
		members := d.Members[group]
		q := r.queueFor(group)
		q.lookingUp = false
		if q.leader == "" && !slices.Equal(members, r.View.MembersOf(group)) {
			r.SetLeader(now, group, members[0].Name())
		}
	}
	r.View.Learn(d)
	for _, q := range r.queues {
		if _, listed := d.Members[q.group]; listed {
			r.forgetFormerLeader(now, q)
		}
	}
}
