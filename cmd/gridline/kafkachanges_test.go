package main

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func (f *feed) mustCount(t *testing.T, want int64) {
	t.Helper()
	if count := f.count(t, api.Measures{}); count != want {
		t.Errorf("%d readings were counted, of %d", count, want)
	}
}

func (b *broker) tryChangingTopic(t *testing.T) {
	f := b.newFeed(t, "changing", 20_000)
	produce := func(wantInTopic int64) {
		t.Helper()
		f.produce(120, time.Now())
		f.Flush(t.Context())
		harness.Await(t, "the sources commit", func() bool { return f.committed(f.group) == wantInTopic })
	}
	source := f.source("")
	produce(120)
	b.growTopic(f.topic, 6)
	produce(240)

	// The brokers give a source that returns under its name the partitions that it had, without a rebalance.
	crash(source)
	b.growTopic(f.topic, 8)
	f.source("")
	produce(360)

	f.source("--name second")
	for _, partitions := range []int32{8, 2, 5} {
		b.deleteTopic(f.topic)
		b.createTopic(f.topic, partitions)
		produce(120)
	}
	f.mustCount(t, 720)
}

func (b *broker) tryTwoClusters(t *testing.T) {
	first := b.newFeed(t, "shared", 20_000)
	second := b.newCluster(t, "shared", 20_000)
	first.source("--name one")
	second.source("--name another")
	first.produce(200, time.Now())
	first.awaitCommitted(t, 200)
	second.awaitCommitted(t, 200)

	for flags, want := range map[string]string{"--name one --group " + first.group: "give another --group", "--session-timeout 2s": "group.min.session.timeout.ms"} {
		refused := second.source(flags)
		<-refused.Ended
		if !refused.HasSaid(want) {
			t.Errorf("with %s: %s", flags, &refused.Errors)
		}
	}
	first.produce(200, time.Now())
	first.awaitCommitted(t, 400)
	second.awaitCommitted(t, 400)
	first.mustCount(t, 400)
	second.mustCount(t, 400)
}

func (b *broker) tryTransactions(t *testing.T) {
	f := b.newFeed(t, "transactions", 30_000)
	source := f.source("")
	plain := b.Client
	begin := func(id string, vehicles int) *kgo.Client {
		producer := b.newProducer(kgo.TransactionalID(id), kgo.TransactionTimeout(10*time.Minute))
		check(t, producer.BeginTransaction())
		b.Client = producer
		f.produce(vehicles, time.Now())
		check(t, producer.Flush(t.Context()))
		b.Client = plain
		return producer
	}
	hanging := begin("hanging", 1000)
	f.produce(1, time.Now())
	check(t, begin("aborted", 100).EndTransaction(t.Context(), kgo.TryAbort))
	check(t, begin("aborted", 10).EndTransaction(t.Context(), kgo.TryCommit))
	f.mustCount(t, 11)
	check(t, hanging.EndTransaction(t.Context(), kgo.TryAbort))

	// A source that dies while it holds readings back has not committed past them.
	slow := begin("slow", 20)
	time.Sleep(2 * time.Second)
	crash(source)
	f.source("")
	check(t, slow.EndTransaction(t.Context(), kgo.TryCommit))
	f.mustCount(t, 31)
}
