package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxWaitingCalls = 16_384
	maxWaitingBytes = 256 << 20
	batchBytes      = 4 << 20 // a commit takes no further request once it holds this much
	batchCalls      = 2048

	surveyEvery = time.Second
	// A leader that has not run for this long was paused, and may have been deposed.
	pausedAfter = 3 * surveyEvery
)

// A leader is one term of one coordinator.
type leader struct {
	*Coordinator
	store Store
	state *State
	began time.Duration

	roster  roster
	clock   clustertime.Leader
	briefer briefer
	atlas   *plan.Topology
	planner *plan.Planner
	once    map[string]int64 // when each query that is asked only once is to be removed
	owners  owners
	indexes commitIndexes

	calls      []call // waiting for a commit
	callBytes  int
	committing []call
	busy       bool          // a commit is under way
	doubting   bool          // it must confirm its term before it briefs anybody
	confirmed  time.Duration // when the last commit to succeed was started
	over       bool

	surveyAt time.Duration
	surveyed bool          // the decisions that follow a survey are yet to be made
	joinAt   time.Duration // before which no further nodes are written
	caughtUp time.Duration // since when the newest layout could do without the older; 0 if it cannot
	outrun   int64         // a revision that a node has and the store has not
}

// A call is a request and its way back.
type call struct {
	request *control.Request
	bytes   int
	reply   func(*control.Reply)
	result  *control.Reply
}

func newLeader(now node.Now, c *Coordinator, store Store, state *State) *leader {
	l := &leader{
		Coordinator: c, store: store, state: state, began: now.Mono, surveyAt: now.Mono,
		roster: newRoster(now), atlas: plan.NewTopology(c.config.City), once: map[string]int64{}, owners: owners{},
	}
	l.indexes.heard = map[control.GroupRef]uint64{}
	l.briefer = briefer{env: c.env, state: state, parcels: map[parcelKey]*parcel{}}
	l.planner = plan.NewPlanner(c.config.Plan, c.config.City, l.atlas, &state.view)
	l.see(now, state.view.Snapshot())
	return l
}

// end turns away everybody who waits. They will ask the next leader.
func (l *leader) end() {
	l.over = true
	l.store.Resign()
	for _, c := range append(l.committing, l.calls...) {
		c.reply(nil)
	}
}

func (l *leader) accept(request *control.Request, reply func(*control.Reply)) {
	c := call{request: request, reply: reply}
	for i := range request.PutQueries {
		c.bytes += control.Size(&request.PutQueries[i])
	}
	if w := request.WriteRecord; w != nil {
		c.bytes += len(w.Key) + len(w.Value) + len(w.Old)
	}
	if len(l.calls) >= maxWaitingCalls || l.callBytes >= maxWaitingBytes {
		reply(&control.Reply{Failure: control.ErrUnavailable.WithDetail("too many requests are waiting for the leader")})
		return
	}
	l.calls, l.callBytes = append(l.calls, c), l.callBytes+c.bytes
}

func (l *leader) advance(now node.Now) time.Duration {
	l.clock.DetectPause(now, now.Mono-l.surveyAt > surveyEvery/2)
	if now.Mono >= l.surveyAt {
		l.survey(now)
	}
	wake := l.surveyAt
	if !l.busy {
		wake = min(wake, l.startCommit(now))
	}
	if !l.doubting && l.state.founded() {
		wake = min(wake, l.briefer.advance(now, &l.roster))
	}
	return wake - now.Mono
}

// survey takes stock of the nodes.
func (l *leader) survey(now node.Now) {
	l.doubting = l.doubting || now.Mono-l.surveyAt > pausedAfter-surveyEvery
	l.hearSelf(now)
	l.roster.survey(now)
	l.clock.Update(l.roster.clockSamples(now))
	if l.surveyAt, l.surveyed = now.Mono+surveyEvery, true; !l.state.founded() {
		l.surveyAt = now.Mono + surveyEvery/10
	}
}

