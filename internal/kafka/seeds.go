package kafka

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/load"
)

// seeds keeps a source's consumers away from seed addresses that do not answer. Kafka stops naming a broker that hangs, but the
// library goes on asking each seed in turn, and all its other look-ups wait meanwhile. It is safe for concurrent use.
type seeds struct {
	mu        sync.Mutex
	chosen    []string // none until a choice is made
	consumers []*kgo.Client
}

// newConsumer returns a consumer whose seed brokers follow the choice among all.
func (s *seeds) newConsumer(all []string, options []kgo.Opt) (*kgo.Client, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chosen == nil {
		s.chosen = all
	}
	consumer, err := kgo.NewClient(append(options, kgo.SeedBrokers(s.chosen...))...)
	if err == nil {
		s.consumers = append(slices.DeleteFunc(s.consumers, func(c *kgo.Client) bool { return c.Context().Err() != nil }), consumer)
	}
	return consumer, err
}

func (s *seeds) choose(addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.chosen, addresses) {
		s.chosen = addresses
		for _, consumer := range s.consumers {
			_ = consumer.UpdateSeedBrokers(addresses...) // they have been parsed before
		}
	}
}

// watchSeeds chooses the address that answers first. Until stop is called, it chooses again whenever that one fails.
func (s *Source) watchSeeds(ctx context.Context) (stop func(), err error) {
	if len(s.Brokers) < 2 {
		return func() {}, nil
	}
	prober, err := kgo.NewClient(append(slices.Clone(s.Connection), kgo.SeedBrokers(s.Brokers...))...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	brokers, chosen := prober.SeedBrokers(), -1
	choose := func() {
		chosen = firstToAnswer(ctx, brokers)
		if chosen < 0 {
			s.seeds.choose(s.Brokers)
		} else {
			s.seeds.choose(s.Brokers[chosen : chosen+1])
		}
	}
	choose()
	go func() {
		defer prober.Close()
		for load.SleepUntil(ctx, time.Now().Add(checkEvery)) {
			if chosen < 0 || firstToAnswer(ctx, brokers[chosen:chosen+1]) < 0 {
				choose()
			}
		}
	}()
	return cancel, nil
}

// firstToAnswer asks all brokers at once. It returns the index of one, or -1 if none answers.
func firstToAnswer(ctx context.Context, brokers []*kgo.Broker) int {
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	answers := make(chan int, len(brokers))
	for i, broker := range brokers {
		go func() {
			if ping(ctx, broker) != nil {
				i = -1
			}
			answers <- i
		}()
	}
	for range brokers {
		if i := <-answers; i >= 0 {
			return i
		}
	}
	return -1
}

func ping(ctx context.Context, broker kmsg.Requestor) error {
	nothing := kmsg.NewPtrMetadataRequest()
	nothing.Topics = []kmsg.MetadataRequestTopic{}
	_, err := nothing.RequestWith(ctx, broker)
	return err
}
