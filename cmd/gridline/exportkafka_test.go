package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/kafka"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/known"
)

func (b *broker) tryExport(t *testing.T) {
	const topic, segments = "answers", 64
	r := (&lateTest{Cluster: harness.Start(t, harness.SmallCity(), nil), t: t}).withRoads()
	r.addQuery("roads", api.Query{WindowS: 2, RefreshS: 1})
	add := func(id string) api.Registered {
		return must(r.Gateways.PutQuery(t.Context(), id, api.Query{Area: r.wholeCity(), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1}))
	}
	add("whole city")
	export := "export --topic " + topic + " --brokers " + b.open
	mustRefuse(t, export+" --dir "+r.Dir(), "create it first")
	b.createTopic(topic, 3)
	early := r.Command("export --topic " + topic + " --brokers " + harness.FreeAddress(t))
	r.Await("an export waits for a broker that is down", func() bool { return early.HasSaid("Waiting for Kafka") })
	crash(early)
	for _, count := range []int{100, 7, 150} { // which end inside windows
		r.Command(fmt.Sprint(export, " --count ", count)).MustSucceed(t)
	}
	later := add("later")
	consumer := b.newProducer(kgo.ConsumeTopics(topic))
	last := map[string]api.Answer{}
	readUntil := func(endMS int64) {
		for last["later"].EndMS < endMS || last["roads"].EndMS < endMS || last["whole city"].EndMS < endMS {
			fetches := consumer.PollFetches(t.Context())
			check(t, fetches.Err())
			for record := range fetches.RecordsAll() {
				var a api.Answer
				check(t, json.Unmarshal(record.Value, &a))
				before, seen := last[a.Query]
				wantMS, wantLeft := before.EndMS+1000, segments-1
				if before.RowsLeft != nil && *before.RowsLeft > 0 {
					wantMS, wantLeft = before.EndMS, *before.RowsLeft-1
				}
				if a.Status == api.Gap || seen && (a.EndMS != wantMS || a.RowsLeft != nil && *a.RowsLeft != wantLeft) || !seen && a.Query == "later" && a.EndMS != later.FirstEndMS {
					t.Fatalf("after %+v comes %s", before, record.Value)
				}
				last[a.Query] = a
			}
		}
	}
	r.Await("the new query's first windows have passed", func() bool {
		a, _ := r.Gateways.Latest(t.Context(), "later")
		return a.EndMS > later.FirstEndMS
	})
	for turn := range int64(3) {
		running := r.Command(export)
		readUntil(later.FirstEndMS + 2000*(turn+1))
		crash(running)
	}
}

func (b *broker) newSink(topic string) *kafka.Sink {
	sink := must(kafka.NewSink([]string{b.open}, topic, nil))
	b.t.Cleanup(sink.Close)
	return sink
}

// writeAnswers writes an answer for each of some seconds up to a time, dated as an export would have.
func (b *broker) writeAnswers(topic string, partition int32, query string, seconds, perSecond int, until time.Time) {
	producer := must(kgo.NewClient(kgo.SeedBrokers(b.open), kgo.RecordPartitioner(kgo.ManualPartitioner())))
	defer producer.Close()
	var records []*kgo.Record
	for at := until.Add(-time.Duration(seconds) * time.Second); len(records) < seconds*perSecond; at = at.Add(time.Second / time.Duration(perSecond)) {
		value := must(json.Marshal(api.Answer{Query: query, EndMS: at.UnixMilli()}))
		records = append(records, &kgo.Record{Topic: topic, Partition: partition, Key: []byte(query), Value: value, Timestamp: at})
	}
	check(b.t, producer.ProduceSync(b.t.Context(), records...).FirstErr())
}

