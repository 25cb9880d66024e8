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
func (m *Merger) acknowledge(station string, d *wire.Delivery) {
	switch {
	case !m.fetcher.MayHave(station, d.Group):
	case d.Number == 0:
		m.fetcher.Crossed(d.Group, "", len(d.Frame))
	default:
		m.fetcher.Crossed(d.Group, station, len(d.Frame))
	}
	if d.Number == 0 {
		return
	}
	m.env.Send(station, &wire.FrameAck{Group: d.Group, Number: d.Number})
	d.Number = 0
}

// receiveBlocked believes only the group's own stations. Any other is acknowledged too, since it may be a member that the view lacks.
func (m *Merger) receiveBlocked(now node.Now, station string, b *wire.Blocked) {
	m.fetcher.Waited(now, now.Mono-m.nextTick) // after a stall, the notices come before the timer
	if m.fetcher.MayHave(station, b.Group) {
		m.fetcher.Blocked(now, b)
	}
	m.env.Send(station, &wire.FrameAck{Group: b.Group, Number: b.Number})
}

// renewSubscriptions first sends orders to the stations that are to begin packing, so that even their first frames are small.
// A station that has packed before would otherwise go by its old orders, and every query since would have to fetch that second.
func (m *Merger) renewSubscriptions(now node.Now) {
	for group, leader := range m.fetcher.Packers {
		for _, shard := range m.view.Groups[group].Homes() {
			m.orders.Delivered(now, leader, []form.Part{{Home: shard}})
		}
	}
	m.fetcher.SetPartner(m.partner.alive(now))
	m.fetcher.RenewSubscriptions(now)
}

// noteWait measures how late this merger's timer is. Messages wait in the same queue, so that shows how long they have waited.
func (m *Merger) noteWait(now node.Now) {
	due := m.nextTick
	m.fetcher.Waited(now, now.Mono-due)
	m.env.Background(func() {}, func(now node.Now) { m.fetcher.Waited(now, now.Mono-due) })
}

func (m *Merger) linkLoad(now node.Now) wire.LinkLoad {
	load := m.fetcher.Load(now)
	for _, group := range slices.Sorted(maps.Keys(m.view.Deliveries)) {
		sum, known := wire.HomeEntries{Home: group}, false
		for _, shard := range m.view.Groups[group].Homes() {
			if book := m.bookOf(shard); book != nil && m.view.Deliveries[group].Form != view.Plain {
				sum.Entries, known = sum.Entries+book.Entries(shard), true
			}
		}
		if known {
			load.Entries = append(load.Entries, sum)
		}
	}
	return load
}
