package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// A starting member cannot tell whether its disk was rolled back. It may have acknowledged entries and cast votes that it no
// longer remembers, and Raft is unsafe if it forgets either. So it has its peers fence any earlier process with its name
// (fence.go), and stays out of Raft until it has a log that covers its past. There are two ways to get one:
//
//   - A peer commits a write now, which takes both peers. That peer's log holds every committed
//     entry, and all that this member ever acknowledged to the present leader. Neither peer has stood
//     for a later term, so this member has voted in none.
//   - Both peers report their last entries, and neither leads. A committed entry was on two disks,
//     of which at most one is bad, so the most advanced of the three logs holds it. A candidate saves
//     its term before it asks for votes, so this member has voted in no term beyond the highest.
//
// The member adopts that log, and records a vote for itself in the highest term, so that it cannot vote twice in it. It
// keeps its identity, so etcd's membership never changes and an interrupted recovery cannot leave the cluster a member
// short. When only one peer answers, resume.go takes over.

const (
	statusPath = "/gridline/log-status"
	imagePath  = "/gridline/image"

	statusTimeout = 15 * time.Second // a peer reads its whole database before it answers
	probeTimeout  = 2 * time.Second
	copyTimeout   = 5 * time.Minute
)

// A logStatus is a member's description of the log on its disk.
type logStatus struct {
	Current bool     // it has just committed a write; nothing else is filled in
	Damage  string   // why its files cannot be used
	Last    position // zero for an empty or damaged disk
	Term    uint64

	// From a member that is out of Raft.
	Name        string
	Run         uint64
	EarlierRuns []uint64 // with which this process has taken part
	Waiting     bool     // to resume with its one peer
	Revision    int64    // the highest among its rows

	peer   string // empty for this member
	begins uint64 // the generation that the adopted log is to begin, if any
	err    error
}

// A position is the term and index of a log's last entry.
type position struct{ Term, Index uint64 }

func (p position) before(q position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

var errAllDamaged = errors.New("no coordinator has an undamaged copy of etcd's data")

// recover makes the member's folder safe to start from.
func (e *Embedded) recover(ctx context.Context) error {
	e.disk.Lock()
	err := finishInstall(e.config.Dir)
	e.disk.Unlock()
	if err != nil {
		return err
	}
	own := e.inspect()
	if len(e.config.Peers) == 1 {
		return e.catchUp(ctx, own)
	}
	if own.Damage != "" {
		e.config.Log.Warn("etcd's data is damaged, and will be replaced", "damage", own.Damage)
	}
	e.generation.Store(own.Term >> generationShift)
	ctx, recovered := context.WithCancelCause(ctx)
	defer recovered(nil)
	e.attempt.Lock()
	e.recovered = func() { recovered(errRecovered) }
	e.attempt.Unlock()

	began := time.Now()
	nextWarning := began.Add(3 * time.Second)
	for wait := 20 * time.Millisecond; ctx.Err() == nil; wait = min(2*wait, 250*time.Millisecond) {
		err := e.tryToRecover(ctx, own, began)
		if errors.Is(err, errAllDamaged) {
			return err
		}
		if ctx.Err() == nil && time.Now().After(nextWarning) {
			e.config.Log.Warn("waiting for other coordinators, to compare logs", "error", err)
			nextWarning = time.Now().Add(30 * time.Second)
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	if !errors.Is(context.Cause(ctx), errRecovered) {
		return ctx.Err()
	}
	return nil
}

var errRecovered = errors.New("the member has a safe log")

// finishRecovery makes recover return. The caller holds e.attempt.
func (e *Embedded) finishRecovery() {
	e.recovered()
	e.recovered = nil
	e.waitingFor.Store(nil)
	e.setObstacle("")
}

// tryToRecover makes one attempt with the peers that answer. It settles for one peer only when the other is overdue.
func (e *Embedded) tryToRecover(ctx context.Context, own logStatus, began time.Time) (err error) {
	// Of two members that wait for each other, the one that decides may hurry, unless it needs the third.
	awaited := e.waitingFor.Load()
	peers := e.survey(ctx, awaited == nil || *awaited > e.config.Name && e.Obstacle() == "")
	peer, decides := partnerAmong(peers, e.config.Name, time.Since(began) >= e.config.Election)
	e.attempt.Lock()
	defer e.attempt.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	switch {
	case len(peers) == 2:
		e.waitingFor.Store(nil)
		e.forced.Store(false)
		e.setObstacle("")
		if err = e.register(ctx, peers); err == nil {
			err = e.catchUp(ctx, own)
		}
	case peer != "":
		if before := e.waitingFor.Swap(&peer); before == nil || *before != peer {
			e.setObstacle("")
		}
		if !decides {
			return fmt.Errorf("only %s answers", peer)
		}
		err = e.resumeWith(ctx, own, peer)
	default:
		e.waitingFor.Store(nil)
		e.setObstacle(awaitingPeers)
		return errors.New("not all of them answer")
	}
	if err == nil {
		e.finishRecovery()
	}
	return err
}

// partnerAmong returns the peer with which a member is to resume, if any, and whether the member is to take the steps now.
func partnerAmong(peers map[string]registrations, self string, overdue bool) (peer string, decides bool) {
	for name, r := range peers {
		if len(peers) == 1 && (overdue || r.WaitingFor == self) {
			return name, self < name && r.WaitingFor == self
		}
	}
	return "", false
}

func (e *Embedded) catchUp(ctx context.Context, own logStatus) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	answers := make(chan logStatus, len(e.config.Peers))
	for name := range e.config.Peers {
		if name != e.config.Name {
			go func() { answers <- e.fetchStatus(ctx, name) }()
		}
	}
	all := []logStatus{own}
	for len(all) < len(e.config.Peers) {
		s := <-answers
		if s.Current {
			return e.adopt(ctx, s)
		}
		all = append(all, s)
	}
	best, err := mostAdvanced(all)
	if err != nil || best.Last == (position{}) {
		return err // with three empty disks, the cluster is new
	}
	return e.adopt(ctx, best)
}

// mostAdvanced returns the first of the most up-to-date logs, with Term set to the highest term of all.
func mostAdvanced(all []logStatus) (logStatus, error) {
	best := all[0]
	term := uint64(0)
	damage := ""
	for _, s := range all {
		if s.err != nil {
			return s, s.err
		}
		if best.Last.before(s.Last) {
			best = s
		}
		term = max(term, s.Term)
		damage = max(damage, s.Damage)
	}
	if best.Last == (position{}) && damage != "" {
		return best, fmt.Errorf("%w: %s", errAllDamaged, damage)
	}
	best.Term = term
	return best, nil
}

// adopt makes the source's log this member's own.
func (e *Embedded) adopt(ctx context.Context, source logStatus) error {
	var stream io.ReadCloser
	var err error
	if source.peer == "" {
		r, w := io.Pipe()
		go func() { w.CloseWithError(e.writeImage(w)) }()
		stream = r
	} else if stream, err = e.get(ctx, source.peer, imagePath); err != nil {
		return err
	}
	defer stream.Close()
	if err := e.stage(stream, source); err != nil {
		return fmt.Errorf("copying etcd's log from %q: %w", source.peer, err)
	}
	e.config.Log.Debug("caught up with etcd's log", "from", source.peer, "current", source.Current)
	e.disk.Lock()
	defer e.disk.Unlock()
	return finishInstall(e.config.Dir)
}

func (e *Embedded) fetchStatus(ctx context.Context, peer string) logStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	s := logStatus{peer: peer}
	body, err := e.get(ctx, peer, statusPath)
	if err == nil {
		defer body.Close()
		err = json.NewDecoder(io.LimitReader(body, 1<<16)).Decode(&s)
	}
	s.err = err
	return s
}

func (e *Embedded) get(ctx context.Context, peer, path string) (io.ReadCloser, error) {
	return e.getWith(ctx, e.http, peer, path)
}

func (e *Embedded) getWith(ctx context.Context, client *http.Client, peer, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.config.Peers[peer]+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return nil, fmt.Errorf("%s: %s", peer, text)
	}
	return response.Body, nil
}

