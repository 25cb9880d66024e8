package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Witnesses are nodes other than coordinators that each keep a wire.WitnessRecord.
type Witnesses interface {
	// First returns the witnesses of a log that names none, sorted.
	First() []string
	// Consult sends a request to a panel until the next call, and does not block. When most have granted it, or most have
	// replied and it seems that too few will, the channel yields which of the two, and those witnesses' records merged.
	// For a request that only reads, it yields again if a later reply knows more.
	Consult(panel quorum.Panel, request wire.WitnessRequest) <-chan wire.WitnessReply
	// NewestRevision is the highest revision that nodes have credibly reported.
	NewestRevision() int64
}

// A syncReply says that a member has saved all that was committed when it was asked.
type syncReply struct {
	Name      string
	Run, Term uint64
}

// An inSyncSet holds back the acknowledgements of one term, for as long as quorum.InSync says.
type inSyncSet struct {
	e      *Embedded
	member *running
	term   uint64 // etcd's
	roster atomic.Pointer[quorum.Roster]
	forced atomic.Bool // see Term.Forced
	short  atomic.Bool // see Term.LacksOne

	mu        sync.Mutex // held for a round
	set       quorum.InSync
	witnessed <-chan wire.WitnessReply // about the set that was last announced
	waived    bool                     // an operator has said to go on without the witnesses, and they have not replied since
	answered  bool                     // they have in this term, so an order from before it no longer counts
}

// newInSyncSet is given the revision at which the Term began. One of etcd's terms can hold several, whose sets that orders.
func newInSyncSet(e *Embedded, member *running, term uint64, revision int64, panel quorum.Panel) *inSyncSet {
	first := wire.InSyncSet{Generation: member.generation, Term: term, Number: uint64(revision) << 24}
	return &inSyncSet{e: e, member: member, term: term, set: quorum.InSync{Announced: first, Panel: panel}}
}

var errOutvoted = errors.New("the witnesses know of a later leader")

// await returns when the set has saved all that is committed. It is given the panel among that, if any.
func (s *inSyncSet) await(ctx context.Context, panel *quorum.Panel) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if panel != nil {
		s.set.UsePanel(*panel)
	}
	if err := s.round(ctx, false); err != nil || panel == nil {
		return err
	}
	s.e.config.Log.Info("changing the witnesses", "stations", len(panel.Stations), "next", len(panel.Next))
	s.consult(s.set.Renew())
	return nil
}

// nextPanel returns the panel to commit now, if any.
func (s *inSyncSet) nextPanel() *quorum.Panel {
	roster := s.roster.Load()
	if roster == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.set.NextPanel(*roster, s.waived)
}

// awaitWitnesses returns when they have recorded the last complete round. Further rounds go on meanwhile.
func (s *inSyncSet) awaitWitnesses(ctx context.Context) error {
	defer s.e.unwitnessed.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	set, index := s.set.Advance()
	s.consult(set)
	for began := time.Now(); !s.set.Holds(index) && !s.waived; {
		s.e.unwitnessed.Store(time.Since(began) > s.e.lagLimit())
		if err := s.listen(ctx); err != nil {
			return err
		}
	}
	return nil
}

// listen waits without the lock for the witnesses or an operator. It waits only a little, since a round may take the reply.
func (s *inSyncSet) listen(ctx context.Context) error {
	witnessed := s.witnessed
	s.mu.Unlock()
	select {
	case reply := <-witnessed:
		if s.mu.Lock(); witnessed == s.witnessed {
			return s.hear(reply)
		}
	case <-s.e.waivers:
		s.mu.Lock()
		s.waive()
	case <-time.After(s.e.lagLimit() / 100):
		s.mu.Lock()
	}
	return context.Cause(ctx)
}

func (s *inSyncSet) waive() {
	s.waived = true
	s.forced.Store(len(s.set.Announced.Runs) < len(s.e.config.Peers))
	s.set.Waive()
}

