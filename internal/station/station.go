// Package station is the logic of a roadside station.
//
// A station has two jobs. Its router takes readings from senders, and forwards them in batches to the leaders
// of the groups that own their slots (package router). And as a member of a few groups, it applies their
// logs to ledgers and archives their frames (member.go, checkpoints.go). Where it leads a group, it also
// commits batches, seals seconds and delivers frames (leader.go, seal.go, speculative.go). The leader of a log that
// was stopped for a successor only settles its last seconds (predecessor.go).
//
// A leader has parts that own their state, and reach the rest only through what they are configured with:
//
//	proposer     batches on their way into the log
//	lookups      batches that came after their seal
//	observed     what a frame will not show: outages, readings that were shed or refused, and a silent home
//	stragglers   routers for which a seal waits
//	transfers    slots that the coordinator's plan moves
//	delivery     frames on their way to the mergers
//
// The router and the leaders exchange readings only in messages, even within one station (batches.go).
//
// All this work is done in rounds, a few each second (package rounds). A station
// whose work waits too long sheds some, so that its rounds stay on time (package admission).
package station

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/archive"
	"github.com/gridline/gridline/internal/station/delivery"
	"github.com/gridline/gridline/internal/station/metrics"
	"github.com/gridline/gridline/internal/station/replica"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/router"
)

// Config is what a Station needs.
type Config struct {
	ID   city.StationID
	Env  node.Env
	Disk disk.Folder
	Run  uint64 // random, and different each time that the station starts
	// Secret is random too. Unlike Run, no other node can work it out.
	Secret uint64

	Log     *slog.Logger          // optional
	Metrics prometheus.Registerer // optional

	// Site and ReplacedSite are as in replica.Config.
	Site         uint64
	ReplacedSite func() uint64

	// Notary is nil without TLS.
	Notary trust.Notary

	// Collect, if set, is called at the start of each round and just before each seal, and may call Offer.
	Collect func(node.Now)
	// HeartbeatNow, if set, has the next heartbeat sent at once.
	HeartbeatNow func()
	// Leased, if set, reports whether the station may add to a log that it leads.
	Leased func(now node.Now, group city.StationID, epoch uint32) bool
	// LeaseAge, if set, says how old the station's last lease from a coordinator is. Otherwise that is taken to be new.
	LeaseAge func(node.Now) time.Duration
	// HomeTime, if set, returns the second that this lease names for a group's transferred slots, or 0.
	HomeTime func(home city.StationID) reading.Second
	// Usage, if set, lets the station refuse what it has no capacity for.
	Usage func(node.Now) node.Usage
	// CPUTime, if set, lets the station give up packing a frame that takes too long, and tell its own work from a wait for a core.
	CPUTime func() time.Duration
	// IdleTime, if set, says for how long the cores that the station shares have had nothing to do.
	IdleTime func() time.Duration
}

// A Station is a node.Role, and an ingest.Station.
type Station struct {
	Config
	name     string
	view     *view.View // nil until the first ApplyView, as are archive, schedule and router
	outdated *view.View // a view that was too old to start from
	host     *replica.Host
	archive  *archive.Archive
	metrics  *metrics.Metrics

	schedule  *rounds.Schedule
	centre    clustertime.Centre
	router    *router.Router
	admission admission.Controller
	meter     admission.Meter
	decoding  admission.Bucket // of readings in JSON

	members  []*member // in order of group
	delivery *delivery.Sender
	replies  acks.Replies
	loopback []wire.Message // sent by the station to itself
	syncAt   time.Duration  // when the archive is next synced
	load     load
	overruns []wire.Overrun     // those that the view does not show yet
	forks    []wire.DroppedFork // likewise

	seeking    bool // the last heartbeat was in search of a leading coordinator
	unanswered int  // heartbeats in a row that were in search of a leading coordinator, until the station was superseded

	wakeAt   time.Duration // when Advance should be called next, or 0
	roundCPU time.Duration // CPUTime when the round began
}

