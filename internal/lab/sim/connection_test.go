package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

type receiver struct {
	node.Env
	got int
}

func (r *receiver) Receive(node.Now, string, wire.Message) { r.got++ }
func (*receiver) Lost(node.Now, string)                    {}
func (*receiver) Advance(node.Now) time.Duration           { return time.Hour }

func TestWhatWaitsForANarrowUplinkLeavesWhenThatWidens(t *testing.T) {
	w, a, b := sim.New(1), &receiver{}, &receiver{}
	w.Host("a").Start(func(env node.Env) node.Logic { a.Env = env; return a })
	w.Host("b").Start(func(node.Env) node.Logic { return b })
	w.Host("a").SetUplink(1000)
	a.Send("b", &wire.Pair{Data: make([]byte, 30_000)})
	w.Run(s)
	if b.got != 0 {
		t.Fatal("it did not wait")
	}
	w.Host("a").SetUplink(0)
	a.Send("b", &wire.Ping{})
	w.Run(s)
	if b.got != 2 {
		t.Errorf("%d of two messages have arrived", b.got)
	}
}
