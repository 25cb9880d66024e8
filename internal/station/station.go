// Package station is the logic of a station.
//
// A station has three jobs:
//
//   - Its router takes readings from senders, and forwards them in batches to the groups that own their slots (intake.go).
//     A batch is passed on until it reaches the writer of the epoch that holds its second (route.go).
//   - Where it is the writer, it appends batches to the pair's log, acknowledges them once both disks have them, and seals
//     each second when its grace ends (writer.go, seal.go, observed.go). It also lends and takes fractions of hot cells (loans.go),
//     and takes shards over from other groups (shards.go).
//   - It keeps the frames of its groups (frames.go), with the digests that prove them (chains.go), and its log answers
//     resends of sealed seconds (lookups.go, logcopy.go) until it is cut (cut.go). It counts as a copy only for what it has synced (durable.go).
//
// With a late_s, a writer also logs readings that have missed their own second's seal (delayed.go). Members keep all that arrived in
// each second (arrivals.go), and the writer has an index of that (past.go), by which it drops repeats (judge.go).
//
// Package pair decides who the writer is, and what is durable. Only the writer reads the entries, unless a frame is missing.
// All this work is done in rounds, a few each second (round.go).
//
// # Words
//
// Besides the words of the glossary and of docs/replication.md, this package uses these:
//   - Three types nest. A group is the station's part in one group, a seat its part in one of that group's epochs, and a writer
//     its state while it writes that epoch.
//   - An entry is one record of the pair's log. A period is a few consecutive seconds whose entries are compressed together, so
//     that a second can be decoded only with the earlier seconds of its period.
//   - A second is open while it takes readings, closed once it takes no more, and sealed, or final, once the backup has confirmed
//     its digest. An epoch is closed once the coordinators have settled which seconds it has.
//   - An epoch is at rest if it gets no more frames, because it is closed or because its close waits for an absent node. A
//     station has finished such an epoch once it has synced every frame that it can make of it.
//   - A digest is the SHA-256 of a second's frame. An epoch's digests form a hash chain, and a link is the chain's head as of one
//     second. The record is the newest link that the coordinators have stored.
//   - Seconds in doubt are given up when an operator says that the disks which could settle them will not return.
//   - The horizon is the resend horizon, or the oldest second within it.
//   - A group's past is its writer's index of saved readings, with the set of seconds that the index covers.
//   - A block is a square of neighbouring cells, and a place is one cell of a block. A batch has the readings of one block
//     (package packed). It is checked once its Check method has passed.
//   - A lot counts some delayed readings of one second that were shed, and names a few of them, its witnesses. An epoch's
//     witnesses are something else: the members that gave evidence while its close waited.
//   - A ladder epoch is one that release 0.9.0 wrote with several graces (package upgrade/ladder). Inherited seconds are older
//     still, and are in Raft logs.
package station

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/chain"
	"github.com/gridline/gridline/internal/station/copied"
	"github.com/gridline/gridline/internal/station/delivery"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/kept"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/metrics"
	"github.com/gridline/gridline/internal/station/pair"
	"github.com/gridline/gridline/internal/station/repeats"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/router"
)

// Config is what a Station needs.
type Config struct {
	ID      city.StationID
	Env     node.Env
	Disk    disk.Folder
	Run     uint64 // as in the process's view.Node
	Secret  uint64 // random too, and known to no other node
	Machine machine.ID
	FateOf  func(run uint64, at machine.ID) machine.Fate // says what has become of an earlier process of this station; optional

	Log     *slog.Logger          // optional
	Metrics prometheus.Registerer // optional

	// IndexMemory, if set, replaces MostIndexMemory as the bytes that the indexes of saved readings may take in memory.
	IndexMemory int

	// Collect, if set, is called at the start of each round and just before each seal, and may call Offer.
	Collect func(node.Now)
	// Nap, if set, keeps all but urgent messages from waking the station until a time (naps.go). The caller must hand the station
	// the messages that have waited before it next calls Advance.
	Nap func(until time.Duration)
	// HeartbeatNow, if set, has the next heartbeat sent at once.
	HeartbeatNow func()
	// Usage, if set, lets the station refuse what it has no capacity for.
	Usage func(node.Now) node.Usage
	// CPUTime, if set, lets the station give up packing a frame that takes too long, and tell its own work from a wait for a core.
	CPUTime func() time.Duration
	// IdleTime, if set, says for how long the cores that the station shares have had nothing to do.
	IdleTime func() time.Duration
	// Weigh, if set, asks for weight times an ordinary share of those cores.
	Weigh func(weight float64)
}

