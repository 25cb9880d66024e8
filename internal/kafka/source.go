// Package kafka consumes readings from Kafka topics, and sends each to the station that saves it. A [Sink] writes answers to a topic.
//
// Delivery is at least once, and a reading counts once however often it is sent. An offset is committed only when every
// reading before it is settled, so a source that is killed and started again within the city's late_s loses nothing.
// Readings older than that can no longer count, so a backlog of them is not sent. But those that are
// late when they reach a source which has caught up are sent, or the stations would take a late feed for empty roads.
//
// In a partition the backlog lies in front of the live messages. So in a city with a late_s a source has two readers. The live one
// stays at each partition's end. What it jumps over, has no room for, or cannot settle soon, it leaves to the backlog's reader as a range
// of offsets. An outage of any length therefore takes no more memory than a short one.
//
// The messages' timestamps say only which part of a backlog to read first. No message is given up unread while a reading in it could be saved.
//
// The package's own words:
//   - A reading is live until its second is sealed. It is settled once it needs no more sending.
//   - A hold keeps a partition's committed offset from passing some unfinished work. A ledger is all the holds of one partition. (These are
//     not the holds that keep frames on stations.)
//   - A range is some consecutive messages of a partition, with a hold at the first. Whoever is given a range must release that hold or
//     pass it on.
//   - A replayer is a reader of ranges, outside the consumer group, and a pass is its way through the ranges of one partition. There are
//     three replayers: for the backlog, for the stalled ranges and for the skipped ones.
//   - A stalled range has readings for a group of stations that does not answer. A skipped range seems too old to be saved.
//   - A look asks the brokers where the partitions end, to tell whether the source keeps up and may renew its leases.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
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
	brokerTimeout = 5 * time.Second
	// endSlack is how near to a partition's end a fetch must come for the source to have caught up.
	endSlack = 16
	// A reading that missed late_s by farTooOld is far from any reading of the backlog that can still be saved.
	farTooOld = time.Minute
	// While maxUnsettled of the live reader's readings are unsettled, it leaves readings that are not live to the backlog.
	maxUnsettled = 1 << 20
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

	Thinner        track.Thinner // all the readers share it
	SessionTimeout time.Duration // how long a dead source's partitions wait for another

	warnings warnings
	seeds    seeds
	assigned assignment
	ledgers  ledgers
	backlog  backlog
	stalled  stalledBacklog
	skipped  skipped
	settling sync.WaitGroup

	live     reader
	cursors  map[topicPartition]*cursor // the live reader's
	jumpedAt time.Time                  // when that last left unread messages to the backlog
}

// Run consumes until ctx ends, and then settles and commits what it can. It outlasts failures of brokers and of stations.
func (s *Source) Run(ctx context.Context) error {
	stopWatching, err := s.watchSeeds(ctx)
	if err != nil {
		return err
	}
	defer stopWatching()
	if err := s.join(); err != nil {
		return err
	}
	defer s.live.consumer.CloseAllowingRebalance()
	if err := s.checkTopics(ctx); err != nil {
		return err
	}
	var replayers []*replayer
	for _, task := range []task{readsBacklog, readsStalled, readsSkipped} {
		r, err := s.newReplayer(task)
		if err != nil {
			return err
		}
		defer r.consumer.Close()
		replayers = append(replayers, r)
	}

	// A failure abandons what is under way, and commits none of it. The end of ctx stops the polling, and a little later the sending.
	running, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	sending, stopSending := context.WithCancel(running)
	defer stopSending()
	ctx, stop := context.WithCancel(ctx)
	defer context.AfterFunc(running, stop)()
	defer stop()
	settled := make(chan struct{})
	var committing sync.WaitGroup
	committing.Go(func() { s.commit(running, settled) })
	for _, r := range replayers {
		s.settling.Go(func() { r.replay(ctx, sending, fail) })
	}
	s.settling.Go(func() { s.keepLeases(ctx, replayers[0].consumer) })
	s.settling.Go(func() {
		if err := s.watchBrokers(ctx, replayers[0].consumer); err != nil { // whose connections carry nothing that is live
			fail(err)
		}
	})
	for ctx.Err() == nil {
		fetches := s.live.consumer.PollFetches(ctx)
		b := s.read(ctx, fetches)
		s.live.consumer.AllowRebalance()
		if ctx.Err() == nil {
			s.handleErrors(&s.live, fetches, fail)
		}
		s.settle(sending, &s.live, b, s.Stations.Schedule().First(), fail)
	}
	defer time.AfterFunc(settleWithin, stopSending).Stop()
	s.settling.Wait()
	close(settled)
	committing.Wait()
	return context.Cause(running)
}

