// Package coordinator stores the cluster's metadata, sends each node the part that it needs, and decides where work goes.
//
// No reading or answer passes through a coordinator. One coordinator leads, and the others redirect nodes to it. The leader
// holds the view in memory and has at most one commit in flight. Requests, joining nodes and its own decisions wait for the
// next commit, are evaluated against the committed view, and become visible only when that commit succeeds. So a busy leader
// batches naturally, and a revision means the same under every leader. Any failed commit ends the term, and the next leader
// learns its outcome by reading the store.
//
// Nodes send a heartbeat every second. Heartbeats stay in the leader's memory. They give it the nodes' health and load, and
// the time, since its own clock may be wrong.
//
// The leader (leader.go) is made of these parts:
//
//   - package state: the view as it is stored, and the batch of changes for the next commit;
//   - package querylog: the queries as they are stored;
//   - package nodes: which nodes exist, who holds each name, and what they last reported;
//   - queue.go: requests that wait for a commit;
//   - alarm.go: what happens if the store has gone back;
//   - strays.go: nodes and calls that do not reach the leader;
//   - roster.go: who the coordinators are;
//   - sources.go: the leases of sources;
//   - duties.go: which gateway has each duty;
//   - package catalog: queries, records and quotas;
//   - package epochs: the members of groups, and when each epoch opens and closes;
//   - layouts.go: changes of the mergers' layout;
//   - package plan: slot transfers and the forms of delivery;
//   - package publish: sending view updates to nodes.
//
// The Coordinator is a node.Logic over a Store, with no clock or socket of its own. Run
// joins it to a real process and to etcd.
//
// # Words
//
//   - A term is one coordinator's time as the leader. A batch is the changes of one commit, and a revision is a commit's number.
//   - The store is etcd. The store of files that has history and the archive is called the history store.
//   - A record is a keyed value in the view, such as a token, an alert rule or a network. An epoch's record is something else:
//     its newest sealed second that the coordinators have stored.
//   - A duty is work that one gateway does for the whole cluster: evaluating alerts, or compacting history.
//   - A hold is the second from which stations keep frames beyond the retention, since history or the archive still needs them.
//   - A source is a feed, such as a Kafka topic, that renews a lease to show that it is delivering. It has one or more parts.
//   - A function whose name begins with "tend" runs at each tick, and adds to the batch whatever its subject needs.
package coordinator

