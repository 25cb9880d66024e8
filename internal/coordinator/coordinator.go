// Package coordinator keeps the cluster's durable facts, tells every node those that concern it, and decides where work goes.
//
// Coordinators are on the path of no reading and no answer. One of them leads, and the rest only say who does.
// The leader holds the whole view in memory, and has at most one commit under way. Whatever comes up
// meanwhile (callers' requests, nodes that join, its own decisions) is worked out against the committed
// view when the next commit starts, and is shown to nobody until that has succeeded. So a busy
// leader batches by itself, and a revision means the same under every leader. A commit that fails, for
// whatever reason, ends the term: the next leader reads the store and so learns what became of it.
//
// Nodes report once a second. Reports stay in the leader's memory, and give it the nodes' health
// (roster.go), their load (package plan) and the time (clock.go), for its own clock may be wrong.
//
// The Coordinator is a node.Logic over a Store, with no clock or socket of its own. Run
// joins it to a real process and to etcd.
package coordinator

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Store is one term's right to write. *etcd.Term is the real one.
type Store interface {
	// Commit blocks until rows are durable, or with no rows until the term is confirmed.
	// After an error, any first part of the rows may have been written.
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
	ClusterID string // for the cluster, should this coordinator found it; unique for all time
	Log       *slog.Logger

	Plan         plan.Settings
	ReplaceAfter time.Duration // silence after which a node's work goes to others
	FoundAfter   time.Duration // time without a newcomer after which the cluster is founded without the missing stations
}

// A Coordinator is the logic of one coordinator.
type Coordinator struct {
	config Config
	env    node.Env
	city   uint64 // the digest of config.City

	registration node.Registration

	leader *leader // nil unless this coordinator leads

	following string // the leader's name, if another is known to lead
	reportAt  time.Duration
	heardAt   time.Duration
	heard     bool
}

// New returns a coordinator that knows of no leader.
func New(config Config, env node.Env) *Coordinator {
	return &Coordinator{config: config, env: env, city: digest(config.City), registration: node.Registration{Self: config.Self}}
}

// digest tells city files apart by their meaning, not their spacing.
func digest(c *city.City) uint64 {
	text, _ := json.Marshal(c.File)
	return xxhash.Sum64(text)
}

// Lead begins a term, given all that the store held at its start.
func (c *Coordinator) Lead(now node.Now, store Store, state *State) {
	c.Follow(now, "")
	if state.founded() && digest(state.view.City) != c.city {
		store.Resign()
		c.env.Fail(errors.New(otherCity))
		return
	}
	if holder, listed := state.view.Nodes[c.config.Self.Name]; listed && !c.seeHolder(now, holder) {
		store.Resign()
		return
	}
	c.leader = newLeader(now, c, store, state)
	c.config.Log.Info("leading", "revision", state.view.Revision, "queries", len(state.view.Queries))
}

const otherCity = "--city: this is not the city file with which the cluster was founded; a new city needs new data folders"

// Follow ends this coordinator's term, if it has one, and notes who leads. The name is empty if that is not known.
func (c *Coordinator) Follow(now node.Now, leader string) {
	if c.leader != nil {
		c.leader.end()
		c.leader = nil
	}
	if leader == c.config.Self.Name {
		leader = "" // a term of its own that is over
	}
	if leader != c.following {
		c.following, c.reportAt, c.heard = leader, now.Mono, false
	}
}

// Handle carries out a caller's request. It calls reply once, now or later, with nil if this coordinator cannot answer.
func (c *Coordinator) Handle(request *control.Request, reply func(*control.Reply)) {
	if c.leader == nil {
		reply(nil)
		return
	}
	c.leader.accept(request, reply)
}

// Ready says why the coordinator is of no use yet, if so.
func (c *Coordinator) Ready(now node.Now) error {
	switch {
	case c.leader != nil && !c.leader.state.founded():
		return fmt.Errorf("waiting to found the cluster: %d of %d stations have reported",
			len(c.leader.roster.present(now, view.Station)), len(c.config.City.Stations))
	case c.leader == nil && (!c.heard || now.Mono-c.heardAt > silenceLimit):
		return errors.New("no leader is in touch")
	}
	return nil
}

// Receive implements node.Logic.
func (c *Coordinator) Receive(now node.Now, from string, m wire.Message) {
	switch m := m.(type) {
	case *wire.Heartbeat:
		if c.leader != nil {
			c.leader.report(now, from, m)
		} else {
			c.env.Send(from, &wire.ViewUpdate{Leader: c.following})
		}
	case *wire.ViewUpdate:
		if m.Holder != nil && !c.seeHolder(now, *m.Holder) {
			return
		}
		if m.Refusal != "" {
			c.env.Fail(errors.New("refused by the leader: " + m.Refusal))
		} else if m.Leading && from == c.following {
			c.heard, c.heardAt = true, now.Mono
		}
	}
}

// Lost implements node.Logic.
func (c *Coordinator) Lost(_ node.Now, peer string) {
	if c.leader != nil {
		c.leader.roster.disconnect(peer)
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
	if now.Mono >= c.reportAt {
		report := c.registration.FillHeartbeat(now)
		report.Node = &c.registration.Self
		report.City = c.city
		c.env.Send(c.following, report)
		if c.reportAt = now.Mono + time.Second; !c.heard {
			c.reportAt = now.Mono + 200*time.Millisecond
		}
	}
	return c.reportAt - now.Mono
}
