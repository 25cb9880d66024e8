package station

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/chain"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/rounds"
)

// This file keeps each epoch's hash chain of digests (package chain), and fetches the digests that the station lacks. The
// coordinators record only one link of an epoch's chain. With the digests that lead to that link, the station can check any frame
// that it rebuilds or copies, without trusting the sender.

const (
	// chainReplyDigests is about the most digests that one reply holds.
	chainReplyDigests = 1024
	// The station first asks for missing digests from one other station in each round. Then it asks all of them at once, with
	// pauses that grow up to maxChainPause.
	maxChainPause = 10 * time.Second
	// A station's health no longer waits for missing digests once each other station has been
	// asked chainTries times, and the members have said that they lack them.
	chainTries = 3
)

// extendChain adds the log's new final seals to the epoch's chain.
func (seat *seat) extendChain() {
	if seat.chained < seat.Sealed() {
		seat.chained = max(seat.chained, seat.Base().Second)
	}
	for ; seat.chained < seat.Sealed(); seat.chained++ {
		if previous, digest, ok := seat.sealOf(seat.chained + 1); ok {
			seat.group.station.chains.Of(seat.id).Add(previous, digest)
		}
	}
}

// sealOf returns the digest of a final seal in the log, and the link before it.
func (seat *seat) sealOf(at reading.Second) (previous epoch.Link, digest epoch.Hash, ok bool) {
	previous = seat.Base()
	if before, ok := seat.SealOf(at - 1); ok {
		previous = before.Link
	}
	seal, ok := seat.SealOf(at)
	return previous, seal.Digest, ok
}

// newestSeal returns the newest second of the epoch that the station knows to be sealed.
func (seat *seat) newestSeal() reading.Second {
	return max(seat.Sealed(), seat.group.station.anchor(seat.Epoch(), ownership.Forever).Second, seat.Epoch().Record.Second)
}

// anchor returns the trusted link against which a second's digest is checked: the coordinators' record, if that reaches the
// second or the epoch is closed. Beyond the record, the anchor is the newest link that this station has, or that a witness of an
// epoch in doubt had, whichever is later.
func (s *Station) anchor(e *epoch.Epoch, second reading.Second) epoch.Link {
	if second <= e.Record.Second || e.Closed {
		return e.Record
	}
	if own := s.chains.Of(e.ID).Newest(); own.Second >= e.Framed().Second || e.Framed().Second <= e.Record.Second {
		return own
	}
	return e.Framed()
}

// digestOf returns a second's digest, and reports false unless the station's chain leads from it to the anchor.
func (s *Station) digestOf(e *epoch.Epoch, second reading.Second) (epoch.Hash, bool) {
	return s.chains.Of(e.ID).Digest(s.anchor(e, second), second)
}

// wanted returns the links at which the station's chain of an epoch breaks off, going back from the record and from the newest
// anchor. The digests before those links have to be fetched.
func (s *Station) wanted(e *epoch.Epoch) (links []epoch.Link) {
	c, from := s.chains.Of(e.ID), e.First
	needed := s.oldestWanted(e.Group)
	for _, anchor := range []epoch.Link{e.Record, s.anchor(e, ownership.Forever)} {
		if oldest := c.Back(anchor, from); from != 0 && oldest.Second >= max(from, needed) {
			links = append(links, oldest)
		}
		from = max(from, anchor.Second+1)
	}
	return links
}

// oldestWanted returns the oldest second of a group whose digest is worth fetching.
func (s *Station) oldestWanted(group city.StationID) reading.Second {
	return s.frames.Wanted(group, s.frames.Oldest(wire.Series{Group: group}), framestore.Margin/4) - s.digestsOutliveFrames()
}

func (s *Station) digestExpired(group city.StationID, second reading.Second) bool {
	return s.frames.Expired(group, second+s.digestsOutliveFrames())
}

// digestsOutliveFrames returns for how many seconds. A log is checked against its digests throughout the resend horizon, which may be
// longer than the retention.
func (s *Station) digestsOutliveFrames() reading.Second {
	times := s.view.City.Schedule
	return max(0, times.Horizon()-times.Retention()-framestore.Margin/2)
}

// fetchChains asks for the digests that the station needs to check the frames that it repairs or rebuilds.
func (g *group) fetchChains(now node.Now) {
	s := g.station
	if now.Mono < g.chainAt {
		return
	}
	if g.chainAt == 0 {
		g.asked, g.lacking = 0, nil
	}
	g.chainAt = rounds.Never
	row := g.row()
	keepers, pause := g.keepers(), time.Duration(0)
	if g.asked < len(keepers) {
		keepers = keepers[g.asked:][:1]
	} else {
		pause = min(time.Duration(g.asked+1-len(keepers))*time.Second, maxChainPause)
	}
	for i := range row.Epochs {
		e := &row.Epochs[i]
		g.dropDisproved(e)
		if len(keepers) == 0 || !slices.Contains(row.Members, s.ID) && s.host.Member(e.ID) == nil && g.copies[e.ID] == nil {
			continue
		}
		links := s.wanted(e)
		for _, c := range s.wantedUnverified(e) {
			links = append(links, c.link)
		}
		for _, link := range links {
			for _, id := range keepers {
				s.Env.Send(id.Name(), &wire.ChainRequest{Epoch: e.ID, To: link})
			}
			g.chainAt = now.Mono + pause
		}
	}
	g.asked++
	if g.chainAt == rounds.Never {
		g.asked = 0
	}
}

