package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/load"
)

const checkEvery = 2 * time.Second

// watchBrokers returns when ctx ends, or with a trouble that has lasted and of which no poll would tell.
func (s *Source) watchBrokers(ctx context.Context, brokers kmsg.Requestor) error {
	for well := time.Now(); load.SleepUntil(ctx, time.Now().Add(checkEvery)); {
		if err := s.trouble(ctx, brokers); err == nil {
			well = time.Now()
		} else if time.Since(well) >= lastingFor {
			return err
		}
	}
	return nil
}

func (s *Source) trouble(ctx context.Context, brokers kmsg.Requestor) error {
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	err := ping(ctx, brokers)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, kerr.SaslAuthenticationFailed) {
		return fmt.Errorf("cannot connect to Kafka at %v any more: %w", s.Brokers, err)
	}
	// Once a member speaks the group protocol of Kafka 4, the brokers share the partitions out whatever the members' balancers are.
	request := kmsg.NewPtrConsumerGroupDescribeRequest()
	request.Groups = []string{s.Group}
	const classic = 0
	isOther := func(m kmsg.ConsumerGroupDescribeResponseGroupMember) bool { return m.MemberType != classic }
	if reply, err := request.RequestWith(ctx, brokers); err == nil && len(reply.Groups) == 1 && slices.ContainsFunc(reply.Groups[0].Members, isOther) {
		return s.groupInUse()
	}
	return nil
}

func (s *Source) groupInUse() error {
	return fmt.Errorf("the group %s is in use for another cluster or by another program, which would get some of the readings: give another --group", s.Group)
}
