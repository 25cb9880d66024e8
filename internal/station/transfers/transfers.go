// Package transfers is a leader's work on slot transfers.
//
// The ledger makes each step safe. The leader only chooses the steps that lead towards the plan, and repeats them until they are done.
// A transfer has three steps, each a log entry. The source releases the slots, and sends the destination an offer
// of them. The destination adopts the offer, and sends an ack. The source confirms the ack, and stops offering.
package transfers

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

// Config is what a Manager needs.
type Config struct {
	View    *view.View
	Ledger  *ledger.Ledger
	Stopped func() bool // reports whether the log has been stopped for a successor
	Send    func(to string, m wire.Message)
	// Propose reports false if the entry cannot be proposed now. Otherwise then is called when it has been applied.
	Propose func(now node.Now, entry []byte, then func(node.Now)) bool
	// Begun is called when a new epoch has become the owner of its home cells.
	Begun func(node.Now)
	// Note returns what the other end is to keep with an offer or an ack. Replacing is told what this end has kept, and what may replace it.
	Note      func() []byte
	Replacing func(kept, next []byte)
	// UplinkFull reports whether what is sent now has long to wait.
	UplinkFull func(node.Now) bool

	Schedule *rounds.Schedule
	Leased   func(node.Now) bool // reports whether the leader may add to its log
	// LeasedIn returns the second of the station's last lease from a coordinator, as far as a home's slots go.
	LeasedIn func(now node.Now, home city.StationID) (second reading.Second, known bool)
}

// slowRepeat is how often offers are repeated while the uplink is full. The last copies are then probably still in its queue.
const slowRepeat = time.Second

// A Manager lasts for one leader's term.
type Manager struct {
	config Config
	view   *view.View
	ledger *ledger.Ledger
	dirty  bool // the ledger may differ from the plan

	repeatedAt time.Duration

	// revisions has the highest revision of the view that came with each group's offers. While this leader's view is
	// older it releases nothing to that group, since its old plan could make it send back the slots that it just got.
	revisions map[city.StationID]int64

	pending    map[transferStep]bool                    // proposed, and not yet applied
	unanswered map[city.StationID]bool                  // the groups that have not replied to an offer
	acks       map[city.StationID]ownership.TransferAck // from each group, while a new epoch waits to begin
	grants     map[city.StationID]ledger.Renewal        // the last from each home
}

// A transferStep identifies a proposal by its kind, and by the group and epoch at the transfer's other end.
// At most one proposal is pending for each.
type transferStep struct {
	kind  int
	group city.StationID
	epoch uint32
}

const (
	stepRelease = iota
	stepAdopt
	stepConfirm
	stepBegin
	stepRenew
)

// New returns a manager with no step under way.
func New(c Config) *Manager {
	return &Manager{
		config: c, view: c.View, ledger: c.Ledger, revisions: map[city.StationID]int64{},
		pending: map[transferStep]bool{}, unanswered: map[city.StationID]bool{}, acks: map[city.StationID]ownership.TransferAck{},
		grants: map[city.StationID]ledger.Renewal{},
	}
}

// MarkDirty says that the plan or the ledger's transfers have changed.
func (t *Manager) MarkDirty() { t.dirty = true }

// EpochOf returns one of a group's epochs that is in the view.
func EpochOf(v *view.View, id city.StationID, epoch uint32) ownership.GroupEpoch {
	g, _ := v.Groups[id].Log(epoch)
	return ownership.GroupEpoch{Group: id, Epoch: g.Epoch, First: max(g.First, v.Cluster.First)}
}

func (t *Manager) currentEpoch(id city.StationID) ownership.GroupEpoch {
	return EpochOf(t.view, id, t.view.Groups[id].Epoch)
}

