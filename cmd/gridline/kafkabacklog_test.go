package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/kafka"
	"github.com/gridline/gridline/internal/model/city"
)

func TestAKafkaBacklogIsSavedWithinLateS(t *testing.T) {
	g := startLateTest(t, 99)
	b := startBroker(t)
	b.createTopic("late", 4)
	f := b.feedOf(t, g.Cluster, "late")
	source := f.source("")
	f.produce(1000, time.Now())
	f.awaitCommitted(t, 1000)
	crash(source)

	// Two transactions begin in the backlog, and end after the live reader has jumped over it.
	var producers []*kgo.Client
	for i := range 2 {
		producer := b.newProducer(kgo.TransactionalID(fmt.Sprint("supplier-", i)), kgo.TransactionTimeout(5*time.Minute))
		check(t, producer.BeginTransaction())
		check(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: f.topic, Value: []byte(jsonOf(g.newReadings(7+4*i, 0)))}).FirstErr())
		producers = append(producers, producer)
	}
	f.produce(300_000, time.Now())
	f.Flush(t.Context())
	time.Sleep(7 * time.Second)

	// Nothing can be settled while the stations are down, so nothing may be committed, also when a batch's time is up.
	for id := range city.StationID(4) {
		g.Terminate(id.Name())
	}
	stop := f.drive(2000)
	source = f.source("")
	time.Sleep(15 * time.Second)
	if committed := f.committed(f.group); committed != 1000 {
		t.Errorf("%d messages are committed", committed)
	}
	for id := range city.StationID(4) {
		check(t, g.Restart(id.Name()))
	}
	check(t, producers[0].EndTransaction(t.Context(), kgo.TryCommit))
	check(t, producers[1].EndTransaction(t.Context(), kgo.TryAbort))
	f.awaitCommitted(t, f.produced.Load())
	first := outcomesOf(t, source)

	// A supplier's old readings come with new timestamps, and the source that has begun on them dies.
	for range 200 {
		f.publish([]byte(jsonOf(g.newReadings(500, 20*time.Second))), time.Now())
	}
	before := f.committed(f.group)
	source = f.source("")
	f.awaitCommitted(t, before+1)
	crash(source)
	source = f.source("")
	stop()
	const others = 2 + 2 + 200 // messages: the transactions, their ends, and the supplier's
	f.awaitCommitted(t, f.produced.Load()+others)
	t.Logf("the sources say %+v and %+v", first, outcomesOf(t, source))
	if first.Outcomes[kafka.TooOld]+first.Outcomes["late"] > 0 || first.Delayed[100_500] < 300_000 {
		t.Error("the backlog was not saved as delayed")
	}
	g.awaitCount(uint64(f.produced.Load()) + 7 + 200*500)
}
