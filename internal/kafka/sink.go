package kafka

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A Sink writes answers to a topic, as the API's JSON. A message's key is its query's id, and for a segment also a tab and its id.
// All of a query's messages go to one partition, in order. The topic is the sink's only state: see Latest, and journal/office-tools.md.
type Sink struct {
	topic    string
	options  []kgo.Opt
	producer *kgo.Client

	batchBytes atomic.Int32 // the most that the topic takes at once
}

// NewSink does not connect yet.
func NewSink(brokers []string, topic string, connection []kgo.Opt) (*Sink, error) {
	s := &Sink{topic: topic, options: slices.Clip(append(slices.Clone(connection), kgo.SeedBrokers(brokers...)))}
	byQuery := func(key []byte, partitions int) int { return int(crc32.ChecksumIEEE(queryOf(key))) % partitions }
	var err error
	s.batchBytes.Store(largestBatch)
	s.producer, err = kgo.NewClient(append(s.options,
		kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(kgo.StickyKeyPartitioner(byQuery)),
		kgo.ProducerBatchMaxBytesFn(func(string) int32 { return s.batchBytes.Load() }), kgo.WithHooks(noLinger{}),
	)...)
	return s, err
}

// noLinger has the kernel drop what a connection has not delivered when it is closed, also by the process's death. Otherwise
// the kernel would go on sending it, and an old window could reach the topic after the next export's newer ones.
type noLinger struct{}

func (noLinger) OnBrokerConnect(_ kgo.BrokerMetadata, _ time.Duration, conn net.Conn, _ error) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // which fails only for a connection that is closed
	}
}

// The library takes limits on a batch's bytes in this range.
const smallestBatch, largestBatch = 512, 1_000_000

// FitBatches asks for the topic's max.message.bytes, and must come before the first Write. If the brokers do not say, batches keep Kafka's usual size.
func (s *Sink) FitBatches(ctx context.Context) {
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: s.topic, ConfigNames: []string{"max.message.bytes"}}}
	reply, err := request.RequestWith(ctx, s.producer)
	if err != nil || len(reply.Resources) != 1 || len(reply.Resources[0].Configs) != 1 {
		return
	}
	if limit, err := strconv.Atoi(*cmp.Or(reply.Resources[0].Configs[0].Value, new(""))); err == nil {
		s.batchBytes.Store(int32(min(max(limit, smallestBatch), largestBatch)))
	}
}

func queryOf(key []byte) []byte {
	query, _, _ := bytes.Cut(key, []byte("\t"))
	return query
}

// Close gives up what has not been written.
func (s *Sink) Close() { s.producer.Close() }

// Write returns once all replicas that are in step have the answers. It waits for as long as the brokers are down.
// After an error the topic has each query's answers up to some point, and none beyond it.
func (s *Sink) Write(ctx context.Context, answers []api.Answer) error {
	const answersPerCore = 200
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	values := make([][]byte, len(answers))
	parallel.ForChunked(min(1+len(answers)/answersPerCore, runtime.GOMAXPROCS(0)), len(answers), func(_, i int) {
		var err error
		if values[i], err = json.Marshal(&answers[i]); err != nil {
			cancel(err)
		}
	})
	for i := 0; i < len(answers) && ctx.Err() == nil; i++ {
		a := &answers[i]
		key := []byte(a.Query)
		if a.Segment != "" {
			key = append(append(key, '\t'), a.Segment...)
		}
		s.producer.Produce(ctx, &kgo.Record{Key: key, Value: values[i]}, func(_ *kgo.Record, err error) {
			if err != nil {
				cancel(err)
			}
		})
	}
	_ = s.producer.Flush(ctx) // which fails only with the context
	if err := context.Cause(ctx); errors.Is(err, kerr.MessageTooLarge) {
		return fmt.Errorf("%w Raise the topic's max.message.bytes, or let this user describe the topic's settings", err)
	}
	return context.Cause(ctx)
}