func TestAKafkaExportFitsItsTopicAndFindsWhereThatEnds(t *testing.T) {
	t.Parallel()
	b, now := startBroker(t), time.Now()
	t.Run("a deleted query's windows are not due again", func(t *testing.T) {
		b.createTopic("uneven", 2)
		b.writeAnswers("uneven", 0, "deleted", 20, 1, now.Add(-time.Minute))
		b.writeAnswers("uneven", 0, "busy", 60, 200, now)
		b.writeAnswers("uneven", 1, "quiet", 120, 1, now)
		latest, dueAfter, err := b.newSink("uneven").Latest(t.Context(), map[string]kafka.Followed{"busy": {}, "quiet": {}}, 10*time.Second)
		check(t, err)
		if _, found := latest["deleted"]; !found && dueAfter.UnixMilli() < latest["busy"].EndMS-62_000 || dueAfter.UnixMilli() > latest["busy"].EndMS-9000 {
			t.Errorf("it finds %v, and all others are due after %v", latest, dueAfter.UnixMilli())
		}
	})
	t.Run("an export that was behind skips nothing", func(t *testing.T) {
		b.createTopic("behind", 1)
		b.writeAnswers("behind", 0, "roads", 60, 200, now)
		endMS := now.Add(-30 * time.Second).UnixMilli()
		check(t, b.newSink("behind").Write(t.Context(), []api.Answer{{Query: "lags", EndMS: endMS}}))
		_, dueAfter, err := b.newSink("behind").Latest(t.Context(), map[string]kafka.Followed{"lags": {}, "roads": {}}, 10*time.Second)
		if err != nil || dueAfter.UnixMilli() > endMS {
			t.Errorf("it goes on %d ms after a query's last window: %v", dueAfter.UnixMilli()-endMS, err)
		}
	})
	t.Run("a tombstone hides no answer", func(t *testing.T) {
		b.createTopic("tidied", 1)
		b.writeAnswers("tidied", 0, "roads", 3, 1, now)
		check(t, b.ProduceSync(t.Context(), &kgo.Record{Topic: "tidied", Key: []byte("roads\tclosed street")}).FirstErr())
		if latest, _, err := b.newSink("tidied").Latest(t.Context(), map[string]kafka.Followed{"roads": {}}, time.Second); err != nil || len(latest) != 1 {
			t.Errorf("it finds %v, %v", latest, err)
		}
	})
	t.Run("batches keep to the topic's limit", func(t *testing.T) {
		b.createTopic("small", 1, kmsg.CreateTopicsRequestTopicConfig{Name: "max.message.bytes", Value: new("4096")})
		b.awaitPartitions("small", 1)
		sink, answers := b.newSink("small"), make([]api.Answer, 2000)
		for i := range answers {
			answers[i] = api.Answer{Query: "roads", Segment: rand.Text()}
		}
		sink.FitBatches(t.Context())
		check(t, sink.Write(t.Context(), answers))
	})
}

// A heldConn is a connection through a proxy, which keeps a request that has some text until it is told to pass it on.
type heldConn struct {
	net.Conn
	text []byte
	held chan func()
	keep atomic.Bool
}

func (c *heldConn) Write(request []byte) (int, error) {
	if !bytes.Contains(request, c.text) {
		return c.Conn.Write(request)
	}
	c.keep.Store(true)
	request = bytes.Clone(request)
	c.held <- func() {
		c.Conn.SetDeadline(time.Now().Add(harness.Timeout))
		c.Conn.Write(request)
		c.Conn.Read(make([]byte, 1))
		c.Conn.Close()
	}
	return 0, net.ErrClosed
}

func (c *heldConn) Close() error {
	if c.keep.Load() {
		return nil
	}
	return c.Conn.Close()
}

func TestAnExportsWriteThatAProxyHeldDoesNotFollowItsSuccessors(t *testing.T) {
	t.Parallel()
	installed(t, "kafka")
	known.Bug(t, "an-ended-export-went-on-writing")
	b, held := startBroker(t), make(chan func(), 100)
	b.createTopic("answers", 1)
	proxied := kgo.Dialer(func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return &heldConn{Conn: conn, text: []byte("held-query"), held: held}, err
	})
	window := func(endMS int64) []api.Answer { return []api.Answer{{Query: "held-query", EndMS: endMS}} }
	ended := must(kafka.NewSink([]string{b.open}, "answers", []kgo.Opt{proxied, kgo.ProducerBatchCompression(kgo.NoCompression())}))
	go ended.Write(t.Context(), window(1000))
	deliver := <-held
	ended.Close()
	check(t, b.newSink("answers").Write(t.Context(), slices.Concat(window(1000), window(2000))))
	deliver()
	check(t, b.newSink("answers").Write(t.Context(), window(3000)))

	consumer, ends := b.newProducer(kgo.ConsumeTopics("answers")), []int64{}
	for !slices.Contains(ends, 3000) {
		for record := range consumer.PollFetches(t.Context()).RecordsAll() {
			var a api.Answer
			check(t, json.Unmarshal(record.Value, &a))
			ends = append(ends, a.EndMS)
		}
	}
	if !slices.Equal(ends, []int64{1000, 2000, 3000}) {
		t.Errorf("the topic has the windows %v", ends)
	}
}
