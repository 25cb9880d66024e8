package auditlog

import "time"

// Two limits bound what an author (a token) may add to the audit log. The leader must hold every entry in memory
// until the entry is in the history store, so unstored entries are charged to their authors. And nobody may fill
// the store, so each author has an allowance of bytes, which is renewed after ChargedFor.
const (
	ChargedFor     = 24 * time.Hour
	allowanceBytes = KeptBytes

	sharedBytes  = 2 * KeptBytes // the limit on the unstored entries of all authors together
	mostBytes    = 3 * KeptBytes // the limit on unstored entries that applies to administrators
	reserveBytes = 64 << 10      // what each author may always add, so that no author can block the others
)

// charges counts the bytes that each author has added to the audit log.
type charges struct {
	total    int            // bytes of the entries that are not stored
	byAuthor map[string]int // the same bytes, by author

	added   map[string]int // each author's bytes since sinceMS, stored or not; a new leader begins afresh
	sinceMS int64
}

// HasRoomFor reports whether an author may add entries of any size. An author may have only as many unstored bytes as are still
// free, so that it always leaves room for others.
func (c *charges) HasRoomFor(author string) bool {
	return c.byAuthor[author] < sharedBytes-c.total && !c.Spent(author)
}

// Spent reports whether an author has used up its allowance.
func (c *charges) Spent(author string) bool { return c.added[author] >= allowanceBytes }

// InReserve reports whether further bytes fit into the author's reserve, which no other author can take.
func (c *charges) InReserve(author string, bytes int) bool {
	return c.byAuthor[author]+bytes <= reserveBytes && !c.Spent(author)
}

// Full reports whether even administrators must wait for entries to be stored.
func (c *charges) Full() bool { return c.total >= mostBytes }

// ExpireCharges renews the allowances once ChargedFor has passed, or the clock has gone back by as much.
func (c *charges) ExpireCharges(nowMS int64) {
	if max(nowMS-c.sinceMS, c.sinceMS-nowMS) >= ChargedFor.Milliseconds() {
		c.added, c.sinceMS = nil, nowMS
	}
}

func (c *charges) charge(s *segment, author string, bytes int) {
	c.total += bytes
	add(&s.Charged, author, bytes)
	add(&c.byAuthor, author, bytes)
	add(&c.added, author, bytes)
}

func (c *charges) countAll(s *segment, sign int) {
	c.total += sign * len(s.Entries)
	for author, bytes := range s.Charged {
		add(&c.byAuthor, author, sign*bytes)
	}
}

func add(sums *map[string]int, author string, bytes int) {
	if *sums == nil {
		*sums = map[string]int{}
	}
	(*sums)[author] += bytes
	if (*sums)[author] == 0 {
		delete(*sums, author)
	}
}
