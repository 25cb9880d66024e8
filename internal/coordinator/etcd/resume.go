package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/platform/wire"
)

// Two members resume without the third in these steps, which the one with the lower name takes:
//
//  1. Both are out of Raft. One that still ran leaves it when it has no leader and the other is waiting for it.
//  2. Most witnesses promise to refuse the in-sync sets of earlier generations, and say which set is the latest. From then
//     on the old generation can acknowledge nothing: its set includes one of these two, and it cannot get another.
//  3. The more advanced of the two logs holds every acknowledged write if both members are in that set, since at most one
//     disk is bad. It also does if one of them was in the set as this very process, whose disk cannot have been changed.
//     As a guard against two bad disks, the log must also reach every revision that a node has seen.
//  4. Both take that log, and end it with an entry of the new generation, so that it outranks all older logs.
//
// The third member may have applied entries that were never acknowledged and are now gone. So members of different
// generations exchange no Raft messages, and one that meets a later generation leaves Raft and copies a peer's log.

const (
	resumePath = "/gridline/resume"
	// generationShift places the generation in the upper half of Raft's term.
	generationShift = 32
)

// Why no coordinator leads, for the operator.
const (
	forceAdvice = ` If it is lost for good, run "gridline resume-coordinators". ` +
		"That can lose the newest queries and alert rules, and bring back tokens that were lately revoked."
	awaitingPeers     = "It is waiting for another coordinator. Start one, with an empty folder if its own is lost."
	awaitingWitnesses = "%s is down, and going on without it needs more than half of the stations. Start them, or start it." + forceAdvice
	mayBeAhead        = "%s is down, and may have changes that the other two lack. Start it with its folder." + forceAdvice
	onlyCopy          = "%s is down, and the other two have no data. Start it with its folder."
)

// A resumption is what two members agree on.
type resumption struct {
	Runs       map[string]uint64 // of the two
	Source     string            // which of them has the better log
	Last       position          // of that log
	Generation uint64
	Forced     bool
}

// Obstacle implements Backend.
func (e *Embedded) Obstacle() string {
	if sentence := e.obstacle.Load(); sentence != nil {
		return *sentence
	}
	return ""
}

func (e *Embedded) setObstacle(sentence string) { e.obstacle.Store(&sentence) }

// Force implements Backend. It lasts until the third member is back.
func (e *Embedded) Force() bool {
	applies := strings.HasSuffix(e.Obstacle(), forceAdvice)
	if applies {
		e.config.Log.Warn("an operator has ordered two coordinators to go on without the third")
		e.forced.Store(true)
	}
	return applies
}

// resumeWith takes the steps above with a peer that is waiting for this member.
func (e *Embedded) resumeWith(ctx context.Context, own logStatus, peer string) error {
	other := e.fetchStatus(ctx, peer)
	if other.err == nil && !other.Waiting {
		return fmt.Errorf("%s is not waiting for this member", peer)
	}
	best, err := mostAdvanced([]logStatus{own, other})
	if other.err != nil {
		return other.err
	}
	r := resumption{Runs: map[string]uint64{e.config.Name: own.Run, peer: other.Run}, Source: best.Name, Last: best.Last, Forced: e.forced.Load()}
	absent := e.missingFrom(r.Runs)
	if err != nil || best.Last == (position{}) {
		return e.blocked(onlyCopy, absent)
	}

	// A promise hinders the old generation, so none is asked for unless a plain read looks well.
	var request wire.WitnessRequest
	r.Generation = best.Term>>generationShift + 1
	for range 2 {
		reply, answered := e.askWitnesses(ctx, request)
		switch {
		case r.Forced:
		case !answered:
			return e.blocked(awaitingWitnesses, absent)
		case !reply.Granted:
			return errors.New("the witnesses have promised the generation to another")
		case !holdsEverything(reply.Record.InSync, own, other) || best.Revision < e.config.Witnesses.NewestRevision():
			return e.blocked(mayBeAhead, absent)
		}
		if request.Promise == nil {
			r.Generation = max(r.Generation, reply.Record.Promise.Generation+1, reply.Record.InSync.Generation+1)
			request.Promise = &wire.Promise{Generation: r.Generation, Run: own.Run}
		}
	}

	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	// The peer starts etcd while this member still copies its log, and would leave Raft again if this one seemed to wait for it.
	e.waitingFor.Store(nil)
	text, _ := json.Marshal(r)
	body, err := e.get(ctx, peer, resumePath+"?"+url.Values{"resumption": {string(text)}}.Encode())
	if err != nil {
		return err
	}
	body.Close()
	return e.resume(ctx, r, logStatus{peer: peer, Last: position{Term: r.Generation << generationShift}})
}

// holdsEverything is the test of the third step.
func holdsEverything(set wire.InSyncSet, a, b logStatus) bool {
	both := len(set.Runs) == 0 || set.Runs[a.Name] != 0 && set.Runs[b.Name] != 0
	unchanged := func(s logStatus) bool { return s.Damage == "" && slices.Contains(s.EarlierRuns, set.Runs[s.Name]) }
	return both || unchanged(a) || unchanged(b)
}

func (e *Embedded) askWitnesses(ctx context.Context, request wire.WitnessRequest) (_ wire.WitnessReply, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*e.config.Election)
	defer cancel()
	select {
	case reply := <-e.config.Witnesses.Ask(request):
		return reply, true
	case <-ctx.Done():
		return wire.WitnessReply{}, false
	}
}

func (e *Embedded) blocked(format, absent string) error {
	e.setObstacle(fmt.Sprintf(format, absent))
	return errors.New(e.Obstacle())
}

// serveResume is the fourth step for the member with the higher name, which takes it first.
func (e *Embedded) serveResume(w http.ResponseWriter, request *http.Request) {
	var r resumption
	err := json.Unmarshal([]byte(request.FormValue("resumption")), &r)
	e.attempt.Lock()
	defer e.attempt.Unlock()
	if err == nil && (e.recovered == nil || r.Runs[e.config.Name] != e.run.Load()) {
		err = errors.New("this member is no longer waiting")
	}
	if err == nil {
		source := logStatus{Last: r.Last, begins: r.Generation}
		if r.Source != e.config.Name {
			source.peer = r.Source
		}
		err = e.resume(request.Context(), r, source)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	e.finishRecovery()
}

// resume adopts the new generation's log, and admits only the two runs that began it.
func (e *Embedded) resume(ctx context.Context, r resumption, source logStatus) error {
	if err := e.adopt(ctx, source); err != nil {
		return err
	}
	e.fence.reset()
	for name, run := range r.Runs {
		e.fence.register(name, incarnation{Number: r.Generation << generationShift, Run: run})
	}
	e.forced.Store(r.Forced)
	e.config.Log.Warn("resuming without a coordinator", "absent", e.missingFrom(r.Runs), "generation", r.Generation, "forced", r.Forced)
	return nil
}