// startCommit gathers whatever there is to write or to confirm. It returns when to look again, unless something happens.
func (l *leader) startCommit(now node.Now) (wake time.Duration) {
	wake = l.surveyAt
	if len(l.roster.joining) > 0 && now.Mono < l.joinAt {
		wake = l.joinAt
	}
	if l.planner.Due() > now.Mono {
		wake = min(wake, l.planner.Due())
	}
	serving := len(l.calls) > 0 && l.clock.Known(now, l.roster.clockSamples(now), l.began)
	joining := len(l.roster.joining) > 0 && now.Mono >= l.joinAt
	if !serving && !joining && !l.surveyed && !l.doubting && !l.indexes.founding && l.planner.Due() > now.Mono {
		return wake
	}

	b := l.state.newBatch()
	l.overtake(b)
	if joining {
		l.admit(now, b)
	}
	if l.surveyed {
		l.surveyed = false
		l.decide(now, b)
	}
	l.recordCommitIndexes(now, b)
	if l.planner.Due() <= now.Mono {
		b.Plan = l.planner.Replan(now.Mono)
	}
	for serving && len(l.calls) > 0 && b.bytes < batchBytes && len(l.committing) < batchCalls {
		c := l.calls[0]
		l.calls[0], l.calls, l.callBytes, b.bytes = call{}, l.calls[1:], l.callBytes-c.bytes, b.bytes+c.bytes
		c.result = l.serve(now, b, c.request)
		l.committing = append(l.committing, c)
	}
	l.commit(now.Mono, b)
	return min(wake, max(l.planner.Due(), now.Mono+time.Millisecond))
}

func (l *leader) commit(started time.Duration, b *batch) {
	writes, confirms := l.state.changes(b), l.doubting
	if !writes && !confirms && len(l.committing) == 0 {
		return
	}
	if writes {
		l.state.forgetRemovals(b)
	}
	l.busy = true
	var err error
	l.env.Background(func() {
		var rows []etcd.Row
		if writes {
			rows = b.rows()
		}
		err = l.store.Commit(rows)
	}, func(now node.Now) {
		if l.over {
			return
		}
		if err == nil && writes {
			err = l.state.apply(b)
		}
		if err != nil {
			l.config.Log.Warn("giving up the lead", "error", err)
			l.Follow(now, "")
			return
		}
		if writes {
			l.see(now, &b.Update)
		}
		l.busy, l.doubting, l.confirmed = false, l.doubting && !confirms, started
		for _, c := range l.committing {
			c.result.Revision = l.state.view.Revision
			c.reply(c.result)
		}
		l.committing = nil
	})
}

// see brings all that is derived from the view into line with a change of it.
func (l *leader) see(now node.Now, u *view.Update) {
	for _, name := range slices.Sorted(maps.Keys(u.Nodes.Put)) {
		if m := l.roster.members[name]; m != nil && m.Run != u.Nodes.Put[name].Run {
			l.handOver(m, u.Nodes.Put[name])
		}
	}
	if holder, changed := u.Nodes.Put[l.config.Self.Name]; changed {
		l.seeHolder(now, holder)
	}
	l.roster.see(now, &l.state.view, u)
	for _, n := range u.Nodes.Put {
		l.atlas.UpdateNode(n)
	}
	if touched(u.Layouts) {
		_, newest := l.newestLayout()
		l.atlas.UpdateLayout(newest)
		l.caughtUp = 0
	}
	for _, id := range u.Queries.Drop {
		delete(l.once, id)
	}
	for id, q := range u.Queries.Put {
		if l.owners.add(&q); q.Once {
			l.once[id] = max(q.Created, q.FirstEnd.Millis()) + q.Wait(int64(l.config.City.GraceMS)) + keepOnce.Milliseconds()
		}
	}
	l.planner.ApplyView(u)
}

// overtake deals with a store that has gone back in time, as one restored from a backup has. Nodes
// heed only revisions above their own, so it leaps past theirs, and past any key that a query may
// have had, and sends whole views. If the truth is that this leader is deposed, the commit fails.
func (l *leader) overtake(b *batch) {
	if l.outrun <= l.state.view.Revision {
		return
	}
	const leap = 1 << 32
	l.config.Log.Warn("a node has a newer view than the store", "store", l.state.view.Revision, "node", l.outrun)
	b.Revision = l.outrun + leap
	b.head.LastKey = max(b.head.LastKey, uint64(b.Revision)) + leap
	for t := range topics {
		b.head.Horizons[t] = b.Revision
	}
}
