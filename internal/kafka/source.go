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
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

const (
	// linger is how long the broker gathers messages for one fetch. It comes out of the grace.
	linger = 25 * time.Millisecond
	// clockMargin allows for this machine's clock, or a producer's, being off from the cluster's.
	clockMargin = time.Second
	// settleWithin is how long, beyond the grace, readings are resent. Their seconds are sealed by then, even if they
	// were stamped ahead, so sending them again could not change whether they count.
	settleWithin = 10 * time.Second
	// lookEvery is how often the brokers are asked for new partitions. What one gets before it is found may be late.
	lookEvery     = 250 * time.Millisecond
	commitEvery   = 500 * time.Millisecond
	brokerTimeout = 5 * time.Second
	maxBatches    = 1 << 16 // under way at once
)

// A Decoder returns the readings in a message, and an error for each part of it that is bad.
type Decoder func(message []byte) ([]reading.Reading, []error)

// A Source is one member of a consumer group.
type Source struct {
	Brokers    []string
	Topics     []string
	Group      string
	Cluster    string    // the id of the one that the group feeds
	Name       string    // unique in the group; a source that restarts under its name gets its partitions back at once
	Connection []kgo.Opt // TLS and SASL
	Decode     Decoder
	Stations   *Stations
	Tally      *Tally

	SessionTimeout time.Duration // how long a dead source's partitions wait for another

	consumer *kgo.Client
	warnings warnings

	// Only the goroutine that polls uses these.
	partitions map[topicPartition]*partition
	streaks    map[topicPartition]streak
	headings   track.Headings
}

// A clusterBalancer has the cluster's id in its name. All members of a group must have a balancer in common, so the
// brokers keep the sources of two clusters from sharing one, in which each cluster would get only some of the readings.
type clusterBalancer struct {
	kgo.GroupBalancer
	cluster string
}

func (b clusterBalancer) ProtocolName() string { return "gridline-" + b.cluster }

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
	s.partitions, s.streaks = map[topicPartition]*partition{}, map[topicPartition]streak{}
	// A source that returns under its name is given its old partitions, even if the topics have changed meanwhile.
	var joined sync.Once
	rebalanceOnce := func(_ context.Context, consumer *kgo.Client, _ map[string][]int32) {
		joined.Do(consumer.ForceRebalance)
	}
	s.consumer, err = kgo.NewClient(append(s.Connection,
		kgo.SeedBrokers(s.Brokers...), kgo.ConsumeTopics(s.Topics...), kgo.ConsumerGroup(s.Group), kgo.InstanceID(s.Name),
		kgo.Balancers(clusterBalancer{kgo.CooperativeStickyBalancer(), s.Cluster}), kgo.MetadataMinAge(lookEvery), kgo.MetadataMaxAge(lookEvery),
		kgo.SessionTimeout(s.SessionTimeout), kgo.HeartbeatInterval(time.Second), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsAssigned(rebalanceOnce),
		// A new group skips the past like any backlog. To start at a time would miss what is produced during that look-up.
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchIsolationLevel(kgo.ReadUncommitted()), kgo.KeepControlRecords(),
		kgo.KeepRetryableFetchErrors(), // or a deleted topic would be noticed only after many seconds
		kgo.FetchMinBytes(1<<20), kgo.FetchMaxWait(linger), kgo.WithLogger(&s.warnings),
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
		readings, next := s.read(ctx, fetches)
		s.consumer.AllowRebalance()
		if failures := fetches.Errors(); len(failures) > 0 && ctx.Err() == nil {
			if err := s.handle(failures, time.Now()); err != nil {
				fail(err)
			} else if len(next) == 0 {
				time.Sleep(linger) // the brokers reply with an error at once
			}
		}
		b := batch{next, make(chan struct{})}
		batches <- b
		go func() {
			sending, cancel := context.WithTimeout(running, s.Stations.lastGrace()+settleWithin)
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
	return s.Stations.city.Schedule.OpenInAny(time.Now().Add(-clockMargin).UnixMilli()).Millis()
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
		key := topicPartition{p.Topic, p.Partition}
		delete(s.streaks, key)
		state := s.partitions[key]
		if state == nil {
			state = new(partition)
			s.partitions[key] = state
		}
		decoding.Go(func() {
			live := state.take(p.FetchPartition, s.Decode, s.oldestUseful(), s.Tally)
			at := kgo.EpochOffset{Epoch: p.Records[len(p.Records)-1].LeaderEpoch, Offset: state.next}
			skipTo := at
			if len(live) == 0 && at.Offset < p.HighWatermark {
				skipTo = s.firstUseful(ctx, p)
			}
			mu.Lock()
			defer mu.Unlock()
			if skipTo.Offset > at.Offset {
				s.Tally.add(TooOld, state.skipTo(skipTo.Offset))
				at = skipTo
				skips.set(p.Topic, p.Partition, at)
			}
			readings = append(readings, live...)
			next.set(p.Topic, p.Partition, state.resumeAt(at))
		})
	})
	if decoding.Wait(); len(skips) > 0 {
		s.consumer.SetOffsets(skips)
	}
	s.headings.Expire(time.Now().UnixMilli())
	for i := range readings {
		s.headings.Complete(&readings[i])
	}
	return readings, next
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
