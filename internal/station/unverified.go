package station

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// A spare that was cut off lacks the digests that link its frames to the coordinators' record. If the pair is then lost, nothing can verify
// those frames, yet the spare's disk must not stay their only copy. So the new members copy the frames on trust, and store their digests
// separately, as unverified. The spare (a witness of the epoch) may have been stolen, so its frames are dropped again
// if the recorded digests turn up and differ, or if the spare is banned.

// bridge returns a link that vouches for all the digests that this station has of an epoch, although its chain has gaps. The link
// is the head of a separate chain, which has those digests and a zero for each missing one. The link is zero if there is no gap.
// That chain only grows, so a link that the coordinators have stored stays on it.
func (s *Station) bridge(id epoch.ID) epoch.Link {
	e, own := s.epoch(id), s.chains.Of(id)
	if e == nil || e.First == 0 || !own.HasGap() {
		return epoch.Link{}
	}
	bridged := s.chains.Unverified(id, e.Seat(s.ID))
	link := cmp.Or(bridged.Newest(), epoch.Link{Second: max(own.Oldest().Second, e.First-1, s.oldestWanted(e.Group)-1)})
	for link.Second < min(own.Newest().Second, e.Ceilings.Long) {
		digest, _ := own.At(link.Second + 1)
		bridged.Add(link, digest)
		link = link.Next(digest)
	}
	return bridged.Newest()
}

// A claim is a witness's unverified word for an epoch's digests: the witness's seat, and the link to which the digests lead.
type claim struct {
	seat int
	link epoch.Link
}

// claims returns the claims in an epoch's row that the record does not verify.
func claims(e *epoch.Epoch) (all []claim) {
	for seat, w := range e.Witnesses {
		if w.Bridged.Second != 0 {
			all = append(all, claim{seat, w.Bridged})
		} else if w.Framed.Second != 0 && w.Framed.Second < e.Record.Second {
			all = append(all, claim{seat, w.Framed})
		}
	}
	return all
}

// wantedUnverified returns, for each claim whose digests the station has not all fetched, the link before which they are missing.
// It wants none unless the epoch's close waits, and its own chain has a gap.
func (s *Station) wantedUnverified(e *epoch.Epoch) (wanted []claim) {
	own, from := s.chains.Of(e.ID), max(e.First, s.oldestWanted(e.Group))
	if !e.Waits() || len(s.wanted(e)) == 0 {
		return nil
	}
	for _, c := range claims(e) {
		if own.Back(c.link, from).Second < from {
			continue
		}
		c.link = s.chains.Unverified(e.ID, c.seat).Back(c.link, from)
		if c.link.Second >= from {
			wanted = append(wanted, c)
		}
	}
	return wanted
}

// claimedDigest returns the digest that a witness has for a second.
func (s *Station) claimedDigest(e *epoch.Epoch, second reading.Second) (epoch.Hash, bool) {
	for _, c := range claims(e) {
		if digest, ok := s.chains.Unverified(e.ID, c.seat).Digest(c.link, second); ok && digest != (epoch.Hash{}) {
			return digest, true
		}
	}
	return epoch.Hash{}, false
}

// dropDisproved drops the frames that may have been copied on a witness's claim which no longer counts, since the true digest
// differs or the witness is banned. The frames stay on the disk, so each process does this anew.
func (g *group) dropDisproved(e *epoch.Epoch) {
	s := g.station
	for seat, p := range e.Members {
		unverified := s.chains.Unverified(e.ID, seat)
		if unverified.Newest().Second == 0 {
			continue
		}
		own, banned := s.chains.Of(e.ID), s.view.Nodes[p.Station.Name()].Banned
		unproved := own.Back(e.Record, e.First).Second
		for second, claimed := range unverified.All {
			if claimed == (epoch.Hash{}) {
				continue
			}
			var truth []epoch.Hash
			known, has := own.At(second) // Even one that is not proved came from elsewhere than this claim.
			if has {
				truth = append(truth, known)
			}
			if !has || second <= unproved {
				if !banned {
					continue
				}
				if other, has := s.claimedDigest(e, second); has {
					truth = append(truth, other)
				}
			}
			if !slices.Contains(truth, claimed) {
				s.frames.KeepOnly(g.id, second, truth)
				s.arrivals.KeepOnly(g.id, second, truth)
			}
		}
	}
}
