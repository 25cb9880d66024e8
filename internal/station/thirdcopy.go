package station

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// Without a late_s, only a second's entries tell which readings were saved in it. So that resends can be answered while both of the pair
// are away, the writer sends the spare each sealed second's entries with its frame. The spare keeps them in memory until the resend horizon.

// maxThirdCopyBytes bounds one group's third copies. The oldest go first.
const maxThirdCopyBytes = 64 << 20

// A thirdCopy is the entries of one second, which may need the earlier seconds of its period to be decoded.
type thirdCopy struct {
	epoch   epoch.ID
	entries [][]byte
	bytes   int
}

// hasRoomForThirdCopies reports whether the uplink and the cores have room to spare. Otherwise sending third copies could cause
// live readings to be shed.
func (s *Station) hasRoomForThirdCopies() bool {
	return s.meter.HasSpareUplink() && s.admission.HasRoomForThePast()
}

func (g *group) keepThirdCopy(id epoch.ID, at reading.Second, entries [][]byte) {
	c := thirdCopy{epoch: id}
	for _, entry := range entries {
		c.entries, c.bytes = append(c.entries, slices.Clone(entry)), c.bytes+len(entry)
	}
	g.thirdCopies[at] = c
}

func (g *group) forgetThirdCopies(horizon reading.Second) {
	oldest, _ := g.ledger.Period(horizon)
	bytes := 0
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(g.thirdCopies))) {
		bytes += g.thirdCopies[at].bytes
		if at < oldest || bytes > maxThirdCopyBytes {
			delete(g.thirdCopies, at)
		}
	}
}

// thirdCopyOf returns the epoch and the digest of a second of which the station has a third copy. It reports false if it has no
// such copy, or lacks the epoch's row or the digest.
func (g *group) thirdCopyOf(at reading.Second) (e *epoch.Epoch, digest epoch.Hash, ok bool) {
	if c, has := g.thirdCopies[at]; has {
		e = g.station.epoch(c.epoch)
		if e != nil {
			digest, ok = g.station.digestOf(e, at)
		}
	}
	return e, digest, ok
}

func (g *group) hasThirdCopy(at reading.Second) bool {
	_, _, ok := g.thirdCopyOf(at)
	return ok
}

// loadThirdCopy decodes a third copy for lookups, and keeps it only if it leads to the second's digest.
func (g *group) loadThirdCopy(at reading.Second, done func(node.Now, [][]byte)) {
	e, digest, _ := g.thirdCopyOf(at)
	period := map[reading.Second][][]byte{}
	for other := g.periodIn(e, at); other <= at; other++ {
		period[other] = g.thirdCopies[other].entries
	}
	reader := g.ledger.In(e).NewReader(func(at reading.Second) [][]byte { return period[at] })
	g.loadWith(at, period[at], done, func() *ledger.Second {
		if second, err := reader.Replay(at); err == nil && second.Digest() == digest {
			return second
		}
		return nil
	})
}
