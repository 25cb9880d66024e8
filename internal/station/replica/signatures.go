package replica

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A run fences a station in all of its groups, and is believed on one peer's word (fencing.go). So that a stolen station
// cannot invent one, each station signs its own, and the signature is saved and passed on with the run.
//
// Signatures are large, so each is sent to a peer once. A message that names a new run without one is dropped as if it had been lost,
// and the signatures are asked for. To use it without the run would let a member take part without having learnt of a fence.
//
// A run that was saved without a signature, or with one of a former authority, still fences at the station that has it. It
// is not passed on, and need not be: the processes from before it have another protocol or authority, and cannot connect.

func (h *Host) statementOf(station city.StationID, run uint64) string {
	return fmt.Sprintf("in cluster %q, %s has taken run %d", h.view.Cluster.ID, station.Name(), run)
}

func (h *Host) signRun(run uint64) []byte {
	if h.Notary == nil {
		return nil
	}
	return h.Notary.Sign(h.statementOf(h.Self, run))
}

// proven reports whether a station has signed a run, or nobody signs any.
func (h *Host) proven(station city.StationID, run uint64, signature []byte) bool {
	return h.Notary == nil || h.Notary.Signer(h.statementOf(station, run), signature) == station.Name()
}

func signatureOf(signed []wire.SignedRun, station city.StationID) []byte {
	if i := slices.IndexFunc(signed, func(s wire.SignedRun) bool { return s.Station == station }); i >= 0 {
		return signed[i].Signature
	}
	return nil
}

// loadSignatures takes those on the disk that other stations would accept.
func (h *Host) loadSignatures(saved []wire.SignedRun) {
	for _, p := range h.peers {
		if s := signatureOf(saved, p.id); h.proven(p.id, p.run, s) {
			p.signature = s
		}
	}
	h.fence.followsSigned = h.proven(h.Self, h.fence.run, signatureOf(saved, h.Self))
	h.fence.mayBeBehind = !h.fence.followsSigned && h.fence.run != 0
}

// knownSignatures lists the signatures that are saved with knownRuns.
func (h *Host) knownSignatures() (signed []wire.SignedRun) {
	if h.Notary == nil {
		return nil
	}
	for _, p := range h.peers {
		signed = append(signed, wire.SignedRun{Station: p.id, Signature: p.signature})
	}
	// Its peers may yet name a higher run from before runs were signed, also after its next start.
	if h.fence.mayBeBehind || !h.fence.followsSigned && !h.fence.participated {
		return signed
	}
	return append(signed, wire.SignedRun{Station: h.Self, Signature: h.fence.signature})
}

// noteParticipation is called when the station starts Raft in a group.
func (h *Host) noteParticipation(now node.Now) {
	first := !h.fence.participated
	if h.fence.participated = true; first && h.Notary != nil && !h.fence.followsSigned {
		h.store.saveRuns(now, func(node.Now) {})
	}
}

// noteAccepted is called when a peer names this process's run, and so knows of none that is higher.
func (h *Host) noteAccepted(now node.Now, by *peer) {
	if !h.fence.mayBeBehind {
		return
	}
	by.accepted = true
	unheard := func(id city.StationID) bool { p := h.findPeer(id); return id != h.Self && (p == nil || !p.accepted) }
	if !slices.ContainsFunc(h.groups, func(g *Group) bool { return slices.ContainsFunc(h.view.Groups[g.ID].Members, unheard) }) {
		h.fence.mayBeBehind = false
		h.store.saveRuns(now, func(node.Now) {})
	}
}

// provenRuns returns those of a message's runs that are signed, or are no news to this station. It reports false if a signature is missing.
//
// A run whose signature does not hold is left out. It is invented, or of an authority that only the sender still trusts,
// and whose processes cannot connect to this one.
func (h *Host) provenRuns(from *peer, in *wire.Raft, runs ...wire.StationRun) (proven []wire.StationRun, ok bool) {
	isNews := func(r wire.StationRun) bool {
		p := h.findPeer(r.Station)
		return r.Station != h.Self && (p == nil || r.Run > p.run)
	}
	if h.Notary == nil || !slices.ContainsFunc(runs, isNews) {
		return runs, true
	}
	var unproven []wire.StationRun
	for _, r := range runs {
		switch s := signatureOf(in.Signed, r.Station); {
		case !isNews(r) || s != nil && h.proven(r.Station, r.Run, s):
			proven = append(proven, r)
		case slices.Contains(from.unproven, r):
			unproven = append(unproven, r)
		case s != nil:
			h.Log.Warn("ignoring a run whose signature does not hold", "from", from.name, "station", r.Station)
			unproven = append(unproven, r)
		default:
			from.out.WantSigned, from.mustSend = true, true
			return nil, false
		}
	}
	from.unproven = unproven
	return proven, true
}

// provesOwnRun reports whether the run of a message's sender is signed, or is no news to this station.
func (h *Host) provesOwnRun(from *peer, in *wire.Raft) bool {
	proven, _ := h.provenRuns(from, in, wire.StationRun{Station: from.id, Run: in.Run})
	return len(proven) > 0
}

// showSignatures adds to the message for a peer the signatures of its runs that the peer has not been sent.
func (h *Host) showSignatures(to *peer) {
	if h.Notary == nil {
		return
	}
	if to.shown == nil {
		to.shown = map[city.StationID]uint64{}
	}
	show := func(station city.StationID, run uint64, signature []byte) {
		if signature != nil && to.shown[station] != run {
			to.shown[station] = run
			to.out.Signed = append(to.out.Signed, wire.SignedRun{Station: station, Signature: signature})
		}
	}
	show(h.Self, h.fence.run, h.fence.signature)
	show(to.id, to.run, to.signature)
	for _, r := range to.out.Runs {
		show(r.Station, r.Run, h.findPeer(r.Station).signature)
	}
}
