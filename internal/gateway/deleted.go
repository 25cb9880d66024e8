package gateway

// A deleted query returns if the coordinators lose that commit. Its subscribers must then go on from where they were.

// mostBookmarks is how many bookmarks a gateway keeps at least. It keeps at most twice as many, in about 30 MB.
const mostBookmarks = 100_000

// A reader is one subscriber of one query, in all its generations. The time tells apart two queries that lost commits gave one key.
type reader struct {
	subscriber uint64
	firstKey   uint64
	created    int64
}

func (s *Subscriber) readerOf(r *windowRing) reader {
	return reader{s.number, r.FirstKey(), r.FirstCreated()}
}

// bookmarks are how far subscribers had read the queries that were most lately deleted.
type bookmarks struct{ newer, older map[reader]Position }

func (b *bookmarks) put(r reader, p Position) {
	if b.newer == nil || len(b.newer) >= mostBookmarks {
		b.older, b.newer = b.newer, map[reader]Position{}
	}
	b.newer[r] = p
}

func (b *bookmarks) of(r reader) Position {
	if p, found := b.newer[r]; found {
		return p
	}
	return b.older[r]
}

// attachReturned adds a cursor for a query that the subscriber may have read before it was deleted, or may still be reading.
func (s *Subscriber) attachReturned(r *windowRing) {
	who := s.readerOf(r)
	for _, c := range s.ready[s.head:] {
		if c.ring.deleted && c.successor == nil && s.readerOf(c.ring) == who {
			c.successor = s.attach(r, s.start(r), c.position())
			return
		}
	}
	read := s.gateway.bookmarks.of(who)
	s.attach(r, max(s.start(r), r.after(read.of(r.Key))), read).wentBack = true
}
