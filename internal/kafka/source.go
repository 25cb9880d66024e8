// Package kafka consumes readings from Kafka topics, and sends each to the station nearest to it.
//
// Delivery is at least once, and a reading counts once however often it is sent. An offset is committed only when every
// reading before it is settled, so a source that is killed and started again within the city's grace loses nothing.
// Readings whose second is sealed can no longer count, so a backlog of them is not sent, or even fetched. But those that are
// late when they reach a source which has caught up are sent, or the stations would take a late feed for empty roads.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// linger is how long the broker gathers messages for one fetch. It comes out of the grace.
	linger = 25 * time.Millisecond
	// clockMargin allows for this machine's clock, or a producer's, being off from the cluster's.
	clockMargin = time.Second
	// settleWithin is how long, beyond the grace, readings are resent. Their seconds are sealed by then, even if they
	// were stamped ahead, so sending them again could not change whether they count.
	settleWithin = 10 * time.Second
	// sessionTimeout is the least that brokers allow by default. A dead source's partitions wait this long for another.
	sessionTimeout = 6 * time.Second
	commitEvery    = 500 * time.Millisecond
	brokerTimeout  = 5 * time.Second
	warnEvery      = 15 * time.Second
	// endSlack is how many offsets may follow the last message of a partition, such as the markers of transactions.
	endSlack   = 16
	maxBatches = 1 << 16 // under way at once
)

// A Decoder returns the readings in a message, and an error for each part of it that is bad.
type Decoder func(message []byte) ([]reading.Reading, []error)

// A Source is one member of a consumer group.
type Source struct {
	Brokers    []string
	Topics     []string
	Group      string
	Name       string    // unique in the group; a source that restarts under its name gets its partitions back at once
	Connection []kgo.Opt // TLS and SASL
	Decode     Decoder
	Stations   *Stations
	Tally      *Tally

	consumer *kgo.Client
	caughtUp map[topicPartition]bool // whether the last fetch reached its end
}

type topicPartition struct {
	topic  string
	number int32
}

// offsets holds, for some partitions of some topics, the offset of the next message.
type offsets map[string]map[int32]kgo.EpochOffset

func (o offsets) set(topic string, partition int32, next kgo.EpochOffset) {
	if o[topic] == nil {
		o[topic] = map[int32]kgo.EpochOffset{}
	}
	o[topic][partition] = next
}

// A batch is what one poll returned.
type batch struct {
	next    offsets
	settled chan struct{} // closed when its offsets may be committed
}

// Run consumes until ctx ends, and then settles and commits what it has read. It outlasts failures of brokers and of stations.
func (s *Source) Run(ctx context.Context) (err error) {
	s.consumer, err = kgo.NewClient(append(s.Connection,
		kgo.SeedBrokers(s.Brokers...), kgo.ConsumeTopics(s.Topics...), kgo.ConsumerGroup(s.Group), kgo.InstanceID(s.Name),
		kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(time.Second), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		// A new group skips the past like any backlog. To start at a time would miss what is produced during that look-up.
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.FetchMinBytes(1<<20), kgo.FetchMaxWait(linger), kgo.WithLogger(&warnings{}),
	)...)
	if err != nil {
		return err
	}
	defer s.consumer.CloseAllowingRebalance()
	if err := s.checkTopics(ctx); err != nil {
		return err
	}

	// A failure abandons what is under way, and commits none of it. The end of ctx only stops the polling.
	running, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	ctx, stop := context.WithCancel(ctx)
	defer context.AfterFunc(running, stop)()
	defer stop()
	batches := make(chan batch, maxBatches)
	var committing sync.WaitGroup
	committing.Go(func() { s.commit(running, batches) })
	for ctx.Err() == nil {
		fetches := s.consumer.PollFetches(ctx)
		fetches.EachError(func(topic string, _ int32, err error) {
			if errors.Is(err, kerr.FencedInstanceID) {
				fail(fmt.Errorf("another source has joined the group %s under the name %s: give each its own --name", s.Group, s.Name))
			} else if ctx.Err() == nil {
				slog.Warn("cannot fetch", "topic", topic, "error", err)
			}
		})
		readings, next := s.read(ctx, fetches)
		s.consumer.AllowRebalance()
		b := batch{next, make(chan struct{})}
		batches <- b
		go func() {
			sending, cancel := context.WithTimeout(running, s.Stations.grace()+settleWithin)
			defer cancel()
			if err := s.Stations.send(sending, readings, s.Tally); err != nil {
				fail(err)
			}
			close(b.settled)
		}()
	}
	close(batches)
	committing.Wait()
	return context.Cause(running)
}

// oldestUseful is the time, in Unix milliseconds, before which every second is surely sealed.
func (s *Source) oldestUseful() int64 {
	return s.Stations.city.Schedule.Open(time.Now().Add(-clockMargin).UnixMilli()).Millis()
}

