// Package outbox combines all that a station has for a peer into one message.
package outbox

// An Outbox holds one message for each peer, in the order in which the peers were first named.
type Outbox[M any] []Item[M]

// An Item is a message and its recipient.
type Item[M any] struct {
	To      string
	Message *M
}

// For returns the message for a peer, to be added to.
func (o *Outbox[M]) For(peer string) *M {
	for i := len(*o) - 1; i >= 0; i-- {
		if (*o)[i].To == peer {
			return (*o)[i].Message
		}
	}
	m := new(M)
	*o = append(*o, Item[M]{peer, m})
	return m
}