// sendChain answers a request for the digests that lead to a link. The asker checks them, so unverified digests will do.
func (s *Station) sendChain(to string, m *wire.ChainRequest) {
	if s.findGroup(m.Epoch.Group) == nil || s.epoch(m.Epoch) == nil {
		return
	}
	section := s.chains.Of(m.Epoch).Before(m.To, chainReplyDigests)
	for seat := 0; seat < city.GroupSize && len(section.Digests) == 0; seat++ {
		section = s.chains.Unverified(m.Epoch, seat).Before(m.To, chainReplyDigests)
	}
	s.Env.Send(to, &wire.ChainReply{Epoch: m.Epoch, Base: section.Base, Digests: section.Digests})
}

// receiveChain keeps the digests of a reply if they lead to a link that the station wants. It notes a sender that had none.
func (s *Station) receiveChain(now node.Now, from string, m *wire.ChainReply) {
	e, g := s.epoch(m.Epoch), s.findGroup(m.Epoch.Group)
	if e == nil || g == nil {
		return
	}
	for _, link := range s.wanted(e) {
		if link == m.Base && len(m.Digests) == 0 && !slices.Contains(g.lacking, from) {
			g.lacking = append(g.lacking, from)
		}
		section := chain.Section{Base: m.Base, Digests: m.Digests}
		if link.Second != m.Base.Second+reading.Second(len(m.Digests)) {
			continue
		} else if link.Second > e.Record.Second { // One station's word must not replace recorded digests.
			section = section.After(e.Record.Second)
		}
		if s.chains.Of(e.ID).Fill(link, section) {
			g.noteDigests(now, from)
			return
		}
	}
	for _, c := range s.wantedUnverified(e) {
		if s.chains.Unverified(e.ID, c.seat).Fill(c.link, chain.Section{Base: m.Base, Digests: m.Digests}) {
			g.noteDigests(now, from)
		}
	}
}

// noteDigests is called when another station has sent some missing digests. That station may have more, so it is asked first next
// time.
func (g *group) noteDigests(now node.Now, from string) {
	sender := slices.IndexFunc(g.keepers(), func(id city.StationID) bool { return id.Name() == from })
	g.chainAt, g.asked, g.lacking = now.Mono, max(0, sender), nil
	g.advertise()
}

// digestsAreLost reports whether the station has asked often enough, and every other member has replied that it lacks the missing
// digests too.
func (g *group) digestsAreLost() bool {
	mayHave := func(id city.StationID) bool { return id != g.station.ID && !slices.Contains(g.lacking, id.Name()) }
	return g.asked >= len(g.keepers())+chainTries && !slices.ContainsFunc(g.row().Members, mayHave)
}

// recordedChains is the station as a framestore.Chain: it tells the stores which digest each second's frame must have.
type recordedChains Station

func (r *recordedChains) Sync(done func(node.Now, error)) { r.chains.Sync(done) }

func (r *recordedChains) Digest(group city.StationID, second reading.Second) (digest [sha256.Size]byte, _ framestore.Proof) {
	s, g, epochs := (*Station)(r), (*Station)(r).findGroup(group), r.view.Groups[group].Epochs
	if r.view.Groups[group].Inherits(second) {
		return digest, framestore.Unchained
	}
	i, coverage := epoch.Locate(epochs, second)
	if coverage == epoch.Empty {
		return digest, framestore.NoFrame
	}
	if g == nil || i < 0 && slices.ContainsFunc(epochs, func(e epoch.Epoch) bool { return second < e.First }) {
		return digest, framestore.Unprovable
	} else if i < 0 { // The row of its epoch has yet to come.
		return digest, framestore.Fetching
	}
	if e := &epochs[i]; second > s.anchor(e, second).Second && e.Fenced {
		return digest, framestore.Unprovable
	} else if second > s.anchor(e, second).Second { // A running epoch's record reaches the row when it is handed over.
		return digest, framestore.Fetching
	}
	if digest, ok := s.digestOf(&epochs[i], second); ok {
		return digest, framestore.Known
	}
	if g.digestsAreLost() {
		if claimed, ok := s.claimedDigest(&epochs[i], second); ok {
			return claimed, framestore.Known
		}
		return digest, framestore.DigestLost
	}
	if g.chainAt == rounds.Never {
		g.chainAt = 0
	}
	return digest, framestore.Fetching
}

func (r *recordedChains) Frameless(group city.StationID, from, to reading.Second) int {
	frameless := max(0, to+1-from)
	if past := r.view.Groups[group].Inherited; past != nil {
		for _, log := range past.Logs {
			if log.Settled {
				frameless -= max(0, min(log.End-1, to)+1-max(log.First, from))
			}
		}
	}
	for _, e := range r.view.Groups[group].Epochs {
		last := to
		if e.Closed || e.Fenced || r.host.Member(e.ID) == nil { // Only the members can have a frame before it is recorded.
			last = e.Record.Second
		} else if e.End != 0 {
			last = e.End - 1
		}
		if e.First != 0 {
			frameless -= max(0, min(last, to)+1-max(e.First, from))
		}
	}
	return int(frameless)
}
