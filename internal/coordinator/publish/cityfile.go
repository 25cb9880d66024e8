package publish

import (
	"cmp"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A large city's file is too big for the leader to send to every station that starts. So the leader refers each station to one of
// its mergers, which has the file already.

// referFor is how long a station is left to get the city file from its mergers, before the leader sends that itself.
const referFor = 3500 * time.Millisecond

// referToMerger tells a station which merger to ask for a large city file, another at each try. It reports whether the station
// may yet get the file that way.
func (p *Publisher) referToMerger(now node.Now, m *recipient) (referred bool) {
	d := &m.delivery
	d.referredAt = cmp.Or(d.referredAt, now.Mono)
	if len(p.partial.cluster) < largeBytes || now.Mono-d.referredAt > referFor {
		return false
	}
	mergers := p.partial.interests.vertex(m.Station).mergers
	turn := int(m.Station) + int((now.Mono-d.referredAt+time.Second/2)/time.Second)
	for i := range mergers {
		merger := p.recipients.of(p.registry.ByName[mergers[(turn+i)%len(mergers)]])
		if merger != nil && merger.Alive(now) && merger.delivery.connected && merger.delivery.hasCluster {
			return p.transmit(now, m, wire.EncodeOnce(&wire.ViewUpdate{Leading: true, CityFrom: &merger.Node}))
		}
	}
	return len(mergers) > 0 // No merger has the file yet, but they may be starting too.
}