// A Station is a node.Role, and an ingest.Station.
type Station struct {
	Config
	oldData
	name    string
	metrics *metrics.Metrics
	view    *view.View // nil until the first ApplyView, which also makes the stores and the router below

	host     *pair.Host
	frames   *framestore.Store
	arrivals *framestore.Store
	indexes  *repeats.Folder
	chains   *chain.Store
	copied   *copied.Store
	delivery *delivery.Sender

	schedule  *rounds.Schedule
	centre    clustertime.Centre
	router    *router.Router
	admission admission.Controller
	meter     admission.Meter
	lotBudget router.LotBudget

	groups           []*group // in order of id
	replies          acks.Replies
	suppliers        suppliers
	naps             naps
	sources          sources
	load             load
	refusals         refusals
	seatsDue         int           // how many groups wait for this station to take a seat, by the coordinators' last grant
	toldToShed       bool          // by the last grant, this station and another member of one of its groups are short of disk space
	askedToShedUntil time.Duration // other stations' routers shed readings at this station's request until then

	syncAt   time.Duration // when the stores are next synced
	retryAt  time.Duration // when the digests are next synced, after a failed write
	wakeAt   time.Duration // when Advance should be called next, or 0
	roundCPU time.Duration // CPUTime when the round began
	buffer   []byte        // for a frame that is being checked
	shares   []frame.Share // memory for that frame's decoded shares
}

// LogFolder is the folder of the pair's log, within a station's.
const LogFolder = "logs"

// Open reads the station's log. The other stores are opened with the first view, since they need the city's settings.
func Open(c Config) (*Station, error) {
	s := &Station{Config: c, name: c.ID.Name(), metrics: metrics.New(c.Metrics)}
	s.Log = cmp.Or(s.Log, slog.New(slog.DiscardHandler))
	if s.HeartbeatNow == nil {
		s.HeartbeatNow = func() {}
	}
	s.suppliers.forget()
	s.meter.Usage, s.admission.IdleTime = c.Usage, c.IdleTime
	folder, err := c.Disk.Sub(LogFolder)
	frames, other := c.Disk.Sub("frames")
	if err := errors.Join(err, other); err != nil {
		return nil, fmt.Errorf("folder for the log: %w", err)
	}
	if err := s.openOldLogs(folder, frames); err != nil {
		return nil, err
	}
	s.host, err = pair.Open(pair.Config{
		Folder: folder, Station: c.ID, Run: c.Run, Machine: c.Machine, FateOf: c.FateOf, Env: c.Env, HeartbeatNow: s.HeartbeatNow,
		Digest: s.digest, MayBeSealed: ledger.IsAttended, Standalone: s.standalone, Keep: ledger.MaxPeriod, Needs: s.oldestNeeded, Crowded: s.admission.Crowded,
	})
	return s, err
}

