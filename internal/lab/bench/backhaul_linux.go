package bench

import (
	"net/netip"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

// narrowCentre puts the mergers, gateways and coordinators behind one link, which all stations share. The
// senders stay with the stations, and the subscribers reach the gateways without crossing the link.
// The caller must be in namespaces of its own. Release is to be called once the nodes have stopped.
func narrowCentre(c *cluster.Config, mbit float64) (setWidth func(mbit float64), release func(), err error) {
	const centre = "centre"
	n, err := network.New([]string{centre})
	if err != nil {
		return nil, nil, err
	}
	bypass := n.Narrow(centre, network.Bottleneck{Rate: mbit * 1e6 / 8, Delay: 20 * time.Millisecond, Queue: time.Second})
	side := func(name string) string {
		if strings.HasPrefix(name, string(view.Station)) {
			return network.Outside
		}
		return centre
	}
	c.Host = func(name string) string { return n.Address(side(name)) }
	c.Enter = func(name string) error { return n.Enter(side(name)) }
	started := c.Started
	c.Started = func(node cluster.Node) error {
		if _, address, _ := strings.Cut(node.HTTP, "://"); node.Role != view.Station {
			bypass(netip.MustParseAddrPort(address).Port())
		}
		if started == nil {
			return nil
		}
		return started(node)
	}
	return func(mbit float64) { n.SetRate(centre, mbit*1e6/8) }, n.Close, nil
}
