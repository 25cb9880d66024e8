package station

// A postbag gathers one message for each peer, in the order in which the peers were first named.
type postbag[M any] []letter[M]

type letter[M any] struct {
	to      string
	message *M
}

// to returns the message for a peer, to be added to.
func (bag *postbag[M]) to(peer string) *M {
	for i := len(*bag) - 1; i >= 0; i-- {
		if (*bag)[i].to == peer {
			return (*bag)[i].message
		}
	}
	m := new(M)
	*bag = append(*bag, letter[M]{peer, m})
	return m
}