// start opens the stores, and makes the parts of the station that need a view.
func (s *Station) start(now node.Now, v *view.View) error {
	frames, err := s.Disk.Sub("frames")
	digests, other := s.Disk.Sub("digests")
	arrivals, third := s.Disk.Sub("arrivals")
	indexes, fourth := s.Disk.Sub("spool") // Opening the indexes empties this folder, also of what 0.9.0 has left there.
	copies, fifth := s.Disk.Sub("copies")
	unknown, sixth := s.Disk.Sub("kept")
	if err := errors.Join(err, other, third, fourth, fifth, sixth); err != nil {
		return fmt.Errorf("folders for frames: %w", err)
	}
	if s.frames, err = framestore.Open(framestore.Frames, frames, s.Env, s.ID, v); err != nil {
		return err
	}
	if s.arrivals, err = framestore.Open(arrivalsKind{}, arrivals, s.Env, s.ID, v); err != nil {
		return err
	}
	if s.indexes, err = repeats.Open(indexes, s.Env, s.Secret); err != nil {
		return err
	}
	if s.chains, err = chain.Open(digests, s.Env); err != nil {
		return err
	}
	if s.copied, err = copied.Open(copies, s.Env); err != nil {
		return err
	}
	queue, err := kept.Open(unknown, s.Env)
	if err != nil {
		return err
	}
	s.view, s.frames.WillMake = v, s.willMake
	s.startOldData(v)
	s.frames.CPUTime, s.frames.Chain, s.frames.Votes = s.CPUTime, (*recordedChains)(s), s.votes
	s.arrivals.Needed, s.arrivals.Chain, s.arrivals.Votes = s.ladder.Needed, (*recordedChains)(s), s.votes
	s.frames.Finished, s.arrivals.Finished = s.hasFinished, s.hasFinished
	s.delivery = delivery.New(delivery.Config{
		Env: s.Env, City: v.City, Log: s.Log, CPUTime: s.CPUTime, Delivered: s.metrics.Delivered, Undelivered: s.metrics.Undelivered,
	})
	s.schedule = rounds.New(now, v, s.ID)
	s.router = s.newRouter(queue)
	s.noteLeader(now)
	s.syncAt = now.Mono + time.Duration(s.Run%uint64(s.syncEvery()))
	s.HeartbeatNow() // No epoch can name this process before the coordinators know its folder.
	return nil
}

// ApplyView follows the view's epochs and its plan.
func (s *Station) ApplyView(now node.Now, v *view.View, u *view.Update) {
	if s.view == nil {
		if err := s.start(now, v); err != nil {
			s.Env.Fail(err)
			return
		}
	}
	s.router.ApplyPlan(now, u.Plan)
	s.router.ApplyGroups(now, u.Groups.Put)
	if len(u.Groups.Put)+len(u.Groups.Drop) > 0 || u.Cluster != nil {
		s.ladder.ApplyView(v)
		s.followGroups(now, u.Groups)
		s.suppliers.forget()
		s.frames.FollowView()
		s.old.FollowView(v)
		s.arrivals.FollowView()
		for _, g := range s.groups {
			if _, changed := u.Groups.Put[g.id]; changed { // A new member can copy an epoch's last frames once they are recorded.
				g.advertise()
			}
		}
	}
	if len(u.Homes.Put) > 0 {
		s.schedule.FollowHomes()
		s.router.FollowHomes()
		for _, g := range s.groups {
			g.forgetReleases()
		}
	}
	if len(u.Plan.Put)+len(u.Plan.Drop)+len(u.Homes.Put) > 0 {
		for w := range s.writers {
			w.followHomes()
			w.tracker.Shards = w.shards
			w.followPlan(now)
		}
	}
}

// Receive implements node.Logic.
func (s *Station) Receive(now node.Now, from string, m wire.Message) {
	if s.view == nil || s.view.Bans(from) {
		return
	}
	for w := range s.writers {
		w.tracker.NoteHeard(now, from)
		w.home.NoteHeard(now, from)
	}
	switch m := m.(type) {
	case *wire.Pair:
		if id, ok := city.StationNamed(from); ok {
			s.host.Receive(now, id, m)
		}
	case *wire.Grant:
		if _, isStation := city.StationNamed(from); !isStation {
			s.host.Grant(now, &m.Grant)
			s.router.NoteGrant(m)
			s.seatsDue, s.toldToShed = m.SeatsDue, m.Shed
			s.noteLeader(now)
		}
	case *wire.Forward:
		s.receiveForward(now, from, m)
		s.expectBatches(now)
		s.schedule.JoinNeighbours(now)
	case *wire.Lookup:
		s.route(now, m)
	case *wire.Acks:
		s.router.ReceiveAcks(now, from, m)
		s.expectAcks(now)
	case *wire.DirectoryReply:
		s.router.ReceiveDirectory(now, m)
		s.noteDirectory(now, m)
	case *wire.Ping:
		s.Env.Send(from, &wire.Pong{Run: s.Run})
	case *wire.Pong:
		for w := range s.writers {
			w.tracker.NotePong(from, m.Run)
			w.stragglers.NotePong(now, from)
		}
	case *wire.CentreTime:
		s.centre.Sample(now, m.Millis)
	case *wire.SubscribeFrames:
		s.host.TakeMergersTime(now, m.Clock)
		s.delivery.Receive(now, from, m)
	case *wire.Loans:
		s.receiveLoans(now, from, m)
	case *wire.Released:
		s.receiveReleased(now, from, m)
	case *wire.SealedFrame:
		s.receiveFrame(now, from, m)
	case *wire.FetchRequest:
		for w := range s.writers { // The request may be for a frame that has been delivered, and is not in the store yet.
			if w.group.id == m.Group && m.To > w.pushed() {
				w.pushFrames(now)
			}
		}
		s.frames.Receive(now, from, m)
	case *wire.ChainRequest:
		s.sendChain(from, m)
	case *wire.ChainReply:
		s.receiveChain(now, from, m)
	case *wire.HeldRequest:
		s.sendHeld(from, m)
	case *wire.HeldReply:
		s.receiveHeld(now, from, m)
	case *wire.LogRequest:
		s.sendLog(from, m)
	case *wire.LogReply:
		s.receiveLog(now, from, m)
	case *wire.SyncedRequest:
		s.Env.Send(from, &wire.SyncedReply{Series: m.Series, From: m.From, Through: s.syncedThrough(m)})
	case *wire.SyncedReply:
		s.noteSynced(from, m)
	default:
		_ = s.delivery.Receive(now, from, m) || s.frames.Receive(now, from, m) || s.arrivals.Receive(now, from, m) || s.old.Receive(from, m)
	}
}