// checkTopics turns a mistyped address, password or topic into an error at the start, where the consumer would wait in silence.
func (s *Source) checkTopics(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*brokerTimeout)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	for _, topic := range s.Topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	reply, err := request.RequestWith(ctx, s.consumer)
	if err != nil {
		return fmt.Errorf("cannot reach Kafka at %v: %w", s.Brokers, err)
	}
	for _, t := range reply.Topics {
		if err := kerr.ErrorForCode(t.ErrorCode); errors.Is(err, kerr.UnknownTopicOrPartition) {
			slog.Warn("waiting for a topic that does not exist yet", "topic", *t.Topic)
		} else if err != nil && !kerr.IsRetriable(err) {
			return fmt.Errorf("topic %s: %w", *t.Topic, err)
		}
	}
	return nil
}

// read decodes the partitions of a poll in parallel. It returns the readings to send.
func (s *Source) read(ctx context.Context, fetches kgo.Fetches) (readings []reading.Reading, next offsets) {
	next = offsets{}
	skips := offsets{}
	var mu sync.Mutex
	var decoding sync.WaitGroup
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if len(p.Records) == 0 {
			return
		}
		last := p.Records[len(p.Records)-1]
		end := p.LastStableOffset // the messages of an open transaction cannot be read yet
		oldest := s.oldestToSend(topicPartition{p.Topic, p.Partition}, last.Offset+1+endSlack >= end)
		decoding.Go(func() {
			live := s.decode(p.Records, oldest)
			at := kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: last.Offset + 1}
			skipTo := at
			if len(live) == 0 && at.Offset < end {
				skipTo = s.firstUseful(ctx, p)
			}
			mu.Lock()
			defer mu.Unlock()
			if skipTo.Offset > at.Offset {
				s.Tally.add(TooOld, skipTo.Offset-at.Offset)
				at = skipTo
				skips.set(p.Topic, p.Partition, at)
			}
			readings = append(readings, live...)
			next.set(p.Topic, p.Partition, at)
		})
	})
	if decoding.Wait(); len(skips) > 0 {
		s.consumer.SetOffsets(skips)
	}
	return readings, next
}

// oldestToSend returns the time before which the readings of a fetch are a backlog, and notes whether that reached the partition's end.
func (s *Source) oldestToSend(p topicPartition, atEnd bool) int64 {
	if s.caughtUp == nil {
		s.caughtUp = map[topicPartition]bool{}
	}
	wasAtEnd := s.caughtUp[p]
	if s.caughtUp[p] = atEnd; wasAtEnd && atEnd {
		return math.MinInt64
	}
	return s.oldestUseful()
}

func (s *Source) decode(records []*kgo.Record, oldest int64) []reading.Reading {
	live := make([]reading.Reading, 0, len(records))
	var tooOld int64
	for _, record := range records {
		readings, problems := s.Decode(record.Value)
		for _, err := range problems {
			s.Tally.addBad(record, err)
		}
		for _, r := range readings {
			if r.Time >= oldest {
				live = append(live, r)
			} else {
				tooOld++
			}
		}
	}
	s.Tally.add(TooOld, tooOld)
	return live
}

// firstUseful asks the broker where a partition's backlog ends. A message is made after the readings in it, so
// one whose own timestamp is too old holds nothing that can count. If the broker does not say, the result is offset 0.
func (s *Source) firstUseful(ctx context.Context, p kgo.FetchTopicPartition) kgo.EpochOffset {
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Partition = p.Partition
	partition.Timestamp = s.oldestUseful()
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: p.Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	reply, err := request.RequestWith(ctx, s.consumer)
	if err != nil || len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1 || reply.Topics[0].Partitions[0].ErrorCode != 0 {
		return kgo.EpochOffset{}
	}
	if found := reply.Topics[0].Partitions[0].Offset; found >= 0 {
		return kgo.EpochOffset{Epoch: -1, Offset: found}
	}
	return kgo.EpochOffset{Epoch: -1, Offset: p.HighWatermark} // every message is too old
}

// commit takes the batches in order, and commits the offsets of those that are settled.
// A commit that fails, or that comes after a partition has moved to another source, only causes repeats.
func (s *Source) commit(running context.Context, batches <-chan batch) {
	settled := offsets{}
	flush := func() {
		ctx, cancel := context.WithTimeout(running, brokerTimeout)
		defer cancel()
		s.consumer.CommitOffsetsSync(ctx, settled, func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, _ *kmsg.OffsetCommitResponse, err error) {
			if err != nil && running.Err() == nil {
				slog.Warn("cannot commit offsets", "error", err)
			}
		})
		settled = offsets{}
	}
	tick := time.NewTicker(commitEvery)
	defer tick.Stop()
	var oldest batch
	for incoming := batches; running.Err() == nil; {
		select {
		case b, open := <-incoming:
			if !open {
				flush()
				return
			}
			oldest, incoming = b, nil
		case <-oldest.settled:
			for topic, partitions := range oldest.next {
				for partition, next := range partitions {
					settled.set(topic, partition, next)
				}
			}
			oldest, incoming = batch{}, batches
		case <-tick.C:
			flush()
		}
	}
}

// warnings logs what the Kafka library has to say about brokers that fail. It tries them several times a second, so repeats are left out.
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
