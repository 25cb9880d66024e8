package merger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// acknowledge frees a delivery's place in its station's send window, before any work is done on the frame. It clears the delivery's
// number, so that the partner does not acknowledge a relayed copy too.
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

// receiveBlocked handles a station's notice that its send window is full. Only a station of the group is believed. Any other is still
// acknowledged, since it may be a member that this merger's view lacks.
func (m *Merger) receiveBlocked(now node.Now, station string, b *wire.Blocked) {
	m.fetcher.Waited(now, now.Mono-m.nextTick) // after a stall, the notices come before the timer
	if m.fetcher.MayHave(station, b.Group) {
		m.fetcher.Blocked(now, b)
	}
	m.env.Send(station, &wire.FrameAck{Group: b.Group, Number: b.Number})
}

// renewSubscriptions renews the subscriptions to frames. It first sends orders to the stations that are about to begin packing, so
// that even their first frames are small. A station that has packed before would otherwise go by its old orders, and every query
// created since would have to fetch that second.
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