import (
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/coordinator/catalog"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Store is one term's right to write. *etcd.Term is the real one.
type Store interface {
	// Commit blocks until rows are durable, or with no rows until the term is confirmed.
	// After an error, any prefix of the rows may have been written.
	Commit(rows []etcd.Row) error
	// Resign gives up the term. It does not block.
	Resign()
	// MaxRowBytes is the size of the largest row that can be written.
	MaxRowBytes() int
}

// Config is what a coordinator is started with.
type Config struct {
	Self      view.Node
	City      *city.City
	ClusterID string // used if this coordinator bootstraps the cluster; must never be reused
	Log       *slog.Logger
	Addresses map[string]string // of all coordinators, by the flags
	Roster    etcd.Roster       // may be nil

	// an operator has said that the city has had no earlier cluster, so no readings from before this one are missing
	FirstCluster bool
	Dir          string // the folder in which Run looks for that statement
	Memory       int    // bytes; 0 if it is not known

	Plan plan.Settings
	// the value of view.Cluster's Neighbourhood, if this coordinator bootstraps a city of over three times as many stations
	Neighbourhood  int
	ReplaceAfter   time.Duration // silence after which a node's work goes to others
	BootstrapAfter time.Duration // time without a new node after which the cluster is bootstrapped without the missing stations

	// Regroup, if set, is asked each second how the shards should be grouped, in the planner's place. The simulation uses it to
	// move shards at random.
	Regroup func(*view.View) *plan.Grouping
}

// A Coordinator is the logic of one coordinator.
type Coordinator struct {
	config Config
	env    node.Env
	city   uint64 // the digest of config.City

	registration node.Registration

	leader *leader // nil unless this coordinator leads

	following     string // the leader's name, if another is known to lead
	nextHeartbeat time.Duration
	lastReply     time.Duration
	replied       bool // the leader has replied to a heartbeat
	turnedAway    wire.TurnedAway
}

// New returns a coordinator that knows of no leader.
func New(config Config, env node.Env) *Coordinator {
	return &Coordinator{config: config, env: env, city: digest(config.City), registration: node.Registration{Self: config.Self}}
}

// digest hashes a city file's contents, ignoring its formatting.
func digest(c *city.City) uint64 { return digestOf(c.Fixed()) }

func digestOf(fixed city.File) uint64 {
	text, _ := json.Marshal(fixed)
	return xxhash.Sum64(text)
}

// digestsAlike returns the digests of all files that describe the same cluster.
func digestsAlike(c *city.City) (digests []uint64) {
	for _, alike := range c.FixedAlike() {
		digests = append(digests, digestOf(alike))
	}
	return digests
}

// Lead begins a term, given all that the store held at its start. It stops the process instead if the store is of another city,
// if the queries do not fit in memory, or if a newer process holds this coordinator's name.
func (c *Coordinator) Lead(now node.Now, store Store, stored *state.State) {
	c.Follow(now, "")
	if stored.Bootstrapped() && !slices.Contains(digestsAlike(stored.View.City), c.city) {
		store.Resign()
		c.env.Fail(errors.New(nodes.CityMismatch))
		return
	}
	if err := catalog.CheckFit(stored.Queries, c.config.Memory); err != nil {
		store.Resign()
		c.env.Fail(err)
		return
	}
	if holder, listed := stored.View.Nodes[c.config.Self.Name]; listed && !c.applyHolder(now, holder) {
		store.Resign()
		return
	}
	c.leader = newLeader(now, &c.config, c.env, c, store, stored)
	c.config.Log.Info("leading", "revision", stored.View.Revision, "queries", stored.Queries.Len())
}

// Follow ends this coordinator's term, if it has one, and notes who leads. The name is empty if that is not known.
func (c *Coordinator) Follow(now node.Now, leader string) {
	if c.leader != nil {
		c.leader.end()
		c.leader = nil
	}
	if leader == c.config.Self.Name {
		leader = "" // The name is left from this coordinator's own term, which has ended.
	}
	if leader != c.following {
		c.following = leader
		c.nextHeartbeat = now.Mono
		c.replied = false
		c.turnedAway = wire.TurnedAway{}
	}
}

// Handle carries out a caller's request. It calls reply once, now or later, with nil if this coordinator cannot answer.
func (c *Coordinator) Handle(request *control.Request, reply func(*control.Reply)) {
	if c.leader == nil {
		c.turnedAway.Calls = true
		reply(nil)
		return
	}
	c.leader.strays.called = true
	if c.leader.alarm.raised() {
		reply(nil)
		return
	}
	c.leader.queue.add(request, reply)
}

// Ready says why the coordinator is not ready, or returns nil.
func (c *Coordinator) Ready(now node.Now) error {
	switch {
	case c.leader != nil && c.leader.state.Alarm() != "":
		return errors.New(c.leader.state.Alarm())
	case c.leader != nil && c.leader.doubt() != nil:
		return c.leader.doubt()
	case c.leader != nil && !c.leader.state.Bootstrapped() && c.leader.metAnotherCluster:
		return errors.New("the coordinators have no cluster, but nodes of one are calling: stop the coordinators, and put their folders back. " +
			"Check their names and --dir too. If their folders are lost for good, keep the other nodes' folders, and start those nodes on new ones")
	case c.leader != nil && !c.leader.state.Bootstrapped():
		return whyNotBootstrapped(len(c.leader.registry.Present(now, view.Station)), c.config.City)
	case c.leader == nil && (!c.replied || now.Mono-c.lastReply > limits.NodeTimeout):
		return errors.New("no contact with a leader")
	}
	return nil
}

// Receive implements node.Logic.
func (c *Coordinator) Receive(now node.Now, from string, m wire.Message) {
	switch m := m.(type) {
	case *wire.Heartbeat:
		if c.leader != nil {
			c.leader.handleHeartbeat(now, from, m)
		} else {
			c.turnAway(from)
		}
	case *wire.DirectoryRequest:
		if c.leader != nil {
			c.env.Send(from, &wire.DirectoryReply{Directory: c.leader.state.View.LookUpAll(m.Groups)})
		}
	case *wire.ViewUpdate:
		if m.Holder != nil && !c.applyHolder(now, *m.Holder) {
			return
		}
		if m.Refusal != "" {
			c.env.Fail(errors.New("refused by the leader: " + m.Refusal))
		} else if m.Leading && from == c.following {
			c.replied = true
			c.lastReply = now.Mono
		}
	}
}

// Lost implements node.Logic.
func (c *Coordinator) Lost(_ node.Now, peer string) {
	if c.leader != nil {
		c.leader.publisher.Disconnect(peer)
	}
}

// Advance implements node.Logic.
func (c *Coordinator) Advance(now node.Now) time.Duration {
	if c.leader != nil {
		return c.leader.advance(now)
	}
	if c.following == "" {
		return time.Minute
	}
	if now.Mono >= c.nextHeartbeat {
		h := c.ownHeartbeat(now)
		h.TurnedAway, c.turnedAway = c.turnedAway, wire.TurnedAway{}
		c.env.Send(c.following, h)
		c.nextHeartbeat = now.Mono + time.Second
		if !c.replied {
			c.nextHeartbeat = now.Mono + 200*time.Millisecond
		}
	}
	return c.nextHeartbeat - now.Mono
}

func (c *Coordinator) ownHeartbeat(now node.Now) *wire.Heartbeat {
	h := c.registration.FillHeartbeat(now)
	h.Node, h.CoordinatorMemory = &c.registration.Self, c.config.Memory
	h.City, h.FirstCluster, h.Archive = c.city, c.config.FirstCluster, archiveOf(c.config.City)
	h.TimeZone = c.config.City.TimeZone
	return h
}

// applyHolder notes which process holds this coordinator's name. It returns false if this process must stop.
func (c *Coordinator) applyHolder(now node.Now, holder view.Node) bool {
	changed, err := c.registration.ApplyView(holder)
	if err != nil {
		c.env.Fail(err)
	}
	if changed {
		c.nextHeartbeat = now.Mono
	}
	return err == nil
}
