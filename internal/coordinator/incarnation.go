package coordinator

import (
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This is the leader's side of node.Registration. A name's row says which process holds it, and since which revision.

// An application is a process's request to be listed.
type application struct {
	view.Node
	replaces int64
}

// valid reports whether the application may replace a row, which is zero if there is none.
func (a application) valid(listed view.Node) bool {
	if a.Incarnation == 0 {
		return a.Run == listed.Run || a.replaces == listed.Incarnation
	}
	// A later incarnation than the row's was given by a store that has since been restored, or has forgotten the node.
	return a.Run == listed.Run || a.Incarnation > listed.Incarnation
}

// introduce notes a process that is not listed as it is.
func (l *leader) introduce(now node.Now, a application) {
	m := l.roster.add(now, a.Node)
	a.Draining = m.Draining
	if (!m.listed || a.Node != m.Node) && a.valid(l.state.view.Nodes[a.Name]) {
		l.roster.joining[a.Name] = a
	}
}

// admit lists the processes that have introduced themselves.
func (l *leader) admit(now node.Now, b *batch) {
	for name, a := range l.roster.joining {
		listed := l.state.view.Nodes[name]
		if !a.valid(listed) {
			continue // another was admitted while it waited
		}
		n := a.Node
		n.Draining = listed.Draining
		if n.Run == listed.Run {
			n.Incarnation = max(n.Incarnation, listed.Incarnation)
		}
		if n.Incarnation == 0 {
			n.Incarnation = b.Revision
		}
		if n != listed {
			put(&b.Nodes, name, n)
		}
	}
	clear(l.roster.joining)
	l.joinAt = now.Mono + max(joinGap/5, joinGap*time.Duration(len(l.roster.order))/1000)
}

// handOver tells a process that it has been given a name which another held. It has none of that one's view.
func (l *leader) handOver(m *member, to view.Node) {
	l.config.Log.Info("a new process holds a name", "name", to.Name, "address", to.Address, "before", m.Address)
	m.connected = false
	if to.Name != l.config.Self.Name {
		l.env.Send(to.Name, &wire.ViewUpdate{Leading: true, Holder: &to})
	}
}

// seeHolder takes note of who holds this coordinator's own name. It reports false if the coordinator must stop.
func (c *Coordinator) seeHolder(now node.Now, holder view.Node) bool {
	changed, err := c.registration.ApplyView(holder)
	if err != nil {
		c.env.Fail(err)
	}
	if changed {
		c.reportAt = now.Mono
	}
	return err == nil
}