func (e *Embedded) serveStatus(w http.ResponseWriter, r *http.Request) {
	s, err := e.logStatus(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(s)
}

func (e *Embedded) logStatus(ctx context.Context) (logStatus, error) {
	member := e.running.Load()
	if member == nil {
		return e.inspect(), nil
	}
	if member.Server.Leader() == 0 {
		s := e.inspect()
		if s.Damage != "" {
			return s, errors.New(s.Damage) // it may only be in the middle of a write
		}
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// A member may apply an entry while it is still saving it, but it has saved the first write when it applies the second.
	for range 2 {
		if _, err := member.client.Put(ctx, Prefix+probeKey, e.config.Name); err != nil {
			return logStatus{}, fmt.Errorf("has a leader, but cannot commit: %w", err)
		}
	}
	return logStatus{Current: true}, nil
}

// inspect reads and checks the member's own files.
func (e *Embedded) inspect() logStatus {
	e.disk.RLock()
	defer e.disk.RUnlock()
	s := logStatus{Name: e.config.Name, Run: e.run.Load(), EarlierRuns: e.earlierRuns, Waiting: e.waitingFor.Load() != nil}
	folder := memberFolder(e.config.Dir)
	if folder.empty() {
		return s
	}
	log, err := folder.readLog()
	if err == nil && e.running.Load() == nil {
		if err = checkDatabase(folder.database(log), log, e.config.Peers); err == nil {
			s.Revision, err = newestRevision(folder.database(log), log, e.config.RevisionOf)
		}
	}
	if err != nil {
		s.Damage = err.Error()
		return s
	}
	s.Last = log.last()
	s.Term = log.state.GetTerm()
	return s
}

func (e *Embedded) serveImage(w http.ResponseWriter, _ *http.Request) {
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(copyTimeout))
	if e.writeImage(w) != nil {
		panic(http.ErrAbortHandler)
	}
}

// writeImage writes the member's database and then its log, so the log is at least as new as the database.
func (e *Embedded) writeImage(w io.Writer) error {
	if member := e.running.Load(); member != nil {
		database := member.Server.Backend().Snapshot()
		defer database.Close()
		log, err := memberFolder(e.config.Dir).readLog()
		if err != nil {
			return err
		}
		return writeImage(w, log, database.Size(), database)
	}
	log, database, err := e.openFiles()
	if err != nil {
		return err
	}
	defer database.Close()
	info, err := database.Stat()
	if err != nil {
		return err
	}
	return writeImage(w, log, info.Size(), database)
}

// openFiles holds the lock only to open them, so that a stalled peer cannot keep this member from starting.
// A start meanwhile is harmless: it is on a new copy, and the receiver checks what it gets.
func (e *Embedded) openFiles() (*raftLog, *os.File, error) {
	e.disk.RLock()
	defer e.disk.RUnlock()
	folder := memberFolder(e.config.Dir)
	log, err := folder.readLog()
	if err != nil {
		return nil, nil, err
	}
	database, err := os.Open(folder.database(log))
	return log, database, err
}
