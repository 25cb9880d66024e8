// Package outbox combines all that a station has for a peer into one message.
package outbox

import "slices"

// An Outbox holds one message for each peer, in the order in which the peers were first named.
type Outbox[M any] struct {
	Items  []Item[M]
	byPeer map[string]*M // finds a peer's message, once there are more than maxSearched
}

const maxSearched = 16

// An Item is a message and its recipient.
type Item[M any] struct {
	To      string
	Message *M
}

// For returns the message for a peer, to be added to.
func (o *Outbox[M]) For(peer string) *M {
	for i := len(o.Items) - 1; i >= 0 && (i == len(o.Items)-1 || o.byPeer == nil); i-- {
		if o.Items[i].To == peer {
			return o.Items[i].Message
		}
	}
	if m := o.byPeer[peer]; m != nil {
		return m
	}
	m := new(M)
	o.Items = append(o.Items, Item[M]{peer, m})
	if len(o.Items) > maxSearched && o.byPeer == nil {
		o.byPeer = map[string]*M{}
	}
	if o.byPeer != nil {
		for _, item := range o.Items[len(o.byPeer):] {
			o.byPeer[item.To] = item.Message
		}
	}
	return m
}

// Take removes and returns the messages, except the messages that may wait.
func (o *Outbox[M]) Take(mayWait func(peer string, m *M) bool) (due []Item[M]) {
	o.Items = slices.DeleteFunc(o.Items, func(item Item[M]) bool {
		waits := mayWait(item.To, item.Message)
		if !waits {
			due, o.byPeer = append(due, item), nil
		}
		return !waits
	})
	return due
}
