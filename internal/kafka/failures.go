package kafka

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	warnEvery = 15 * time.Second
	// An error counts as lasting once it has come lastingTimes times over lastingFor, with no
	// pause of lastingFor. The library retries at least every few seconds.
	lastingTimes, lastingFor = 4, 10 * time.Second
)

// A streak is the errors of one partition, or of the group, since it last worked.
type streak struct {
	first, last time.Time
	times       int
}

// handleErrors is handle for a poll that may have none.
func (s *Source) handleErrors(r *reader, fetches kgo.Fetches, fail func(error)) {
	failures := fetches.Errors()
	if err := s.handle(r, failures, time.Now()); err != nil {
		fail(err)
	} else if len(failures) > 0 && fetches.Empty() {
		time.Sleep(linger) // the brokers reply with an error at once
	}
}

// handle deals with the errors of a poll. It returns one if the source cannot read all its messages and waiting will not help.
// A source that stayed up would go on renewing its leases, and make the roads look empty.
func (s *Source) handle(r *reader, failures []kgo.FetchError, now time.Time) error {
	for _, f := range failures {
		at := topicPartition{f.Topic, f.Partition}
		_, tooLarge := errors.AsType[*kgo.ErrDecompressTooLarge](f.Err)
		refusal, refused := errors.AsType[*kerr.Error](f.Err)
		switch {
		case errors.Is(f.Err, kerr.FencedInstanceID):
			return fmt.Errorf("another source has joined the group %s under the name %s: give each its own --name", s.Group, s.Name)
		case errors.Is(f.Err, kerr.InvalidSessionTimeout):
			return fmt.Errorf("the brokers do not allow a session timeout of %v: give a --session-timeout within their group.min.session.timeout.ms and group.max.session.timeout.ms", s.SessionTimeout)
		case errors.Is(f.Err, kerr.UnknownTopicID) && f.Topic != "":
			s.startAfresh(r, f.Topic)
			return nil // its other partitions have the same error, and any other error will come again
		case tooLarge:
		case refused && refusal.Retriable, !refused && f.Topic == "", !r.lasts(at, now):
			s.warnings.Log(kgo.LogLevelWarn, "cannot fetch", "topic", f.Topic, "error", f.Err)
			continue
		}
		if errors.Is(f.Err, kerr.InconsistentGroupProtocol) {
			return s.groupInUse()
		} else if f.Topic == "" {
			return fmt.Errorf("group %s: %w", s.Group, f.Err)
		}
		return fmt.Errorf("topic %s, partition %d: %w", f.Topic, f.Partition, f.Err)
	}
	return nil
}

func (r *reader) lasts(at topicPartition, now time.Time) bool {
	errors := r.streaks[at]
	if now.Sub(errors.last) > lastingFor {
		errors = streak{first: now}
	}
	errors.last, errors.times = now, errors.times+1
	r.streaks[at] = errors
	return errors.times >= lastingTimes && now.Sub(errors.first) >= lastingFor
}

// startAfresh forgets a topic that has been deleted. The library reads no new one of the same name until it is told to.
func (s *Source) startAfresh(r *reader, topic string) {
	s.warnings.Log(kgo.LogLevelWarn, "a topic has been deleted, and is read from its start when it is there again", "topic", topic)
	r.consumer.PurgeTopicsFromClient(topic)
	r.forget(topic)
}

// warnings logs what goes wrong with brokers. They are tried several times a second, so repeats are left out.
type warnings struct {
	logged sync.Map // when each message last was
}

func (*warnings) Level() kgo.LogLevel { return kgo.LogLevelWarn }

func (w *warnings) Log(_ kgo.LogLevel, message string, pairs ...any) {
	if at, ok := w.logged.Load(message); !ok || time.Since(at.(time.Time)) > warnEvery {
		w.logged.Store(message, time.Now())
		slog.Warn(message, pairs...)
	}
}
