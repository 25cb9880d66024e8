package orders

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

const (
	// If a frame that comes this long after an order was sent still lists the old queries, the order is sent again. It is not sent again
	// while no frame comes, since that says nothing of whether it arrived.
	resendAfter = 2500 * time.Millisecond
	// A station that has sent no frame with a home's cells for this long gets no more orders for that home.
	idleAfter = 3 * time.Second
)

// A Sender keeps up to date the orders of the stations that deliver packed frames to this merger.
//
// Every such frame lists the queries that its station knows, so orders need no acks. The sender compares that list
// with the Book, which holds the queries over each home's cells, and sends what is missing. It also sends each new query as soon as it has it.
type Sender struct {
	env       node.Env
	bookOf    func(home city.StationID) *Book
	followers map[address]*follower
}

type address struct {
	station string
	home    city.StationID
}

// A follower tracks which queries one station knows for one home, and which it has been sent.
type follower struct {
	heardAt time.Duration
	ordered bool
	listed  form.Demand // the queries that its last frame listed

	sentAt  time.Duration
	sent    form.Demand
	defined map[uint64]time.Duration // by query key: when its definition was sent, if within resendAfter
}

// NewSender returns a sender. bookOf returns nil for a home of which this merger does not know all the queries.
func NewSender(env node.Env, bookOf func(home city.StationID) *Book) *Sender {
	return &Sender{env: env, bookOf: bookOf, followers: map[address]*follower{}}
}

// Delivered is called for a newly sealed frame that came straight from a station, not fetched or relayed. It has one part for each home.
func (s *Sender) Delivered(now node.Now, station string, parts []form.Part) {
	for i := range parts {
		at := address{station, parts[i].Home}
		f := s.followers[at]
		if f == nil {
			f = &follower{sentAt: -resendAfter, defined: map[uint64]time.Duration{}}
			s.followers[at] = f
		}
		f.heardAt = now.Mono
		f.ordered = parts[i].Ordered
		f.listed = parts[i].Demand
		s.update(now, at, f)
	}
}

// Refresh sends the orders that new queries have changed.
func (s *Sender) Refresh(now node.Now) {
	maps.DeleteFunc(s.followers, func(_ address, f *follower) bool { return now.Mono-f.heardAt > idleAfter })
	byName := func(a, b address) int { return cmp.Or(cmp.Compare(a.station, b.station), cmp.Compare(a.home, b.home)) }
	for _, at := range slices.SortedFunc(maps.Keys(s.followers), byName) {
		s.update(now, at, s.followers[at])
	}
}

func (s *Sender) update(now node.Now, at address, f *follower) {
	book := s.bookOf(at.home)
	if book == nil || len(book.territory.CellsOf(at.home)) == 0 {
		return
	}
	maps.DeleteFunc(f.defined, func(_ uint64, sent time.Duration) bool { return f.heardAt-sent >= resendAfter })
	o := book.order(at.home, func(key uint64) bool {
		_, listed := slices.BinarySearch(f.listed.Keys, key)
		_, sent := f.defined[key]
		return !listed && !sent
	})
	upToDate := f.ordered && same(o.Demand, f.listed)
	if f.heardAt-f.sentAt < resendAfter {
		upToDate = len(o.Queries) == 0 && same(o.Demand, f.sent)
	}
	if upToDate || !s.env.Send(at.station, &wire.Orders{Orders: form.EncodeOrders(o)}) {
		return
	}
	f.sent = o.Demand
	f.sentAt = now.Mono
	for _, q := range o.Queries {
		f.defined[q.Key] = now.Mono
	}
}

func same(a, b form.Demand) bool { return a.Strictest == b.Strictest && slices.Equal(a.Keys, b.Keys) }
