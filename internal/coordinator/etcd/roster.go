package etcd

import (
	"errors"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

// A Roster is the list of coordinators, as one coordinator knows it. Its methods do not block.
type Roster interface {
	// Seats returns all coordinators by name, including removed coordinators. It is empty if only the flags say who they are.
	Seats() []Seat
	// CheckOrder returns why Order would refuse an order, or nil.
	CheckOrder(Order) error
	// Order has the leader start a change. The change may fail, so the caller repeats the order until Seats shows it.
	Order(Order) error
}

// A Seat is one coordinator of a Roster.
type Seat struct {
	Name string
	Place
	Votes, Removed bool
}

// A Place is a coordinator's host and port for nodes, and that for its peers.
type Place struct{ Address, EtcdAddress string }

// An Order adds or moves some coordinators, and removes others.
type Order struct {
	Add    map[string]Place
	Remove []string
}

// ErrNotNow means that an order may be given again later.
var ErrNotNow = quorum.ErrNotNow

var errAlone = errors.New("a lone coordinator cannot be given others: found a cluster with three, and restore a backup")

// flags returns where the coordinators are, according to the flags that this one was started with.
func (c *Config) flags() map[string]quorum.Place {
	places := map[string]quorum.Place{}
	for name, url := range c.Peers {
		places[name] = quorum.Place{URL: url, Address: c.Addresses[name]}
	}
	return places
}

// Seats implements Roster.
func (e *Embedded) Seats() (seats []Seat) {
	if len(e.config.Peers) == 1 {
		return nil
	}
	own := e.status()
	places := own.PlacesWith(e.config.flags()) // These leave out an order that is yet to be carried out.
	if !own.Running {
		e.decide(func(m *quorum.Member, _ time.Duration) { places = m.Places() })
	}
	for _, name := range slices.Sorted(maps.Keys(places)) {
		seat := Seat{Name: name, Place: Place{Address: places[name].Address}, Votes: slices.Contains(own.Voters, name), Removed: places[name].Removed}
		if u, err := url.Parse(places[name].URL); err == nil {
			seat.EtcdAddress = u.Host
		}
		seats = append(seats, seat)
	}
	return seats
}

// CheckOrder implements Roster.
func (e *Embedded) CheckOrder(o Order) error { return e.pass(o, (*quorum.Member).CheckOrder) }

// Order implements Roster.
func (e *Embedded) Order(o Order) error { return e.pass(o, (*quorum.Member).Order) }

func (e *Embedded) pass(o Order, to func(*quorum.Member, map[string]quorum.Place) error) (err error) {
	if len(e.config.Peers) == 1 {
		return errAlone
	}
	places := map[string]quorum.Place{}
	for name, place := range o.Add {
		places[name] = quorum.Place{URL: e.config.scheme() + place.EtcdAddress, Address: place.Address}
	}
	for _, name := range o.Remove {
		places[name] = quorum.Place{Removed: true}
	}
	e.decide(func(m *quorum.Member, _ time.Duration) { err = to(m, places) })
	return err
}

var errOutside = errors.New("with an outside etcd, the coordinators are those that --coordinators names")

// Seats implements Roster.
func (o *External) Seats() []Seat { return nil }

// CheckOrder implements Roster.
func (o *External) CheckOrder(Order) error { return errOutside }

// Order implements Roster.
func (o *External) Order(Order) error { return errOutside }
