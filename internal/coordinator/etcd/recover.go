package etcd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/platform/node"
)

// A member may enter Raft only with a log that has everything which it ever acknowledged, and its disk may have lost some of that. Package quorum
// decides whose log it takes, and this file takes the steps. The member fetches an image, which is a copy of a member's log and database, stages the
// image in a temporary folder, and installs it in place of its own log. It keeps its identity for as long as it is a voter (voters.go).

const warnInterval = 30 * time.Second

var (
	// ErrSuperseded means that the peers have registered another process under this member's name.
	ErrSuperseded = fmt.Errorf("%w: another process has been started as this coordinator; "+
		"starting this one again would take the name from it", node.ErrSuperseded)

	errDamagedAlone = errors.New("the only copy of etcd's data is damaged")
)

// startAlone starts a member that has no peers, on a checked copy of its own files.
func (e *Embedded) startAlone(ctx context.Context) error {
	if err := e.install(); err != nil {
		return err
	}
	log, _ := e.inspect()
	if log.Damage != "" {
		return fmt.Errorf("%w: %s", errDamagedAlone, log.Damage)
	}
	if log.Last != (quorum.Position{}) {
		if err := e.takeLog(ctx, quorum.Step{From: e.config.Name}); err != nil {
			return err
		}
		if err := e.install(); err != nil {
			return err
		}
	}
	return e.enterRaft(quorum.Status{})
}

