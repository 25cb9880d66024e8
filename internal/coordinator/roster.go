package coordinator

import (
	"errors"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/control"
)

// This file shows and changes the list of coordinators. That list is no part of the view: an embedded etcd keeps it itself, since
// it needs the list before any row can be read.

// coordinators lists the coordinators that have not been removed. The list is empty if only the flags say who they are.
func (c *Config) coordinators() (all []api.Coordinator) {
	if c.Roster == nil {
		return nil
	}
	for _, seat := range c.Roster.Seats() {
		if !seat.Removed {
			place := api.CoordinatorPlace{Name: seat.Name, Address: seat.Address, EtcdAddress: seat.EtcdAddress}
			all = append(all, api.Coordinator{CoordinatorPlace: place, Votes: seat.Votes})
		}
	}
	return all
}

// addresses says where nodes reach each coordinator.
func (c *Config) addresses() map[string]string {
	all := c.coordinators()
	if all == nil {
		return c.Addresses
	}
	addresses := map[string]string{}
	for _, coordinator := range all {
		addresses[coordinator.Name] = coordinator.Address
	}
	return addresses
}

// isReplaced reports whether an operator has moved this coordinator's name to another address.
func (c *Config) isReplaced() bool {
	address, listed := c.addresses()[c.Self.Name]
	return listed && address != c.Addresses[c.Self.Name]
}

// describeSilentCoordinator tells an operator what follows from a coordinator's absence.
func (c *Config) describeSilentCoordinator(name string) string {
	all := c.coordinators()
	switch i := slices.IndexFunc(all, func(coordinator api.Coordinator) bool { return coordinator.Name == name }); {
	case c.addresses()[name] == "":
		return "It is no longer one of the coordinators. Stop it, and then: gridline forget " + name
	case i >= 0 && !all[i].Votes:
		return "It is down, and the others have left it out of their set. Start it again, with an empty folder if its own is lost, and they admit it."
	}
	return "It is down. The others go on without it. Start it again, with an empty folder if its own is lost: while only two run, neither can restart."
}

func orderOf(change *api.CoordinatorChange) etcd.Order {
	order := etcd.Order{Add: map[string]etcd.Place{}, Remove: change.Remove}
	for _, place := range change.Add {
		order.Add[place.Name] = etcd.Place{Address: place.Address, EtcdAddress: place.EtcdAddress}
	}
	return order
}

// refusalOf is the reply to an order that a Roster has refused, or nil.
func refusalOf(err error) *control.Failure {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, etcd.ErrNotNow):
		return control.ErrUnavailable.WithDetail("%v", err)
	}
	return control.ErrConflict.WithDetail("%v", err)
}