// Open reads the station's disk.
func Open(c Config) (*Station, error) {
	s := &Station{Config: c, name: c.ID.Name(), metrics: metrics.New(c.Metrics)}
	s.Log = cmp.Or(s.Log, slog.New(slog.DiscardHandler))
	s.meter.Usage, s.admission.IdleTime = c.Usage, c.IdleTime
	logs, err := c.Disk.Sub("logs")
	if err != nil {
		return nil, fmt.Errorf("folder for logs: %w", err)
	}
	s.host, err = replica.Open(replica.Config{
		Self: c.ID, Env: c.Env, Disk: logs, Run: c.Run, Log: s.Log, Join: s.join, NewestSecond: s.newestSecond, Site: c.Site, ReplacedSite: c.ReplacedSite,
		Notary:     c.Notary,
		MustReport: s.mustReport,
		LastSaved:  s.lastSaved,
		Witnesses:  func(group city.StationID) []string { return node.CommitWitnesses(s.view, group) },
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// ApplyView follows the view's groups and its plan.
func (s *Station) ApplyView(now node.Now, v *view.View, u *view.Update) {
	if s.view == nil {
		if s.host.Outdates(v) {
			s.outdated = v
			s.Log.Warn("waiting for a view that is as new as this station's logs", "revision", v.Revision)
			return
		}
		if err := s.start(now, v); err != nil {
			s.Env.Fail(err)
			return
		}
	}
	s.router.ApplyPlan(now, u.Plan)
	s.router.ApplyGroups(now, u.Groups.Put)
	s.host.ApplyView(now, v, u)
	s.noteOverruns(u.Groups.Put)
	s.noteDroppedForks(u.Groups.Put)
	if len(u.Groups.Put)+len(u.Groups.Drop) > 0 {
		s.archive.FollowView()
	}
	if len(u.Plan.Put)+len(u.Plan.Drop)+len(u.Groups.Put)+len(u.Groups.Drop) > 0 {
		for _, m := range s.members {
			if m.leader != nil {
				m.leader.reconcileSoon(now)
			} else if m.log.Leading() && !m.awaitsBootstrap() {
				m.Lead(now, true)
			}
		}
	}
}

func (s *Station) start(now node.Now, v *view.View) error {
	frames, err := s.Disk.Sub("frames")
	if err != nil {
		return fmt.Errorf("folder for frames: %w", err)
	}
	if s.archive, err = archive.Open(frames, s.Env, s.ID, v); err != nil {
		return err
	}
	s.view = v
	s.archive.CPUTime, s.archive.Withholds, s.archive.Votes = s.CPUTime, s.withholds, s.host.Votes
	s.delivery = delivery.New(delivery.Config{
		Env: s.Env, City: v.City, Log: s.Log, CPUTime: s.CPUTime, Delivered: s.metrics.Delivered, Undelivered: s.metrics.Undelivered,
		MayNote: s.mayNote,
		Serves:  s.serves,
	})
	s.schedule = rounds.New(now, v, s.ID)
	s.router = router.New(router.Config{
		Self:         s.name,
		Run:          s.Run,
		Secret:       s.Secret,
		Env:          s.Env,
		View:         v,
		Schedule:     s.schedule,
		ForwardLocal: func(now node.Now, f *wire.Forward) { s.receiveForward(now, s.name, f) },
		QueueLimit:   s.forwardQueueLimit,
		Strained:     func() bool { return !s.admission.HasRoomForThePast() },
		KnowsTime:    s.knowsTime,
		Answered:     s.metrics.Answered,
	})
	if s.HeartbeatNow != nil {
		s.HeartbeatNow() // to learn the time at the centre
	}
	s.syncAt = now.Mono + time.Duration(s.Run%uint64(s.syncEvery()))
	return nil
}

// Receive implements node.Logic.
func (s *Station) Receive(now node.Now, from string, m wire.Message) {
	if s.view == nil {
		return
	}
	s.noteWitness(from, m)
	for l := range s.leaders {
		l.observed.NoteHeard(now, from)
	}
	switch m := m.(type) {
	case *wire.Forward:
		s.receiveForward(now, from, m)
	case *wire.Acks:
		s.router.ReceiveAcks(now, from, m)
	case *wire.Lookup:
		s.receiveLookup(now, m)
	case *wire.DirectoryReply:
		s.router.ReceiveDirectory(now, m)
	case *wire.Ping:
		s.Env.Send(from, &wire.Pong{})
	case *wire.CentreTime:
		s.centre.Sample(now, m.Millis)
	case *wire.TransferRequest:
		if l := s.leaderOfEpoch(m.Offer.To); l != nil {
			if s.view.Partial() && l.transfers.IsBehind(m) && s.HeartbeatNow != nil {
				s.HeartbeatNow() // the reply brings a partial view up to the newest revision
			}
			l.transfers.ReceiveOffer(now, from, m)
		}
	case *wire.TransferNote:
		s.receiveTransferNote(from, wire.CommitNote(*m))
	case *wire.TransferReply:
		if l := s.leaderOfEpoch(m.Ack.To); l != nil {
			l.transfers.ReceiveAck(now, from, m.Ack)
		}
	default:
		if !s.delivery.Receive(now, from, m) && !s.archive.Receive(now, from, m) {
			s.host.Receive(now, from, m)
		}
	}
}

// Lost implements node.Logic.
func (s *Station) Lost(now node.Now, peer string) {
	if s.view == nil {
		return
	}
	s.host.Lost(now, peer)
	s.router.Lost(now, peer)
	for l := range s.leaders {
		l.observed.NoteLost(peer)
	}
	s.delivery.Lost(now, peer)
}

// Advance implements node.Logic.
func (s *Station) Advance(now node.Now) time.Duration {
	if s.view == nil {
		return time.Second
	}
	if s.noteDelay(now); s.admission.Overloaded() {
		s.host.BackOff(now)
	}
	s.receiveLoopback(now)
	s.advanceRound(now)
	s.router.Advance(now)
	for _, m := range s.members {
		m.lookups.Search(now, s.admission.Idle())
		m.askWitnesses(now)
	}
	for l := range s.leaders {
		l.advance(now)
	}
	sleep := s.host.Advance(now)
	s.sendAcks(now)
	sleep = min(sleep, s.archive.Advance(now))

	wake := min(s.schedule.ForwardAt, s.schedule.CommitAt, s.schedule.CloseAt, s.schedule.SealAt, s.router.Wake())
	for l := range s.leaders {
		wake = min(wake, l.wake)
	}
	for _, m := range s.members {
		wake = min(wake, m.lookups.Wake(now))
	}
	if len(s.loopback) > 0 {
		sleep = 0
	}
	sleep = max(0, min(sleep, wake-now.Mono))
	s.wakeAt = now.Mono + sleep
	return sleep
}

// noteDelay tells admission control, once, of a timer that is later than the station's own work can explain.
func (s *Station) noteDelay(now node.Now) {
	late := now.Mono - s.wakeAt
	if s.wakeAt == 0 || late <= onTime {
		return
	}
	if s.CPUTime != nil {
		late -= s.CPUTime() - s.roundCPU
	}
	s.admission.NoteDelay(now, late)
	s.wakeAt = 0
}

// Healthy returns nil once the station's clock is not slow, it votes in each of its groups, each has a leader, and it has their old frames.
func (s *Station) Healthy(now node.Now) error {
	if s.view == nil {
		return errors.New("waiting for the coordinators")
	}
	if err := errors.Join(s.centre.Healthy(now), s.host.Healthy(now)); err != nil {
		return err
	}
	for _, m := range s.members {
		if m.awaitsBootstrap() {
			return fmt.Errorf("group %d: waiting for the coordinators to record its new log", m.log.ID)
		}
	}
	return s.archive.Restored()
}

// Close releases the logs' files. No background work may be running.
func (s *Station) Close() error { return s.host.Close() }

// send sends a message, which must not change, to a station that may be this one.
func (s *Station) send(to string, m wire.Message) {
	if to == s.name {
		s.loopback = append(s.loopback, m)
	} else {
		s.Env.Send(to, m)
	}
}

// receiveLoopback takes the messages that one of the station's groups has sent to another.
func (s *Station) receiveLoopback(now node.Now) {
	messages := s.loopback
	s.loopback = nil
	for _, m := range messages {
		s.Receive(now, s.name, m)
	}
}
