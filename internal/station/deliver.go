package station

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

const (
	// After an outage, or a slow hand-over, this many seconds are delivered. Mergers fetch older ones at their own pace.
	deliveredBack = 10
	// maxFollowers is far above the two mergers of each territory that a station's groups can reach into.
	maxFollowers = 256
)

// A follower is a merger that wants some groups' frames.
type follower struct {
	name   string
	expiry time.Duration
	orders map[city.StationID]*thinning.Orders // nil for exact frames
}

func (s *Station) takeFollow(now node.Now, from string, m *wire.SubscribeFrames) {
	f := &follower{name: from, expiry: now.Mono + wire.FrameLeaseSeconds*time.Second, orders: map[city.StationID]*thinning.Orders{}}
	for _, g := range m.Groups {
		f.orders[g.Group] = nil
		if len(g.Thinning) == 0 {
			continue
		}
		if orders, err := thinning.ReadOrders(g.Thinning); err != nil {
			s.Log.Warn("delivering exact frames in place of thinned ones", "merger", from, "error", err)
		} else {
			f.orders[g.Group] = orders
		}
	}
	s.followers = slices.DeleteFunc(s.followers, func(old *follower) bool { return old.name == from || old.expiry <= now.Mono })
	if len(s.followers) < maxFollowers {
		s.followers = append(s.followers, f)
		slices.SortFunc(s.followers, func(a, b *follower) int { return cmp.Compare(a.name, b.name) })
	}
}

func (s *Station) takeAmend(from string, m *wire.UpdateThinning) {
	changes, err := thinning.ReadOrders(m.Thinning)
	if err != nil {
		s.Log.Warn("keeping the last orders for thinning", "merger", from, "error", err)
		return
	}
	for _, f := range s.followers {
		if orders, follows := f.orders[m.Group]; follows && f.name == from {
			f.orders[m.Group] = orders.With(changes)
		}
	}
}

func (s *Station) dropFollower(name string) {
	s.followers = slices.DeleteFunc(s.followers, func(f *follower) bool { return f.name == name })
	for _, m := range s.members {
		if m.leader != nil {
			delete(m.leader.ahead.draft.confirms, name)
		}
	}
}

// deliver sends a frame to those who follow its group. One that is dropped on the way is fetched.
func (l *leader) deliver(now node.Now, frame []byte) {
	s, d := l.station, &l.ahead.draft
	drafted := bytes.Equal(frame, d.frame)
	for f, orders := range s.followersOf(now, l.log.ID) {
		var m wire.Message = d.confirms[f.name]
		size := 0
		if !drafted || d.confirms[f.name] == nil {
			rest, thinned := orders.Apply(frame)
			m, size = &wire.Delivery{Frame: rest, Thinned: thinned}, len(rest)+len(thinned)
		}
		if s.Env.Send(f.name, m) {
			s.metrics.delivered.Add(float64(size))
		} else {
			s.metrics.undelivered.Inc()
		}
	}
}

// A draft is a frame that was sent before its seal.
type draft struct {
	frame    []byte
	confirms map[string]*wire.ConfirmFrame // for each follower that was sent it
}

func (l *leader) sendDraft(now node.Now) {
	s, d := l.station, draft{l.ledger.SpeculativeFrame(), map[string]*wire.ConfirmFrame{}}
	if d.frame == nil {
		return
	}
	for f, orders := range s.followersOf(now, l.log.ID) {
		var m wire.SpeculativeFrame
		if m.Frame, m.Thinned = orders.Apply(d.frame); s.Env.Send(f.name, &m) {
			d.confirms[f.name] = &wire.ConfirmFrame{Group: l.log.ID, Second: l.ledger.SealIntent(), Sum: m.Sum()}
			s.metrics.delivered.Add(float64(len(m.Frame) + len(m.Thinned)))
		}
	}
	l.ahead.draft = d
}

func (s *Station) followersOf(now node.Now, group city.StationID) iter.Seq2[*follower, *thinning.Orders] {
	return func(yield func(*follower, *thinning.Orders) bool) {
		for _, f := range s.followers {
			if orders, follows := f.orders[group]; follows && now.Mono < f.expiry && !yield(f, orders) {
				return
			}
		}
	}
}