// join makes the live reader a member of the group.
func (s *Source) join() error {
	s.cursors = map[topicPartition]*cursor{}
	s.live.forget = func(topic string) {
		s.ledgers.revoke(func(p topicPartition) bool { return p.topic == topic })
		s.live.consumer.AddConsumeTopics(topic)
	}
	// A source that returns under its name is given its old partitions, even if the topics have changed meanwhile.
	var joined sync.Once
	rebalanceOnce := func(_ context.Context, consumer *kgo.Client, given map[string][]int32) {
		s.assigned.set(given, true)
		joined.Do(consumer.ForceRebalance)
	}
	revoke := func(_ context.Context, _ *kgo.Client, lost map[string][]int32) {
		s.assigned.set(lost, false)
		s.ledgers.revoke(func(p topicPartition) bool { return slices.Contains(lost[p.topic], p.number) })
	}
	return s.connect(&s.live,
		kgo.ConsumeTopics(s.Topics...), kgo.ConsumerGroup(s.Group), kgo.InstanceID(s.Name), kgo.MetadataMaxAge(lookEvery),
		kgo.Balancers(s.balancer()), kgo.SessionTimeout(s.SessionTimeout), kgo.HeartbeatInterval(time.Second),
		kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsAssigned(rebalanceOnce), kgo.OnPartitionsRevoked(revoke), kgo.OnPartitionsLost(revoke),
		kgo.AdjustFetchOffsetsFn(s.takeOver),
	)
}

// checkTopics turns a mistyped address, password or topic into an error at the start, where the consumer would wait in silence.
func (s *Source) checkTopics(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*brokerTimeout)
	defer cancel()
	reply, err := s.askAboutTopics(ctx, s.live.consumer)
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

func (s *Source) askAboutTopics(ctx context.Context, brokers kmsg.Requestor) (*kmsg.MetadataResponse, error) {
	request := kmsg.NewPtrMetadataRequest()
	for _, topic := range s.Topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	return request.RequestWith(ctx, brokers)
}

// read decodes a poll of the live reader, and moves it past any backlog.
func (s *Source) read(ctx context.Context, fetches kgo.Fetches) batch {
	fetchedTo := map[*cursor]int64{}
	b := s.live.decode(fetches, func(p kgo.FetchTopicPartition) func() part {
		of := topicPartition{p.Topic, p.Partition}
		if l := s.ledgers.of(of); s.cursors[of] == nil || s.cursors[of].ledger != l {
			s.cursors[of] = &cursor{ledger: l}
		}
		c := s.cursors[of]
		fetchedTo[c] = p.Records[len(p.Records)-1].Offset + 1
		return func() part { return s.readPartition(ctx, c, p.FetchPartition) }
	})
	s.fillHeadings(&s.live, b)
	jumps := offsets{}
	for c, next := range fetchedTo {
		if c.next != next {
			jumps.set(c.ledger.topicPartition, c.at.EpochOffset)
		}
	}
	if len(jumps) > 0 {
		s.live.consumer.SetOffsets(jumps)
	}
	if len(jumps) > 0 && s.Stations.Schedule().Late() > 0 {
		s.jumpedAt = time.Now()
	}
	s.leaveBegunIntervals(&b, time.Since(s.jumpedAt))
	return b
}

// leaveBegunIntervals leaves to the backlog the readings of the intervals that began before the live reader's last jump.
// Thinning keeps an interval's first reading, which may be among the messages that were jumped over.
func (s *Source) leaveBegunIntervals(b *batch, sinceJump time.Duration) {
	if sinceJump >= s.Thinner.Every {
		return
	}
	all := len(b.readings)
	b.readings = slices.DeleteFunc(b.readings, func(r reading.Reading) bool { return s.Thinner.IntoInterval(r) >= sinceJump })
	if len(b.readings) < all {
		s.backlog.add(heldAgain(b.ranges)...)
	}
}