// takeSteps carries out the steps that the member's state machine decides on, until the member has to stop.
func (e *Embedded) takeSteps(ctx context.Context) error {
	if err := e.awaitDisk(ctx); err != nil {
		return err
	}
	if err := e.open(); err != nil {
		return err
	}
	for {
		led, leads := false, false
		member := e.running.Load()
		if member != nil {
			if member.stopped() {
				return ErrStopped
			}
			leader := member.Server.Leader()
			led, leads = leader != 0, leader == member.Server.MemberID()
			e.learnCluster(ctx)
		}
		var step quorum.Step
		e.decide(func(m *quorum.Member, now time.Duration) { step = m.Next(now, led, leads) })

		var failure, err error
		switch step.Action {
		case quorum.Wait:
		case quorum.Alarm:
			if time.Since(e.warned) > warnInterval {
				e.warned = time.Now()
				e.config.Log.Error(e.Obstacle())
			}
		case quorum.Leave:
			last := e.leaveRaft()
			e.decide(func(m *quorum.Member, _ time.Duration) { m.Left(last) })
			err = e.open()
		case quorum.Start:
			if err = e.enterRaft(e.status()); err == nil {
				e.done(step, quorum.Log{}, nil)
			}
		case quorum.Superseded:
			err = ErrSuperseded
		case quorum.SaveVote:
			failure = e.saveVote(step.Generation)
			e.done(step, quorum.Log{}, failure)
		default:
			failure = e.takeLog(ctx, step)
			err = e.install()
			log, _ := e.inspect()
			if err := checkKnown(log); err != nil {
				return err
			}
			e.done(step, log, errors.Join(failure, err))
		}
		if err == nil && failure != nil {
			err = e.awaitDisk(ctx)
		}
		if err != nil {
			return err
		}

		select {
		case <-time.After(e.stepInterval()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (e *Embedded) stepInterval() time.Duration { return e.config.Election / 30 }

func (e *Embedded) done(step quorum.Step, log quorum.Log, err error) {
	e.decide(func(m *quorum.Member, now time.Duration) { m.Done(now, step, log, err) })
	switch {
	case err != nil && time.Since(e.warned) > warnInterval:
		e.warned = time.Now()
		e.config.Log.Warn("cannot recover etcd's log yet", "error", err)
	case err == nil && step.Action == quorum.Begin:
		e.config.Log.Info("beginning a generation of etcd's log", "generation", step.Generation, "members", len(step.Holders), "voters", step.Membership.Voters, "from", step.From)
	}
}

var errNewerCluster = fmt.Errorf("%w: the cluster's upgrade has been finalized, and this program is too old for it: start the new program on this folder", ErrStopped)

// checkKnown stops a member whose log, be it its own or a copy, needs a newer program. It would otherwise pass for another cluster's.
func checkKnown(log quorum.Log) error {
	if log.Committed && log.Cluster == "" {
		return errNewerCluster
	}
	return nil
}

// open tells the member what its disk holds, and gives it a new run.
func (e *Embedded) open() error {
	if err := e.install(); err != nil {
		return err
	}
	if _, err := membershipOf(memberFolder(e.config.Dir).path("snap", "db"), e.config.Peers); errors.Is(err, errTooFewPeers) {
		// Stop here. The folder would otherwise pass for a damaged one, and two older folders could outvote it.
		return errTooFewPeers
	}
	log, generation := e.inspect()
	if err := checkKnown(log); err != nil {
		return err
	}
	if log.Damage != "" {
		e.config.Log.Warn("etcd's data is damaged, and will be replaced", "damage", log.Damage)
	}
	generation = max(generation, e.savedVote())
	e.decide(func(m *quorum.Member, now time.Duration) { m.Opened(now, rand.Uint64()|1, log, generation) })
	return nil
}

// inspect reads and checks the files of a member that is out of Raft, and describes its log or the damage. It also returns the
// generation of the Raft term in those files.
func (e *Embedded) inspect() (_ quorum.Log, generation uint64) {
	folder := memberFolder(e.config.Dir)
	if folder.empty() {
		return quorum.Log{}, 0
	}
	var found quorum.Log
	log, err := folder.readLog(false)
	if err == nil {
		err = checkDatabase(folder.database(log), log, e.config.Peers)
	}
	if err == nil {
		err = eachWrite(folder.database(log), log, func(row Row, committed bool) { e.noteWrite(&found, row, committed) })
	}
	if err == nil {
		found.Membership, err = membershipOf(folder.database(log), e.config.Peers)
	}
	if err != nil {
		return quorum.Log{Damage: err.Error()}, 0
	}
	found.Last = log.last()
	return found, quorum.GenerationOf(log.state.GetTerm())
}

// noteWrite notes in the description of a log which cluster it belongs to, if the row is the one that creates a cluster.
func (e *Embedded) noteWrite(log *quorum.Log, row Row, committed bool) {
	if e.config.ClusterOf != nil && row.Key == e.config.ClusterKey && (committed || !log.Committed) {
		log.Founding = quorum.Founding{Cluster: e.config.ClusterOf(row), Committed: committed}
	}
}

// learnCluster tells a member that is in Raft which cluster it belongs to, once that has been created.
func (e *Embedded) learnCluster(ctx context.Context) {
	if e.config.ClusterOf == nil || e.status().Committed {
		return
	}
	if rows, _ := e.ReadLocal(ctx, e.config.ClusterKey); len(rows) > 0 {
		cluster := e.config.ClusterOf(rows[0])
		e.decide(func(m *quorum.Member, _ time.Duration) { m.Founded(cluster) })
	}
}

// takeLog stages a checked copy of a peer's files, or of the member's own. install then puts it in their place.
func (e *Embedded) takeLog(ctx context.Context, step quorum.Step) (err error) {
	switch {
	case step.Action == quorum.Join:
		step.From, err = e.register(ctx, step)
	case step.Action == quorum.Begin && step.Last == quorum.Position{}:
		step.Last, err = e.bootstrap()
	}
	if err != nil {
		return err
	}
	image, err := e.openImage(ctx, step.From)
	if err == nil {
		defer image.Close()
		err = e.stage(image, step)
	}
	if err != nil {
		return fmt.Errorf("copying from %s: %w", step.From, err)
	}
	return nil
}

func (e *Embedded) openImage(ctx context.Context, member string) (io.ReadCloser, error) {
	if member != e.config.Name {
		return e.fetchImage(ctx, member)
	}
	r, w := io.Pipe()
	go func() { w.CloseWithError(e.writeImage(w)) }()
	return r, nil
}

func (e *Embedded) install() error {
	e.disk.Lock()
	defer e.disk.Unlock()
	return finishInstall(e.config.Dir)
}

// writeImage writes the member's image. It takes the database before the log, so that the log is at least as new as the database.
func (e *Embedded) writeImage(w io.Writer) error {
	log, size, database, err := e.openFiles()
	if err != nil {
		return err
	}
	defer database.Close()
	return writeImage(w, log, size, database)
}

type databaseReader interface {
	io.WriterTo
	io.Closer
}

// openFiles reads the member's log and opens its database. It holds the lock only for that, so that a slow peer cannot keep this
// member from starting. A start during the copy is harmless, since the receiver checks what it gets.
func (e *Embedded) openFiles() (_ *raftLog, size int64, _ databaseReader, _ error) {
	e.disk.RLock()
	defer e.disk.RUnlock()
	folder := memberFolder(e.config.Dir)
	if member := e.running.Load(); member != nil {
		if member.stopped() {
			return nil, 0, nil, ErrStopped
		}
		database := member.Server.Backend().Snapshot()
		log, err := folder.readLog(true)
		if err != nil {
			return nil, 0, nil, errors.Join(err, database.Close())
		}
		return log, database.Size(), database, nil
	}
	log, err := folder.readLog(false)
	if err != nil {
		return nil, 0, nil, err
	}
	info, err := os.Stat(folder.database(log))
	if err != nil {
		return nil, 0, nil, err
	}
	database, err := os.Open(folder.database(log))
	return log, info.Size(), database, err
}