// IsDown reports whether an error may only mean that the brokers are down or starting.
func IsDown(err error) bool {
	failure, ofNetwork := errors.AsType[*net.OpError](err)
	unreachable := ofNetwork && failure.Op != "remote error" // TLS gives that name to a refusal.
	// What forwards a dead broker's port hangs up at once. A broker that misses SASL does so later, and only the library's words tell that.
	hungUp := errors.Is(err, io.EOF) && !strings.Contains(err.Error(), "SASL")
	return unreachable || hungUp || kerr.IsRetriable(err) || errors.Is(err, context.DeadlineExceeded)
}

// A Followed is what a Sink needs to know of a query to find its place.
type Followed struct {
	Created time.Time
	Wait    time.Duration // for late readings
}

// Latest returns the topic's last answer of each of some queries.
// It may return others' too, such as a deleted query's. The topic has no window of any remaining query that was due after dueAfter,
// which is zero if the topic is empty, and is before all that the others lack. A window's answer is taken to come within answeredWithin.
//
// It reads each partition backwards, in ever longer parts, until each query is found or is newer than what is left.
func (s *Sink) Latest(ctx context.Context, queries map[string]Followed, answeredWithin time.Duration) (latest map[string]api.Answer, dueAfter time.Time, _ error) {
	const firstPart, clockError = 1000, time.Minute
	starts, err := s.offsetsAt(ctx, earliest)
	if err != nil {
		return nil, dueAfter, err
	}
	ends, err := s.offsetsAt(ctx, latestOffset)
	latest = map[string]api.Answer{}
	var first, last, unreadUpTo time.Time // of the messages that were read, and the latest time that one of the others may have
	var behind time.Time                  // when the oldest of the last answers was due, which may be long before it was written
	for length := int64(firstPart); err == nil; length *= 2 {
		maps.DeleteFunc(ends, func(partition int32, end int64) bool { return end <= starts[partition] })
		if len(ends) == 0 {
			break
		}
		from := map[int32]int64{}
		for partition, end := range ends {
			from[partition] = max(starts[partition], end-length)
		}
		var oldest map[int32]time.Time
		var newest time.Time
		oldest, newest, err = s.readPart(ctx, from, ends, latest)
		last = later(last, newest)
		behind = last.Add(-answeredWithin)
		for id, a := range latest {
			behind = earlier(behind, time.UnixMilli(resumesAfterMS(&a)).Add(queries[id].Wait))
		}
		needed := behind
		for id, q := range queries {
			if _, found := latest[id]; !found {
				needed = earlier(needed, q.Created.Add(-clockError))
			}
		}
		ends = from
		for partition, at := range oldest {
			if first.IsZero() || at.Before(first) {
				first = at
			}
			if at.Before(needed) && from[partition] > starts[partition] {
				unreadUpTo = later(unreadUpTo, at)
				delete(ends, partition)
			}
		}
	}
	if unreadUpTo.IsZero() && !first.IsZero() {
		return latest, earlier(first.Add(-answeredWithin), behind), err
	}
	return latest, unreadUpTo, err
}

