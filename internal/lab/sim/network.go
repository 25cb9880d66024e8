package sim

import (
	"cmp"
	"slices"
	"time"
)

// Conditions are what is wrong with the link from one host to another. Probabilities are for each message.
type Conditions struct {
	// Cut holds back all that is sent, until it heals or the connection is given up. No new one can be made.
	Cut           bool
	Delay, Jitter time.Duration
	Breaks        float64 // the connection, with all that is queued in it
	// PerByte is how long each byte takes a connection, so that a queue builds up on a narrow link.
	PerByte time.Duration
	// Shared is a queue that all the links with these conditions go through.
	Shared *Bottleneck

	// These cannot happen within one connection, but every protocol claims to survive them.
	Loses, Repeats, Reorders float64
}

// A Bottleneck sends one message after another, and loses none.
type Bottleneck struct {
	Rate      int // bytes a second
	busyUntil time.Duration
}

// pass returns when a message that is ready at some time has passed.
func (b *Bottleneck) pass(ready time.Duration, bytes int) time.Duration {
	b.busyUntil = max(b.busyUntil, ready) + time.Second*time.Duration(bytes)/time.Duration(b.Rate)
	return b.busyUntil
}

// Queue is how long a message that is sent now would wait.
func (b *Bottleneck) Queue(w *World) time.Duration { return max(b.busyUntil-w.now, 0) }

// Links selects some of the one-way links between hosts.
type Links func(from, to string) bool

// Everywhere is all links.
func Everywhere(_, _ string) bool { return true }

// From is the links that lead out of a set of hosts.
func From(hosts ...string) Links {
	return func(from, to string) bool { return slices.Contains(hosts, from) && !slices.Contains(hosts, to) }
}

// To is the links that lead into a set of hosts.
func To(hosts ...string) Links {
	return func(from, to string) bool { return !slices.Contains(hosts, from) && slices.Contains(hosts, to) }
}

// Around is the links into and out of a set of hosts.
func Around(hosts ...string) Links {
	return func(from, to string) bool { return slices.Contains(hosts, from) != slices.Contains(hosts, to) }
}

// Across is both links between two hosts.
func Across(a, b string) Links {
	return func(from, to string) bool { return from == a && to == b || from == b && to == a }
}

type impairment struct {
	Conditions
	links Links
}

// Impair adds conditions to whatever else is wrong with some links, until heal is called.
func (w *World) Impair(links Links, c Conditions) (heal func()) {
	added := &impairment{c, links}
	w.impairments = append(w.impairments, added)
	return func() {
		w.impairments = slices.DeleteFunc(w.impairments, func(other *impairment) bool { return other == added })
	}
}

// Reaches reports whether two hosts could make a connection, as far as the network goes.
func (w *World) Reaches(a, b string) bool { return !w.conditions(a, b).Cut && !w.conditions(b, a).Cut }

func (w *World) conditions(from, to string) Conditions {
	sum := Conditions{Delay: w.Delay, Jitter: w.Jitter}
	for _, c := range w.impairments {
		if c.links(from, to) {
			sum = Conditions{
				sum.Cut || c.Cut, sum.Delay + c.Delay, sum.Jitter + c.Jitter, sum.Breaks + c.Breaks, sum.PerByte + c.PerByte, cmp.Or(sum.Shared, c.Shared),
				sum.Loses + c.Loses, sum.Repeats + c.Repeats, sum.Reorders + c.Reorders,
			}
		}
	}
	return sum
}
