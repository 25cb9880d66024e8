// Package fetch gets frames from the stations: it subscribes to groups, and fetches frames that are missing.
//
// It never looks inside a frame, and promises nothing about what arrives. It keeps asking the members of a group, in
// turn, for as long as some Request says that something is missing from that group. It talks only to the groups that it
// is told of, so a merger's connections grow with its territory and not with the cluster.
//
// It also keeps the merger from overloading a narrow link. Where a group's frames keep waiting for room in
// its send window, it asks for them in a smaller form (forms.go), and limits the fetches in flight (room.go).
//
// The package uses these words:
//
//   - A form is how small a frame is packed: plain, compact or panes. A group's link is narrow if its frames are wanted in any form
//     but plain.
//   - A flight is a fetch that has been sent and has had no reply yet.
//   - A transferee is a borrower: a group to which slots of the merger's cells are lent.
//   - A group is silent after a short time without a frame, and lost after a longer one.
package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A group delivers once a second. After this long without a frame it counts as silent.
	silence = 1500 * time.Millisecond
	// Most former members left because they were dead, so one that does not reply is skipped for this long.
	skipFor = 30 * time.Second
)

// A Fetcher handles all of a merger's subscriptions to stations and fetches from them.
type Fetcher struct {
	// MayHaveOldReadings, if set, reports whether readings that 0.9.0 saved in later graces may arrive in a second.
	MayHaveOldReadings func(city.StationID, reading.Second) bool

	env    node.Env
	view   *view.View
	forms  forms
	groups map[city.StationID]*group

	subscriptions
	partner string // the other merger of the pair, while it is alive

	congested bool // many groups' live frames are waiting at their stations
	liveBytes int  // of all groups' last frames
	// The last frame that was delivered was of this second, and came at this time.
	arriving  reading.Second
	arrivedAt time.Duration

	schedulers [priorityCount]scheduler
	flights    map[uint64]*queue // by the id of the fetch
	lastID     uint64
	skipped    map[string]time.Duration // former members, and until when each is skipped
}

// A group is what the fetcher knows of one group of stations: where its frames come from, and its queues of requests.
type group struct {
	id              city.StationID
	members         []city.StationID
	leaving         []city.StationID // former members that may still lead
	lastDelivery    time.Duration    // when it last delivered, or was first subscribed to
	size            int              // of its last delivery, for each shard
	waitsUntil      time.Duration    // until then its frames are assumed to be waiting for room in its send window
	leader          string           // the station that last sent this merger one of its frames
	replaced        string           // the one before it
	linkBytes       int              // the size of its last frame on the link
	newest          reading.Second   // the newest second that it has delivered
	unanswered      int              // fetches in a row that got no reply
	hasDelivered    bool
	subscribed      bool
	needed          bool                   // it is a home of the territory, or the plan transfers slots to it
	transfereeUntil time.Duration          // it stays subscribed until then, because another group's frames say that it owns some slots
	wanted          wire.GroupSubscription // the form that it is subscribed to in
	form            step                   // the smaller form that this merger has chosen for it, if any
	relayed         bool                   // its last frame came through the partner
	queues          map[queueKey]*queue
}

// New returns a Fetcher that subscribes to nothing yet.
func New(env node.Env, v *view.View) *Fetcher {
	return &Fetcher{env: env, view: v, groups: map[city.StationID]*group{}, flights: map[uint64]*queue{}, skipped: map[string]time.Duration{}}
}

func (f *Fetcher) group(id city.StationID) *group {
	g := f.groups[id]
	if g == nil {
		g = &group{id: id, members: f.view.Groups[id].Members, leaving: f.view.Groups[id].Leaving}
		g.wanted = f.formOf(g)
		g.queues = map[queueKey]*queue{}
		f.groups[id] = g
	}
	return g
}

// narrow reports whether the group's link has too little room for plain frames.
func (g *group) narrow() bool { return g.wanted.Form != view.Plain }

// after returns the index of the next current member.
func (g *group) after(member int) int { return (member + 1) % max(1, len(g.members)) }