// readPartition decodes the live reader's fetch of one partition, and decides which of its readings are to be sent now. If the reader is
// behind, it also moves the cursor ahead: messages that seem too old to be saved become a skipped range, and in a city with a late_s those
// that are no longer live go to the backlog.
func (s *Source) readPartition(ctx context.Context, c *cursor, fetch kgo.FetchPartition) part {
	c.passCompacted(fetch)
	readings, read := s.takeLive(c, fetch.Records)
	s.backlog.add(c.takeReread()...)
	p, wasAtEnd, end := part{readings: readings, read: read}, c.caughtUp, fetch.HighWatermark
	newest := int64(math.MinInt64)
	if len(readings) > 0 {
		newest = slices.MaxFunc(readings, byTime).Time
	}
	c.caughtUp = c.next+endSlack >= end
	if !wasAtEnd || !c.caughtUp {
		p.setAside(s.Stations.oldestUseful())
		s.Tally.add(TooOld, int64(len(p.unsent)))
	}
	defer s.noteProgress(c, read.until, end, len(readings) > 0 && len(p.readings) == 0)
	if len(p.readings) == 0 && c.next < end {
		useful := s.firstSince(ctx, c.ledger.topicPartition, s.Stations.oldestUseful(), end)
		if useful <= c.next && len(readings) > 0 && !c.caughtUp && newest < s.Stations.oldestUseful()-farTooOld.Milliseconds() {
			useful = end // The timestamps are far later than the readings, and say nothing of where the useful ones begin.
		}
		if useful > c.next {
			s.skipped.add(c.jumpTo(useful), time.Now())
		}
	}
	times := s.Stations.Schedule()
	if times.Late() == 0 {
		return p
	}
	liveFrom := times.Open(time.Now().UnixMilli()).Millis()
	if c.next+endSlack < end && newest < liveFrom {
		live := s.firstSince(ctx, c.ledger.topicPartition, liveFrom, end)
		if live <= c.next { // The backlog has new timestamps, as when a supplier sends it again.
			live = end
		}
		s.backlog.add(c.jumpTo(live))
	}
	if all := len(p.readings); s.live.unsettled.Load() >= maxUnsettled {
		p.setAside(liveFrom)
		if len(p.readings) < all {
			s.backlog.add(heldAgain([]offsetRange{read})...)
		}
	}
	return p
}

// takeLive decodes all the messages of a fetch, and tells the leases whether they could be read.
func (s *Source) takeLive(c *cursor, records []*kgo.Record) ([]reading.Reading, offsetRange) {
	var good, bad int
	defer func() { s.assigned.noteReadings(c.ledger.topic, good, bad, time.Now()) }()
	decode := func(message []byte) ([]reading.Reading, []error) {
		readings, problems := s.Decode(message)
		good, bad = good+len(readings), bad+len(problems)
		return readings, problems
	}
	return c.take(records, func(int64) bool { return true }, decode, s.Tally)
}

// noteProgress tells the leases where a fetch, and any jump after it, has left a cursor.
func (s *Source) noteProgress(c *cursor, fetchedTo, end int64, allTooOld bool) {
	reached := c.next
	if c.caughtUp { // Compaction may have taken the last messages.
		reached = max(reached, end)
	}
	s.assigned.reach(c.ledger.topicPartition, reached, allTooOld || c.next != fetchedTo)
}

// firstSince asks the broker for the offset of the first message whose timestamp is not before a time, and returns end if there is none. If
// the broker does not say, the result is 0.
func (s *Source) firstSince(ctx context.Context, in topicPartition, millis, end int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Partition = in.number
	partition.Timestamp = millis
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: in.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	reply, err := request.RequestWith(ctx, s.live.consumer)
	if err != nil || len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1 || reply.Topics[0].Partitions[0].ErrorCode != 0 {
		return 0
	}
	if found := reply.Topics[0].Partitions[0].Offset; found >= 0 {
		return found
	}
	return end
}
