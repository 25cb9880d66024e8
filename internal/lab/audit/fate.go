package audit

import (
	"strings"

	"github.com/gridline/gridline/client"
)

// A Fate is the set of verdicts that a reading got, over all its copies and resends.
// Their order does not matter. The zero Fate is that of a reading that was never sent.
type Fate uint8

const (
	saved   Fate = 1 << client.Saved
	never   Fate = 1<<client.Late | 1<<client.Invalid
	perhaps Fate = 1<<client.Unknown | 1<<client.Expired
)

// With adds a verdict. A request that gets no reply has the verdict Unknown.
func (f Fate) With(v client.ReadingStatus) Fate { return f | 1<<v }

// Has reports whether the reading ever got that verdict.
func (f Fate) Has(v client.ReadingStatus) bool { return f&(1<<v) != 0 }

// Saved reports whether the reading must be counted, once.
func (f Fate) Saved() bool { return f&saved != 0 }

// Settled reports whether a station has said for good that the reading counts or that it does not.
func (f Fate) Settled() bool { return f&(saved|never) != 0 }

// Doubtful reports whether the reading may or may not have been counted.
func (f Fate) Doubtful() bool { return !f.Settled() && f&perhaps != 0 }

// Contradictory reports whether the reading was called both saved and never counted.
func (f Fate) Contradictory() bool { return f&saved != 0 && f&never != 0 }

func (f Fate) String() string {
	var names []string
	for v := range client.ReadingStatus(8) {
		if f.Has(v) {
			names = append(names, v.String())
		}
	}
	return strings.Join(names, " and ")
}
