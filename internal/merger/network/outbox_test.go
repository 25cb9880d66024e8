package network

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// sentQueries notes the query of each piece that is sent.
type sentQueries struct {
	node.Env
	keys []uint64
}

func (*sentQueries) Queued(string) int { return 0 }

func (s *sentQueries) Send(_ string, m wire.Message) bool {
	s.keys = append(s.keys, m.(*wire.TablePiece).Part.Query)
	return true
}

func TestThePiecesOfAQueryThatAGatewayHasNotHeardOfWaitAndHoldUpNoOthers(t *testing.T) {
	var sent sentQueries
	var now node.Now
	o := NewOutbox(&sent, 1, 1<<20)
	o.Subscribe(now, "gateway", &wire.SubscribeTables{NewestQuery: 7})
	for _, key := range []uint64{8, 7, 8} {
		var p table.Piece
		p.Reset(table.Header{Window: table.Window{Query: key, Segments: 1}}, nil, 1, 1)
		p.Finish(new(table.Row))
		o.add(now, table.Part{Packed: p.Pack()}, view.NetworkVersion{})
	}
	o.Flush(now, true)
	if !slices.Equal(sent.keys, []uint64{7}) {
		t.Errorf("a gateway that knows of query 7 is sent pieces of %v", sent.keys)
	}
	o.Subscribe(now, "gateway", &wire.SubscribeTables{NewestQuery: 8})
	o.Flush(now, true)
	if !slices.Equal(sent.keys, []uint64{7, 8, 8}) {
		t.Errorf("once it has heard of query 8, it has been sent pieces of %v", sent.keys)
	}
}
