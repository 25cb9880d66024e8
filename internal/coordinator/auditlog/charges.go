package auditlog

import (
	"time"

	"github.com/gridline/gridline/api"
)

// For ChargedFor, a token's entries push no others out. They are charged to it instead, and all that are charged may have chargedBytes.
const (
	ChargedFor   = 7 * 24 * time.Hour
	chargedBytes = 2 * KeptBytes
	signInBytes  = 64 << 10 // what each author has beyond that, so that nobody can keep others from signing in
)

// charges are the sums of the segments' Charged.
type charges struct {
	total    int
	byAuthor map[string]int
	expired  int // how many of the first segments no longer count
}

// HasRoomFor reports whether an author's next entry would push none out. Each may have only as much as it leaves free.
func (c *charges) HasRoomFor(author string) bool { return c.byAuthor[author] < chargedBytes-c.total }

// MaySignIn is HasRoomFor for a sign-in. Other requests cannot use that room, since one may take many times as much.
func (c *charges) MaySignIn(author string) bool {
	return c.HasRoomFor(author) || c.byAuthor[author] < signInBytes
}

func (c *charges) charge(s *segment, author string, bytes int) {
	if author == "" || author == api.RootName || !c.MaySignIn(author) {
		return
	}
	if s.Charged == nil {
		s.Charged = map[string]int{}
	}
	s.Charged[author] += bytes
	c.count(author, bytes)
}

func (c *charges) countAll(s *segment, sign int) {
	for author, bytes := range s.Charged {
		c.count(author, sign*bytes)
	}
}

func (c *charges) count(author string, bytes int) {
	if c.byAuthor == nil {
		c.byAuthor = map[string]int{}
	}
	c.total += bytes
	if c.byAuthor[author] += bytes; c.byAuthor[author] == 0 {
		delete(c.byAuthor, author)
	}
}

// ExpireCharges ends those that are old, or that a wrong clock has dated as far ahead.
func (l *Log) ExpireCharges(nowMS int64) {
	for ; l.expired < len(l.segments)-1; l.expired++ { // the last may still grow
		s := &l.segments[l.expired]
		if max(nowMS-s.LatestMS, s.LatestMS-nowMS) < ChargedFor.Milliseconds() {
			return
		}
		l.countAll(s, -1)
	}
}
