package fetch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

type recordingEnv struct {
	node.Env
	sent []string
}

func (p *recordingEnv) Send(_ string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.SubscribeFrames:
		p.sent = append(p.sent, fmt.Sprintf("subscription %s", m.Groups[0].Thinning))
	case *wire.UpdateThinning:
		p.sent = append(p.sent, fmt.Sprintf("amend %s", m.Thinning))
	}
	return true
}

func TestOnlyTheOrdersThatChangeAreSentUnlessOneIsWithdrawn(t *testing.T) {
	box := &recordingEnv{}
	s := New(box, &view.View{Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0}}}}, rate)
	s.Need([]city.StationID{0})
	a, b, c := []byte("a"), []byte("b"), []byte("c")
	for _, orders := range []Orders{{1: a, 2: b}, {1: a, 2: c}, {1: a, 2: c}, {2: c}} {
		s.Order(map[city.StationID]Orders{0: orders})
		s.RenewSubscriptions(node.Now{})
	}
	if want := []string{"subscription ab", "amend c", "subscription c"}; !slices.Equal(box.sent, want) {
		t.Errorf("sent %q, want %q", box.sent, want)
	}
}
