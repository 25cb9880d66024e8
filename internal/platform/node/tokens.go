package node

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A saved view may hold tokens that were revoked while the node was down. So a node that starts from one asks the other nodes
// which tokens they have, and drops each that a newer view lacks. A reply can only take away, but a stolen station could take away all.
// So with TLS the coordinators sign a list of the tokens, and a station repeats that.

const (
	// tokensWait is how long a start waits for the nodes that do not reply. They are asked until they do, or a leader is back.
	tokensWait = 2 * time.Second
	// tokensRound is how often all are asked again, since a leader that this node cannot reach may have given them a newer view.
	tokensRound = 5 * time.Second
)

// A tokenCheck is that inquiry.
type tokenCheck struct {
	unheard   map[string]bool // in this round, and whether a start waits for it; nil until the first has begun
	rounds    int
	began     time.Duration
	askAt     time.Duration
	nextRound time.Duration
}

// tokensChecked asks the nodes that have yet to reply, and reports whether the node may start.
func (a *Attached) tokensChecked(now Now) bool {
	c := &a.offline.tokens
	if c.unheard == nil {
		c.began = now.Mono
	}
	if now.Mono >= c.nextRound {
		c.unheard, c.nextRound = a.tokenSources(), now.Mono+tokensRound
		c.rounds++
	}
	if now.Mono >= c.askAt {
		c.askAt = now.Mono + askInterval
		for _, name := range slices.Sorted(maps.Keys(c.unheard)) {
			a.env.Send(name, &wire.TokensRequest{Revision: a.view.Revision})
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(c.unheard)), true) || now.Mono-c.began >= tokensWait
}

// tokenSources returns the nodes to ask, which are none if the view has no tokens.
func (a *Attached) tokenSources() map[string]bool {
	names := map[string]bool{}
	if len(hashTokens(a.view.Records)) == 0 {
		return names
	}
	for _, name := range slices.Concat(a.coordinators, a.stationsInTurn()) {
		names[name] = false
	}
	for name, n := range a.view.Nodes {
		if (n.Role == view.Gateway || n.Role == view.Merger) && name != a.registration.Self.Name {
			names[name] = true
		}
	}
	for _, name := range a.sampleOfStations() {
		names[name] = true
	}
	return names
}

// stationsInTurn returns the stations whose turn it is in this round. Each costs a connection, so a station asks only one at a time.
func (a *Attached) stationsInTurn() (names []string) {
	others := a.otherStations()
	size := min(stationsAsked, len(others))
	if a.registration.Self.Role == view.Station {
		size = min(1, size)
	}
	for i := range size {
		names = append(names, others[(a.offline.tokens.rounds*size+i)%len(others)].Name())
	}
	return names
}

// describeTokens answers another node's request, from the newest view that this one has.
func (a *Attached) describeTokens(to string, request *wire.TokensRequest) {
	revision, records := a.view.Revision, a.view.Records
	if saved := a.offline.saved; saved != nil && saved.Revision > revision {
		revision, records = saved.Revision, saved.Records.Put
	} else if a.view.City == nil {
		return
	}
	reply := signedListIn(records)
	if reply == nil || a.registration.Self.Role != view.Station {
		reply = ListTokens(revision, records)
	}
	if reply.Revision <= request.Revision {
		reply = &wire.TokensReply{Revision: reply.Revision}
	}
	a.env.Send(to, reply)
}

// ListTokens describes the tokens among the records of some revision.
func ListTokens(revision int64, records map[string][]byte) *wire.TokensReply {
	return &wire.TokensReply{Revision: revision, Hashes: slices.Sorted(maps.Values(hashTokens(records)))}
}

// signedListIn returns the coordinators' list of tokens, or nil.
func signedListIn(records map[string][]byte) *wire.TokensReply {
	if len(records[access.ListRecord]) == 0 {
		return nil
	}
	m, _ := wire.Decode(records[access.ListRecord])
	list, _ := m.(*wire.TokensReply)
	return list
}

// believesTokens reports whether a reply counts. A coordinator may have the folder of another cluster.
// With TLS a station's must be signed, unless this node's own view is from before
// the lists were, or of a former authority. Then only the stations of its sample are taken at their word.
func (a *Attached) believesTokens(from string, reply *wire.TokensReply) bool {
	if slices.Contains(a.coordinators, from) {
		return reply.Cluster == a.view.Cluster.ID
	}
	signed := func(list *wire.TokensReply) bool {
		return list != nil && trust.RoleOf(a.Notary.Signer(list.Statement(a.view.Cluster.ID), list.Signature)) == view.Coordinator
	}
	return a.Notary == nil || trust.RoleOf(from) != view.Station || signed(reply) ||
		!signed(signedListIn(a.view.Records)) && slices.Contains(a.sampleOfStations(), from)
}

// dropRevoked removes the tokens that a newer view lacks.
func (a *Attached) dropRevoked(now Now, from string, reply *wire.TokensReply) {
	c := &a.offline.tokens
	if _, asked := c.unheard[from]; !asked || !a.view.Offline || a.offline.following {
		return
	}
	delete(c.unheard, from)
	if reply.Revision <= a.view.Revision || !a.believesTokens(from, reply) {
		return
	}
	u := &view.Update{Since: a.view.Revision, Revision: a.view.Revision}
	for key, hash := range hashTokens(a.view.Records) {
		if _, kept := slices.BinarySearch(reply.Hashes, hash); !kept {
			u.Records.Drop = append(u.Records.Drop, key)
			delete(a.view.Records, key)
		}
	}
	if len(u.Records.Drop) == 0 {
		return
	}
	slices.Sort(u.Records.Drop)
	a.offline.log.Warn("the saved view has tokens that were revoked", "tokens", u.Records.Drop, "says", from)
	if a.registration.Self.Role != view.Station { // whose view may by now hold what others have lent it
		a.file.add(u)
	}
	if a.started {
		a.role.ApplyView(now, &a.view, u)
	}
}

// hashTokens returns a hash of each token's record, by its key.
func hashTokens(records map[string][]byte) map[string]uint64 {
	hashes := map[string]uint64{}
	for key, record := range records {
		if strings.HasPrefix(key, access.RecordPrefix) {
			hashes[key] = xxhash.Sum64(record)
		}
	}
	return hashes
}
