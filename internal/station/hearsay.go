package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// A spare that was cut off lacks the digests that join its frames to the record. If the pair is then lost, only its own word proves them,
// and its disk must not stay the only one that has them. So the members copy them on that word, and keep those digests apart, as hearsay.
// The witness may have been stolen: its frames are dropped again if the recorded digests turn up and differ, or if it is banned.

// A claim is a link up to which a witness has an epoch's digests.
type claim struct {
	seat int
	link epoch.Link
}

func claims(e *epoch.Epoch) (all []claim) {
	for seat, w := range e.Witnesses {
		for _, link := range []epoch.Link{w.Framed, w.BeforeGap} {
			if link.Second != 0 {
				all = append(all, claim{seat, link})
			}
		}
	}
	return all
}

// wantedHearsay returns the links before which the station lacks the witnesses' digests. It needs none while it has the recorded ones.
func (s *Station) wantedHearsay(e *epoch.Epoch) (wanted []claim) {
	own, from := s.chains.Of(e.ID), max(e.First, s.oldestWanted(e.Group))
	if !e.Waits() || own.Back(e.Record, from).Second < from {
		return nil
	}
	for _, c := range claims(e) {
		if c.link.Second >= e.Record.Second || own.Back(c.link, from).Second < from {
			continue
		}
		if c.link = s.chains.Hearsay(e.ID, c.seat).Back(c.link, from); c.link.Second >= from {
			wanted = append(wanted, c)
		}
	}
	return wanted
}

// claimedDigest returns the digest that a witness has for a second.
func (s *Station) claimedDigest(e *epoch.Epoch, second reading.Second) (epoch.Hash, bool) {
	for _, c := range claims(e) {
		if digest, ok := s.chains.Hearsay(e.ID, c.seat).Digest(c.link, second); ok {
			return digest, true
		}
	}
	return epoch.Hash{}, false
}

// dropDisproved drops the frames that may have been copied on a word which no longer counts. The disk keeps them, so each process does this anew.
func (g *group) dropDisproved(e *epoch.Epoch) {
	s := g.station
	for seat, p := range e.Members {
		hearsay := s.chains.Hearsay(e.ID, seat)
		if hearsay.Newest().Second == 0 {
			continue
		}
		own, banned := s.chains.Of(e.ID), s.view.Nodes[p.Station.Name()].Banned
		unproved := own.Back(e.Record, e.First).Second
		for second, claimed := range hearsay.All {
			var truth []epoch.Hash
			if recorded, has := own.At(second); has && second > unproved {
				truth = append(truth, recorded)
			} else if !banned {
				continue
			} else if other, has := s.claimedDigest(e, second); has {
				truth = append(truth, other)
			}
			if !slices.Contains(truth, claimed) {
				s.frames.KeepOnly(g.id, second, truth)
				s.arrivals.KeepOnly(g.id, second, truth)
			}
		}
	}
}