// resumesAfterMS returns the end after which a query's windows are wanted, given its last answer. That may be in the middle of a window.
func resumesAfterMS(last *api.Answer) int64 {
	if last.RowsLeft != nil && *last.RowsLeft > 0 {
		return cmp.Or(last.FirstEndMS, last.EndMS) - 1000
	}
	return last.EndMS
}

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// readPart reads the answers between the offsets from and to, and puts each in latest if it is later than
// the answer there. It returns the time of each partition's first message in that range, and that of the newest message.
func (s *Sink) readPart(ctx context.Context, from, to map[int32]int64, latest map[string]api.Answer) (oldest map[int32]time.Time, newest time.Time, _ error) {
	const patience = 2 * time.Minute // The last messages can be read only once a replica that hangs has been dropped.
	unread := map[int32]kgo.Offset{}
	for partition, offset := range from {
		unread[partition] = kgo.NewOffset().At(offset)
	}
	consumer, err := kgo.NewClient(append(s.options, kgo.KeepControlRecords(), kgo.FetchMaxWait(100*time.Millisecond), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{s.topic: maps.Clone(unread)}))...)
	if err != nil {
		return nil, newest, err
	}
	defer consumer.Close()
	type place struct {
		query     string
		partition int32
	}
	oldest, last := map[int32]time.Time{}, map[place][]byte{}
	for len(unread) > 0 {
		poll, cancel := context.WithTimeout(ctx, patience)
		fetches := consumer.PollFetches(poll)
		cancel()
		if fetches.Err() != nil {
			return nil, newest, fmt.Errorf("reading where it ends: %w", fetches.Err())
		}
		for r := range fetches.RecordsAll() {
			if _, seen := oldest[r.Partition]; !seen {
				oldest[r.Partition] = r.Timestamp
			}
			if r.Offset < to[r.Partition] && r.Timestamp.After(newest) {
				newest = r.Timestamp
			}
			if r.Offset < to[r.Partition] && bytes.Contains(r.Value, []byte(`"end_ms":`)) { // and so no tombstone
				last[place{string(queryOf(r.Key)), r.Partition}] = r.Value
			}
			if r.Offset+1 >= to[r.Partition] {
				delete(unread, r.Partition)
				consumer.PauseFetchPartitions(map[string][]int32{s.topic: {r.Partition}})
			}
		}
	}
	for at, value := range last {
		var a api.Answer
		if json.Unmarshal(value, &a) == nil && a.Query == at.query && isLater(&a, new(latest[a.Query])) { // Anything else is another program's.
			latest[a.Query] = a
		}
	}
	return oldest, newest, nil
}

func isLater(a, than *api.Answer) bool {
	none := new(int)
	return cmp.Or(cmp.Compare(a.EndMS, than.EndMS), cmp.Compare(*cmp.Or(than.RowsLeft, none), *cmp.Or(a.RowsLeft, none))) > 0
}

// What Kafka takes in place of a time.
const earliest, latestOffset = -2, -1

// offsetsAt returns each partition's offset at a time.
func (s *Sink) offsetsAt(ctx context.Context, when int64) (map[int32]int64, error) {
	describe := kmsg.NewPtrMetadataRequest()
	describe.Topics = []kmsg.MetadataRequestTopic{{Topic: &s.topic}}
	described, err := describe.RequestWith(ctx, s.producer)
	if err == nil {
		err = kerr.ErrorForCode(described.Topics[0].ErrorCode)
	}
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		return nil, errors.New("the brokers have no such topic: create it first")
	} else if err != nil {
		return nil, err
	}
	reply, err := offsetsRequest(s.topic, described.Topics[0].Partitions, when).RequestWith(ctx, s.producer)
	offsets := map[int32]int64{}
	for i := 0; err == nil && i < len(reply.Topics); i++ {
		for _, p := range reply.Topics[i].Partitions {
			offsets[p.Partition], err = p.Offset, cmp.Or(err, kerr.ErrorForCode(p.ErrorCode))
		}
	}
	return offsets, err
}

// offsetsRequest asks as a tool does, and not as a consumer, which is told only of the messages that all replicas have.
// The last export's may be beyond those, and would be written again.
func offsetsRequest(topic string, partitions []kmsg.MetadataResponseTopicPartition, when int64) *kmsg.ListOffsetsRequest {
	const debuggingReplica = -2
	request := kmsg.NewPtrListOffsetsRequest()
	request.ReplicaID, request.Topics = debuggingReplica, []kmsg.ListOffsetsRequestTopic{{Topic: topic}}
	for _, p := range partitions {
		asked := kmsg.NewListOffsetsRequestTopicPartition()
		asked.Partition, asked.Timestamp = p.Partition, when
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, asked)
	}
	return request
}
