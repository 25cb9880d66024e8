package process

import (
	"maps"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
)

// coordinatorAddresses finds a coordinator that has moved or been added since this node was started. An address that the node is told of
// may not work from here, so it takes turns with the configured one.
type coordinatorAddresses struct {
	configured, learnt, inUse map[string]string // by name
}

func newCoordinatorAddresses(configured map[string]string) coordinatorAddresses {
	return coordinatorAddresses{configured: maps.Clone(configured), learnt: map[string]string{}, inUse: maps.Clone(configured)}
}

func (c *coordinatorAddresses) learn(name, address string) {
	if _, known := c.configured[name]; known {
		c.learnt[name] = address
	}
}

// add takes a coordinator's word for the name and address of one.
func (c *coordinatorAddresses) add(name, address string) {
	if _, known := c.configured[name]; !known {
		c.configured[name], c.inUse[name] = address, address
	}
	c.learn(name, address)
}

// findCoordinator takes a coordinator's word for its own name. A machine with an empty folder can only guess the names from its list of hosts.
func (p *Process) findCoordinator(wanted, found, address string) {
	p.Do(func(node.Now) {
		if _, listed := p.coordinators.configured[wanted]; listed && trust.RoleOf(found) == view.Coordinator {
			p.coordinators.add(found, address)
			p.attached.AddCoordinator(found)
		}
	})
}

// UseCoordinators gives a coordinator the addresses of its peers, which outrank its flags. It must be called within Do.
func (p *Process) UseCoordinators(addresses map[string]string) {
	for name, address := range addresses {
		if address != "" && address != p.coordinators.configured[name] {
			p.coordinators.configured[name], p.coordinators.inUse[name] = address, address
		}
	}
}

// lost switches to a peer's other address, if it is a coordinator and has one.
func (c *coordinatorAddresses) lost(peer string) {
	switch other := c.learnt[peer]; {
	case other == "":
	case c.inUse[peer] == other:
		c.inUse[peer] = c.configured[peer]
	default:
		c.inUse[peer] = other
	}
}