// round asks every member to confirm what is committed. If it is patient, it also waits a little for one that is not in the set.
// The caller holds the lock.
func (s *inSyncSet) round(ctx context.Context, patient bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.e.leftOut.Store(nil)
	replies := make(chan syncReply, len(s.e.config.Peers))
	for name := range s.e.config.Peers {
		go s.poll(ctx, name, replies)
	}
	ticks := time.NewTicker(s.e.lagLimit())
	defer ticks.Stop()
	s.set.Begin(s.member.Server.CommittedIndex())
	if !s.waived {
		s.consult(s.set.Reconfirm())
	}
	for late := false; !s.set.All() && (!s.set.Complete() || patient && !late); {
		select {
		case r := <-replies:
			s.set.Saved(r.Name, r.Run)
		case <-ticks.C:
			late = true
			s.noteSilentWitnesses()
		case reply := <-s.witnessed:
			if err := s.hear(reply); err != nil {
				return err
			}
		case <-s.e.orders:
			s.waive()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if set := s.set.Announce(late); set != nil {
			s.waived = !s.answered && s.e.status().Waives(set)
			s.forced.Store(s.waived)
			s.short.Store(len(set.Runs) < len(s.e.config.Peers))
			s.consult(set)
		}
	}
	s.set.Finish()
	return nil
}

// consult asks the witnesses to record a set, unless it is nil.
func (s *inSyncSet) consult(set *wire.InSyncSet) {
	if set == nil {
		return
	}
	set.Cluster = s.e.status().KnownCluster()
	s.witnessed = s.e.config.Witnesses.Consult(s.set.Panel, wire.WitnessRequest{InSync: set})
	if s.waived {
		s.set.Waive()
	}
}

func (s *inSyncSet) noteSilentWitnesses() {
	for name := range s.e.config.Peers {
		if runs := s.set.Announced.Runs; s.witnessed != nil && len(runs) == 2 && runs[name] == 0 {
			s.e.leftOut.Store(&name)
		}
	}
}

func (s *inSyncSet) hear(reply wire.WitnessReply) error {
	s.witnessed = nil
	if !reply.Granted {
		s.e.decide(func(m *quorum.Member, _ time.Duration) { m.Refused(s.member.run, reply.Record) })
		return errOutvoted
	}
	s.set.Recorded()
	s.waived, s.answered = false, true
	s.forced.Store(false)
	return nil
}

// readmit takes members back into the set as they catch up, until the term ends. Between rounds, it hears the witnesses.
func (s *inSyncSet) readmit(ctx context.Context) {
	for ctx.Err() == nil {
		s.mu.Lock()
		select {
		case reply := <-s.witnessed:
			s.hear(reply)
		default:
		}
		announced := s.set.Announced.Runs
		s.mu.Unlock()
		if s.canGrow(ctx, announced) {
			s.mu.Lock()
			s.round(ctx, true)
			s.mu.Unlock()
		}
		select {
		case <-time.After(s.e.lagLimit()):
		case <-ctx.Done():
		}
	}
}

// canGrow reports whether one of the peers is not in the set with its present run, and neither is much slower than the other.
func (s *inSyncSet) canGrow(ctx context.Context, set map[string]uint64) bool {
	holders, peers := s.e.status().Holders, s.e.otherNames()
	if !slices.ContainsFunc(peers, func(peer string) bool { return set[peer] != holders[peer].Run }) {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			_, err := s.ask(ctx, peer)
			replies <- err
		}()
	}
	if <-replies != nil {
		return false
	}
	select {
	case err := <-replies:
		return err == nil
	case <-time.After(s.e.lagLimit() / 2):
		return false
	}
}

func (s *inSyncSet) poll(ctx context.Context, name string, replies chan<- syncReply) {
	for ctx.Err() == nil {
		if r, err := s.ask(ctx, name); err == nil {
			replies <- r
			return
		}
		time.Sleep(s.e.lagLimit() / 20)
	}
}

func (s *inSyncSet) ask(ctx context.Context, name string) (r syncReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if name == s.e.config.Name {
		r, err = s.member.sync(ctx)
	} else {
		err = s.e.call(ctx, s.e.keepAlive, name, syncPath, &r)
	}
	if err == nil && (r.Name != name || r.Term != s.term) {
		err = fmt.Errorf("%s follows another leader", name)
	}
	return r, err
}

func (e *Embedded) serveSync(w http.ResponseWriter, r *http.Request) {
	reply, err := syncReply{}, ErrStopped
	if member := e.running.Load(); member != nil {
		reply, err = member.sync(r.Context())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(reply)
}

// sync makes two linearizable reads. After the first, the member has applied all that was committed, but may still be saving
// it. etcd finishes saving before it sends any later message, so after the second it is on the disk.
func (r *running) sync(ctx context.Context) (syncReply, error) {
	for range 2 {
		if _, err := r.client.Get(ctx, Prefix+probeKey); err != nil {
			return syncReply{}, err
		}
	}
	return syncReply{Name: r.Config().Name, Run: r.run, Term: r.Server.Term()}, nil
}

func (e *Embedded) lagLimit() time.Duration { return quorum.LagLimit(e.config.Election) }