// Reconcile releases the slots that the plan puts elsewhere, and repeats the offers that have no ack.
func (t *Manager) Reconcile(now node.Now) {
	if t.dirty {
		slots := t.slotsToRelease()
		t.dirty = len(slots) > 0
		for _, group := range slices.Sorted(maps.Keys(slots)) {
			out := ledger.TransferOut{To: t.currentEpoch(group), Parts: slots[group]}
			if t.view.Revision < t.revisions[group] || !t.endLease(now, out.To) {
				continue
			}
			t.proposeStep(now, transferStep{stepRelease, group, out.To.Epoch}, out.Entry(), func(now node.Now) { t.sendOffersTo(now, group) })
		}
	}
	if offers := t.ledger.Offers(); len(offers) > 0 && (now.Mono-t.repeatedAt >= slowRepeat || !t.config.UplinkFull(now)) {
		t.repeatedAt = now.Mono
		for _, offer := range offers {
			t.sendOffer(now, offer)
		}
	}
	t.renewLeases(now)
	t.askHomes(now)
	if !t.ledger.Begun() && !t.config.Stopped() {
		t.beginEpoch(now)
	}
}

// slotsToRelease returns what the group should transfer out or back, by destination.
// A destination is listed with no slots if it has begun a new epoch that the ledger has not recorded yet.
func (t *Manager) slotsToRelease() map[city.StationID][]ledger.CellSlots {
	v := t.view
	self := t.ledger.Self.Group
	result := map[city.StationID][]ledger.CellSlots{}
	release := func(to city.StationID, cell grid.Cell, slots reading.Slots) {
		if _, exists := v.Groups[to]; exists && to != self && slots != 0 {
			result[to] = append(result[to], ledger.CellSlots{Cell: cell, Slots: slots})
		}
	}
	for _, peer := range t.ledger.Peers() {
		if v.Groups[peer.Group].Epoch > peer.Epoch {
			result[peer.Group] = nil
		}
	}
	if t.config.Stopped() {
		return result
	}
	for cell, home := range t.ledger.Cells() {
		plan := v.Plan[cell]
		owned := t.ledger.Owned(cell, ownership.Forever-1)
		if !home {
			release(v.City.Home(cell), cell, owned&^plan.SlotsFor(self))
			continue
		}
		for _, planned := range plan.Transfers {
			release(planned.To, cell, owned&planned.Slots)
		}
	}
	return result
}

// proposeStep proposes an entry unless one for the same step is pending. If it does not, the step is tried again later.
func (t *Manager) proposeStep(now node.Now, step transferStep, entry []byte, then func(node.Now)) {
	if t.pending[step] {
		return
	}
	t.pending[step] = t.config.Propose(now, entry, func(now node.Now) {
		delete(t.pending, step)
		if then != nil {
			then(now)
		}
	})
}

func (t *Manager) sendOffersTo(now node.Now, group city.StationID) {
	for _, offer := range t.ledger.Offers() {
		if offer.To.Group == group {
			t.sendOffer(now, offer)
		}
	}
}

// sendOffer sends an offer to the destination's first member, which usually leads it, or to all its members if the last offer got no reply.
func (t *Manager) sendOffer(now node.Now, offer ownership.TransferOffer) {
	group := offer.To.Group
	log, _ := t.view.Groups[group].Log(offer.To.Epoch)
	members := log.Members
	if log.End == 0 { // Predecessors seldom get offers, so no effort is spent on finding their leaders.
		if offer.To.Epoch > t.view.Groups[group].Epoch { // This view is behind.
			members = t.view.Groups[group].Members
		}
		if !t.unanswered[group] {
			members = members[:min(1, len(members))]
		}
		t.unanswered[group] = true
	}
	if len(offer.Releases) > 0 {
		offer.Note = t.config.Note()
		offer.Lease = t.grant(now, offer.To)
	}
	for _, id := range members {
		t.config.Send(id.Name(), &wire.TransferRequest{Offer: offer, Revision: t.view.Revision})
	}
}

// IsBehind reports whether an offer shows for the first time that the view is out of date.
func (t *Manager) IsBehind(m *wire.TransferRequest) bool {
	return m.Revision > max(t.revisions[m.Offer.From.Group], t.view.Revision)
}