// ApplyView takes note of changes to the groups' members and their forms of delivery, and of members that have restarted.
func (f *Fetcher) ApplyView(u *view.Update) {
	if len(u.Deliveries.Put)+len(u.Deliveries.Drop) > 0 {
		f.applyForms()
	}
	for name := range u.Nodes.Put {
		if m := f.byName[name]; m != nil {
			m.reminders = restartReminders
		}
	}
	for id, row := range u.Groups.Put {
		if g := f.groups[id]; g != nil && (!slices.Equal(g.members, row.Members) || !slices.Equal(g.leaving, row.Leaving)) {
			g.members, g.leaving = row.Members, row.Leaving
			f.stale = true
		}
	}
}

// Delivered notes a frame that came by subscription.
func (f *Fetcher) Delivered(now node.Now, id city.StationID, second reading.Second, size int, relayed bool) {
	g := f.groups[id]
	if g == nil {
		return
	}
	f.arriving, f.arrivedAt = second, now.Mono
	g.lastDelivery, g.hasDelivered = now.Mono, true
	g.size = size
	g.newest = second
	g.relayed = relayed
}

// Crossed notes the size of a group's frame on the link, and the station that sent it, which is empty if the partner relayed it.
func (f *Fetcher) Crossed(id city.StationID, station string, bytes int) {
	if g := f.groups[id]; g != nil {
		f.liveBytes += bytes - g.linkBytes
		g.linkBytes = bytes
		if station != "" && station != g.leader {
			g.leader, g.replaced = station, g.leader
		}
	}
}

// firstToAsk returns the index of the member to ask first. That is the queue's preferred one, unless it has just been replaced as
// writer by a station other than the usual writer. It was then probably replaced for being silent, so the new writer is asked.
func (q *queue) firstToAsk() int {
	g := q.group
	index := func(name string) int {
		return slices.IndexFunc(g.members, func(id city.StationID) bool { return id.Name() == name })
	}
	if q.preferred == index(g.replaced) && len(g.members) > 0 && g.leader != g.members[0].Name() {
		return max(0, index(g.leader))
	}
	return q.preferred
}

// IsEmpty reports whether a group is known to have no frame of a second, and nothing to fetch for it.
func (f *Fetcher) IsEmpty(id city.StationID, second reading.Second) bool {
	return f.view.Groups[id].IsEmpty(second) && (f.MayHaveOldReadings == nil || !f.MayHaveOldReadings(id, second))
}

// Newest returns the last second that a group has delivered, or 0.
func (f *Fetcher) Newest(id city.StationID) reading.Second { return f.group(id).newest }

// Silent reports whether a group that should be delivering is not.
func (f *Fetcher) Silent(now node.Now, id city.StationID) bool {
	g := f.groups[id]
	return g != nil && g.subscribed && now.Mono-g.lastDelivery > silence
}

// MayReply reports whether a fetch from a group is worth waiting for. A group that is not
// subscribed to, such as a former borrower, shows its silence only by its fetches.
func (f *Fetcher) MayReply(now node.Now, id city.StationID) bool {
	if g := f.groups[id]; g != nil && !g.subscribed {
		return g.unanswered < city.GroupSize
	}
	return !f.Silent(now, id)
}

// FrameBytes is a shard's part of its home's last delivery, or a guess if there was none.
func (f *Fetcher) FrameBytes(id city.StationID) int { return cmp.Or(f.SeenFrameBytes(id), 32<<10) }

// SeenFrameBytes is FrameBytes without the guess: it is 0 for a group that has sent nothing.
func (f *Fetcher) SeenFrameBytes(id city.StationID) int {
	if g := f.groups[f.view.Homes.Of(id).Newest()]; g != nil {
		return g.size
	}
	return 0
}

// Lost fails the fetches in flight to a station whose connection broke, and subscribes there again soon.
func (f *Fetcher) Lost(now node.Now, peer string) {
	if m := f.byName[peer]; m != nil {
		m.due = min(m.due, now.Mono+resubscribeAfter)
		m.reminders = restartReminders
	}
	for p := range f.schedulers {
		for _, q := range f.schedulers[p].busy {
			if q.flight != nil && q.flight.peer == peer {
				f.abandon(now, q)
			}
		}
	}
}

// MayHave reports whether a node is believed about a group: a station that may act for it, or a merger that relays its frames.
// A station that has left may have been stolen since. If it has the last copies of some frames, the members check and serve them.
func (f *Fetcher) MayHave(name string, id city.StationID) bool {
	return trust.RoleOf(name) != view.Station || f.view.MayLead(name, id)
}
