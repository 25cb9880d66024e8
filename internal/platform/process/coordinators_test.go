package process

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestTheAddressOfAnAddedCoordinatorIsLearnt(t *testing.T) {
	p := &Process{coordinators: newCoordinatorAddresses(map[string]string{"a": "near:1"})}
	(*meshHandler)(p).learnAddresses("a", &wire.ViewUpdate{Coordinators: map[string]string{"a": "far:1", "d": "new:1"}})
	if a, d := p.addressOf("a"), p.addressOf("d"); a != "near:1" || d != "new:1" {
		t.Errorf("the addresses are %q and %q", a, d)
	}
}

// A talker does something at every message, and something else all the time.
type talker struct {
	receive func(from string)
	advance func()
}

func (a talker) Receive(_ node.Now, from string, _ wire.Message) { a.receive(from) }
func (a talker) Lost(node.Now, string)                           {}

func (a talker) Advance(node.Now) time.Duration {
	a.advance()
	return 20 * time.Millisecond
}

func TestANodeLeavesACoordinatorThatHasBeenReplacedAndStillRuns(t *testing.T) {
	const name = "coordinator-0"
	open := func(name string, coordinators map[string]string) *Process {
		p, err := Open(Options{Dir: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Coordinators: coordinators}, view.Node{Name: name})
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	run := func(p *Process, logic talker) {
		ended := make(chan error)
		go func() { ended <- p.Run(t.Context(), logic) }()
		t.Cleanup(func() { <-ended })
	}
	replaced, holder := open(name, nil), open(name, nil)
	merger := open("merger-0", map[string]string{name: replaced.Self.Address})
	reached, reach := context.WithCancel(t.Context())
	defer reach()

	turnAway := &wire.ViewUpdate{Coordinators: map[string]string{name: holder.Self.Address}, Replaced: true}
	run(replaced, talker{func(from string) { replaced.Send(from, turnAway) }, func() {}})
	run(holder, talker{func(string) { reach() }, func() {}})
	run(merger, talker{func(string) {}, func() { merger.Send(name, &wire.Heartbeat{}) }})
	select {
	case <-reached.Done():
	case <-time.After(30 * time.Second):
		t.Error("the merger stays with the coordinator that was replaced")
	}
}

// An idleRole is never started, since no view comes.
type idleRole struct{ node.Role }

func TestANodeFindsACoordinatorThatItsFlagsGiveAnotherName(t *testing.T) {
	open := func(name string, coordinators map[string]string) *Process {
		p, err := Open(Options{Dir: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Coordinators: coordinators}, view.Node{Name: name})
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	coordinator := open("coordinator-3", nil)
	merger := open("merger-0", map[string]string{"coordinator-0": coordinator.Self.Address})
	reached, reach := context.WithCancel(t.Context())
	defer reach()

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { coordinator.Run(t.Context(), talker{func(string) { reach() }, func() {}}) })
	running.Go(func() { merger.Serve(t.Context(), idleRole{}) })
	select {
	case <-reached.Done():
	case <-time.After(30 * time.Second):
		t.Error("no heartbeat reaches the coordinator")
	}
}
