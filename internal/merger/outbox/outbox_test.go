package outbox

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

type gateway struct {
	node.Env
	got []wire.Message
}

func (g *gateway) Send(_ string, m wire.Message) bool {
	g.got = append(g.got, m)
	return true
}

func at(seconds int) node.Now { return node.Now{Mono: time.Duration(seconds) * time.Second} }

// ofBytes returns an answer that takes about so many bytes in a batch.
func ofBytes(n int) []byte { return (&answer.Packed{Figures: make([]byte, n-2)}).AppendAfter(nil, nil) }

func TestBatchesGoToAGatewayOnlyWhileItsLeaseLasts(t *testing.T) {
	g := &gateway{}
	o := New(g, 9, MostBytes)
	o.Subscribe(at(0), "g")
	for s := 1; s <= 20; s++ {
		o.Add(at(s), ofBytes(3))
		o.Flush(at(s))
	}
	if len(g.got) != 1+int(limits.AnswerLease/time.Second) {
		t.Fatalf("%d messages", len(g.got))
	}
	for i, m := range g.got {
		if b := m.(*wire.Answers); b.Run != 9 || b.Number != uint64(i) || len(b.Answers) != 3*min(i, 1) {
			t.Errorf("message %d is %+v", i, b)
		}
	}
}

func TestTheLastFiveMinutesCanBeReplayedNewestFirst(t *testing.T) {
	g := &gateway{}
	o := New(g, 9, MostBytes)
	for s := 1; s <= 1000; s++ {
		o.Add(at(s), ofBytes(10_000))
		o.Flush(at(s))
	}
	to := uint64(2000)
	for next := uint64(1000); ; {
		o.Replay("g", &wire.ReplayRequest{Run: 9, To: to})
		batches := g.got[len(g.got)-1].(*wire.ReplayReply).Batches
		if len(batches) == 0 {
			break
		}
		if len(batches) > 110 || batches[len(batches)-1].Number != next {
			t.Fatalf("got %d batches, want about a megabyte that ends with %d", len(batches), next)
		}
		to, next = batches[0].Number-1, batches[0].Number-1
	}
	if to > 700 || to < 600 {
		t.Errorf("the batches after %d of 1000 were kept", to)
	}
	o.Replay("g", &wire.ReplayRequest{Run: 8, To: 1000})
	if len(g.got[len(g.got)-1].(*wire.ReplayReply).Batches) > 0 {
		t.Error("another run's numbers were honoured")
	}
}

func TestEachBatchCanBeReadWithoutTheOneBefore(t *testing.T) {
	g := &gateway{}
	o := New(g, 9, MostBytes)
	o.Subscribe(at(0), "g")
	for key := uint64(100); key < 104; key++ {
		o.Add(at(1), (&answer.Answer{Query: key, End: 7}).Append(nil))
		o.Flush(at(1))
		var p answer.Packed
		if _, err := p.Next(g.got[len(g.got)-1].(*wire.Answers).Answers); err != nil || p.Query != key || p.End != 7 {
			t.Errorf("the answer of query %d is read as %+v, %v", key, p, err)
		}
	}
}