// Lost implements node.Logic.
func (s *Station) Lost(now node.Now, peer string) {
	if s.view != nil {
		if id, ok := city.StationNamed(peer); ok {
			s.host.Lost(id)
		}
		for w := range s.writers {
			w.tracker.NoteLost(now, peer)
			w.home.NoteLost(peer)
			w.stragglers.NoteLost(peer)
		}
		s.router.Lost(now, peer)
		s.delivery.Lost(now, peer)
	}
}

// Advance implements node.Logic.
func (s *Station) Advance(now node.Now) time.Duration {
	if s.view == nil {
		return time.Second
	}
	s.noteDelay(now)
	s.followSeats(now)
	wake := rounds.Never
	s.advanceRound(now)
	s.router.Advance(now)
	for _, g := range s.groups {
		wake = min(wake, g.advanceDelayed(now))
	}
	for w := range s.writers {
		wake = min(wake, w.advance(now))
	}
	wake = min(wake, s.host.Advance(now))
	for _, g := range s.groups {
		g.lookups.Search(now, s.admission.Idle())
		wake = min(wake, g.lookups.Wake(now))
	}
	s.sendAcks(now)
	if s.replies.Waiting() {
		wake = min(wake, s.suppliers.acksAt)
	}
	if slices.ContainsFunc(s.groups, func(g *group) bool { return g.unprepared && g.past != nil }) && !s.awaitsSeal(now) {
		// This station's own router has just answered a question about a delayed batch, which can now go on.
		wake = now.Mono
	}
	s.ladder.Advance(now)
	wake = min(wake, now.Mono+s.frames.Advance(now), now.Mono+s.arrivals.Advance(now))
	s.chains.Advance(now, s.digestExpired)
	wake = min(wake, s.nextStep(), s.router.Wake())
	s.wakeAt = max(wake, now.Mono)
	s.nap(now)
	return s.wakeAt - now.Mono
}

// Close releases the station's files. No background work may be running.
func (s *Station) Close() error {
	err := s.host.Close()
	if s.view != nil {
		err = errors.Join(err, s.frames.Close(), s.arrivals.Close())
	}
	for _, g := range s.groups {
		if g.past != nil {
			g.past.index.Release()
		}
	}
	return err
}

// findGroup returns nil unless the station has a part in the group.
func (s *Station) findGroup(id city.StationID) *group {
	if at := slices.IndexFunc(s.groups, func(g *group) bool { return g.id == id }); at >= 0 {
		return s.groups[at]
	}
	return nil
}

// seats yields the station's seat in each epoch that names it.
func (s *Station) seats(yield func(*seat) bool) {
	for _, g := range s.groups {
		for _, seat := range g.seats {
			if !yield(seat) {
				return
			}
		}
	}
}

// writers yields the writer of each epoch that this station writes.
func (s *Station) writers(yield func(*writer) bool) {
	for seat := range s.seats {
		if seat.writer != nil && !yield(seat.writer) {
			return
		}
	}
}