// ReceiveOffer adopts the slots that another group has released.
func (t *Manager) ReceiveOffer(now node.Now, from string, m *wire.TransferRequest) {
	if !t.speaksFor(from, m.Offer.From) || !t.mayRelease(m.Offer) {
		return // If it is this view that is behind, a later copy of the offer is taken.
	}
	t.revisions[m.Offer.From.Group] = max(t.revisions[m.Offer.From.Group], m.Revision)
	t.noteGrant(now, m.Offer.From, m.Offer.Lease)
	reply := func(now node.Now) {
		if ack, _ := t.ledger.Consider(m.Offer); ack != nil {
			if len(m.Offer.Releases) > 0 {
				ack.Note = t.config.Note()
			}
			ack.Lease = t.grant(now, ack.To)
			t.config.Send(from, &wire.TransferReply{Ack: *ack})
		}
	}
	if _, commit := t.ledger.Consider(m.Offer); !commit {
		reply(now)
	} else if t.endLease(now, m.Offer.From) {
		t.config.Replacing(t.ledger.NoteOf(m.Offer.From), m.Offer.Note)
		offer := m.Offer
		offer.Lease = t.lease(now, offer.From)
		t.proposeStep(now, transferStep{stepAdopt, offer.From.Group, offer.From.Epoch}, ledger.OfferEntry(offer), reply)
	}
}

// speaksFor reports whether a station may lead another group's log. Any other may have been stolen.
func (t *Manager) speaksFor(name string, log ownership.GroupEpoch) bool {
	return t.view.MayLead(name, log.Group, log.Epoch)
}

// mayRelease reports false for an offer that gives back slots which its group was never given. Their past seconds would be declared empty.
func (t *Manager) mayRelease(offer ownership.TransferOffer) bool {
	self, peer := t.ledger.Self.Group, offer.From.Group
	if slices.Contains(t.view.Groups[self].Destinations, peer) {
		return true
	}
	toPeer := func(transfer ownership.Transfer) bool { return transfer.To == peer }
	return !slices.ContainsFunc(offer.Releases, func(r ownership.Release) bool {
		return int(r.Cell) < t.view.City.Grid.Cells() && t.view.City.Home(r.Cell) == self && !slices.ContainsFunc(t.ledger.Transfers(r.Cell), toPeer)
	})
}

// ReceiveAck confirms that another group has adopted some slots.
func (t *Manager) ReceiveAck(now node.Now, from string, ack ownership.TransferAck) {
	if !t.speaksFor(from, ack.From) {
		return
	}
	delete(t.unanswered, ack.From.Group)
	t.noteGrant(now, ack.From, ack.Lease)
	t.renewLeases(now)
	if t.ledger.Awaits(ack) {
		t.config.Replacing(t.ledger.NoteOf(ack.From), ack.Note)
		t.proposeStep(now, transferStep{stepConfirm, ack.From.Group, ack.From.Epoch}, ledger.AckEntry(ack), nil)
	}
	if !t.ledger.Begun() && ack.To.Epoch == t.ledger.Self.Epoch && ack.From.Epoch >= t.acks[ack.From.Group].From.Epoch {
		t.acks[ack.From.Group] = ack
	}
}

// maxBeginAhead is how far in the future a new epoch may set its beginning, which cannot be undone.
// A destination that names a later second may have been stolen, and is asked again.
const maxBeginAhead reading.Second = 60

// beginEpoch gives a new epoch the ownership of its home cells. Other groups may still own slots that the old epoch transferred
// to them. So it sends each such destination an empty offer, whose ack names a second from which the destination owns none
// of those slots. Ownership begins no earlier than the latest of these seconds.
//
// The wait has no limit. A destination's lease does run out, but if this epoch's clocks are behind, nothing here tells in which second.
// One that the coordinators have forgotten is not asked, and is stopped by its lease alone (lease.go).
func (t *Manager) beginEpoch(now node.Now) {
	begin := ledger.Begin{From: t.ledger.Self.First}
	latest := max(t.ledger.Self.First, t.ledger.Sealed()) + maxBeginAhead
	allReplied := true
	for _, group := range t.view.Groups[t.ledger.Self.Group].Destinations {
		peer := t.currentEpoch(group)
		if ack, ok := t.acks[group]; ok && ack.From.Epoch >= peer.Epoch && ack.Clear <= latest {
			begin.From = max(begin.From, ack.Clear)
		} else if group != t.ledger.Self.Group {
			allReplied = false
			t.sendOffer(now, ownership.TransferOffer{From: t.ledger.Self, To: peer})
		}
	}
	if allReplied {
		t.proposeStep(now, transferStep{kind: stepBegin}, begin.Entry(), t.config.Begun)
	}
}
