// Package station is the logic of a roadside station.
//
// A station plays two parts. As a hearer it takes readings from senders, packs them into parcels,
// and forwards each parcel to the leader of the group that owns its slots (hear.go, routes.go,
// forward.go). As a member of a few groups it applies their logs to ledgers and keeps their
// frames (member.go); where it leads, it also commits parcels, seals seconds, delivers frames
// and follows the coordinator's plan (lead.go, ahead.go, verdicts.go, deliver.go, loans.go).
//
// The two parts meet only in messages, even within one station. A hearer keeps nothing on disk,
// and all that it believes about owners and leaders is a guess. It may send a parcel twice, or
// to the wrong place: only a ledger says saved or late, and only from what is committed.
//
// What a station costs is its wake-ups, messages and syncs, and hardly its readings. So all
// stations work in rounds, a few each second and at the same instants (rounds.go). One that
// is past its CPU or its uplink turns work away, so that its rounds stay on time (admission.go).
package station

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/archive"
	"github.com/gridline/gridline/internal/station/replica"
)

// Config is what a Station needs.
type Config struct {
	ID   city.StationID
	Env  node.Env
	Disk disk.Folder
	Run  uint64 // random, and different each time that the station starts

	Log     *slog.Logger          // optional
	Metrics prometheus.Registerer // optional

	// Collect, if set, is called at the start of each round, and may call Offer.
	Collect func(node.Now)
	// HeartbeatNow, if set, has the next report made at once.
	HeartbeatNow func()
	// Usage, if set, lets the station turn away what it has no capacity for.
	Usage func(node.Now) node.Usage
}

// A Station is a node.Role, and an ingest.Station.
type Station struct {
	Config
	name    string
	view    *view.View // nil until the first See
	host    *replica.Host
	archive *archive.Archive
	usage   usage
	metrics *metrics

	rounds     rounds
	hearer     hearer
	members    []*member // in order of group
	replies    postbag[wire.Acks]
	notes      []wire.Message // to itself
	followers  []*follower    // in order of name
	nextSecure time.Duration
	load       load
	admission  admission
}

// never is a time on the monotonic clock that does not come.
const never = time.Duration(1 << 62)

// Open reads the station's disk.
func Open(c Config) (*Station, error) {
	s := &Station{Config: c, name: c.ID.Name(), metrics: newMetrics(c.Metrics)}
	s.Log = cmp.Or(s.Log, slog.New(slog.DiscardHandler))
	s.hearer = newHearer(s)
	logs, err := c.Disk.Sub("logs")
	if err != nil {
		return nil, fmt.Errorf("folder for logs: %w", err)
	}
	s.host, err = replica.Open(replica.Config{Self: c.ID, Env: c.Env, Disk: logs, Run: c.Run, Log: s.Log, Join: s.join})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// ApplyView follows the view's groups and its plan.
func (s *Station) ApplyView(now node.Now, v *view.View, u *view.Update) {
	if s.view == nil {
		if s.host.Outdates(v) {
			s.Log.Warn("waiting for a view that is as new as this station's logs", "revision", v.Revision)
			return
		}
		if err := s.start(now, v); err != nil {
			s.Env.Fail(err)
			return
		}
	}
	s.hearer.routes.follow(u.Plan, s.second(now)+1)
	s.host.ApplyView(now, v, u)
	if len(u.Plan.Put)+len(u.Plan.Drop)+len(u.Groups.Put)+len(u.Groups.Drop) > 0 {
		for _, m := range s.members {
			if m.leader != nil {
				m.leader.reconsider(now)
			} else if m.log.Leading() && !m.awaitsRecord() {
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
	s.hearer.routes = newRoutes(v)
	s.rounds = newRounds(now, v.City)
	s.nextSecure = now.Mono + time.Duration(s.Run%uint64(s.secureEvery()))
	return nil
}

// Receive implements node.Logic.
func (s *Station) Receive(now node.Now, from string, m wire.Message) {
	if s.view == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Forward:
		s.takeForward(now, from, m)
	case *wire.Acks:
		s.hearer.takeVerdicts(now, from, m)
	case *wire.TransferRequest:
		if l := s.leaderOf(m.Offer.To.Group); l != nil {
			l.takeOffer(now, from, m)
		}
	case *wire.TransferReply:
		if l := s.leaderOf(m.Ack.To.Group); l != nil {
			l.takeReceipt(now, m.Ack)
		}
	case *wire.UpdateThinning:
		s.takeAmend(from, m)
	case *wire.SubscribeFrames:
		s.takeFollow(now, from, m)
	default:
		if _, fetch := m.(*wire.FetchRequest); fetch && s.strain(now) > fetchLimit {
			return // another member will be asked
		}
		if !s.archive.Receive(now, from, m) {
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
	s.hearer.lost(now, peer)
	s.dropFollower(peer)
}

// Advance implements node.Logic.
func (s *Station) Advance(now node.Now) time.Duration {
	if s.view == nil {
		return time.Second
	}
	s.readNotes(now)
	s.playRound(now)
	s.hearer.advance(now)
	for _, m := range s.members {
		if m.leader != nil {
			m.leader.advance(now)
		}
	}
	sleep := s.host.Advance(now)
	s.sendReplies(now)
	sleep = min(sleep, s.archive.Advance(now))

	wake := min(s.rounds.forwardAt, s.rounds.commitAt, s.hearer.wake, s.hearer.doubtAt)
	for _, m := range s.members {
		if m.leader != nil {
			wake = min(wake, m.leader.wake)
		}
	}
	if len(s.notes) > 0 {
		return 0
	}
	return max(0, min(sleep, wake-now.Mono))
}

// Healthy returns nil once the station votes in each of its groups, each has a leader, and it has their old frames.
func (s *Station) Healthy(node.Now) error {
	if s.view == nil {
		return errors.New("waiting for the coordinators")
	}
	if err := s.host.Healthy(); err != nil {
		return err
	}
	for _, m := range s.members {
		if m.awaitsRecord() {
			return fmt.Errorf("group %d: waiting for the coordinators to record its new log", m.log.ID)
		}
	}
	return s.archive.Restored()
}

// Close releases the logs' files. No background work may be running.
func (s *Station) Close() error { return s.host.Close() }
