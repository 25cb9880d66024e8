package merger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// acknowledge gives a station room for another frame, before any work is done on this one.
func (m *Merger) acknowledge(now node.Now, station string, d *wire.Delivery) {
	if m.fetcher.Crossed(d.Group, len(d.Frame)); d.Number == 0 {
		return
	}
	// The station is about to change to packed frames. If it has its order by then, even the first is small.
	if m.fetcher.Narrow(d.Group) && !form.IsPacked(d.Frame) {
		m.orders.Delivered(now, station, []form.Part{{Home: d.Group}})
	}
	m.env.Send(station, &wire.FrameAck{Group: d.Group, Number: d.Number})
	d.Number = 0
}

func (m *Merger) receiveBlocked(now node.Now, station string, b *wire.Blocked) {
	if b.Persistent {
		m.fetcher.Blocked(now, b.Group)
	}
	m.env.Send(station, &wire.FrameAck{Group: b.Group, Number: b.Number})
}

// noteWait measures how long the tick that is due waits for this merger, in the queue in which its messages wait too.
func (m *Merger) noteWait() {
	due := m.nextTick
	m.env.Background(func() {}, func(now node.Now) { m.fetcher.Waited(now, now.Mono-due) })
}

func (m *Merger) linkLoad(now node.Now) wire.LinkLoad {
	load := m.fetcher.Load(now)
	for _, home := range slices.Sorted(maps.Keys(m.view.Deliveries)) {
		if book := m.bookOf(home); book != nil && m.view.Deliveries[home].Form != view.Plain {
			load.Entries = append(load.Entries, wire.HomeEntries{Home: home, Entries: book.Entries(home)})
		}
	}
	return load
}
