package kafka

import (
	"context"
	"crypto/tls"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// scriptedBrokers fail every request, or have a group with one member.
type scriptedBrokers struct {
	err        error
	memberType int8
}

func (b scriptedBrokers) Request(_ context.Context, request kmsg.Request) (kmsg.Response, error) {
	reply := request.ResponseKind()
	if described, ok := reply.(*kmsg.ConsumerGroupDescribeResponse); ok {
		described.Groups = []kmsg.ConsumerGroupDescribeResponseGroup{{Members: []kmsg.ConsumerGroupDescribeResponseGroupMember{{MemberType: b.memberType}}}}
	}
	return reply, b.err
}

func TestASourceEndsIfItIsLockedOutOrSharesItsGroup(t *testing.T) {
	for brokers, ends := range map[scriptedBrokers]bool{
		{}: false, {err: syscall.ECONNREFUSED}: false,
		{memberType: 1}: true, {err: kerr.SaslAuthenticationFailed}: true, {err: &tls.CertificateVerificationError{}}: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := newSource().watchBrokers(ctx, brokers); (err != nil) != ends {
				t.Errorf("with %+v: %v", brokers, err)
			}
		})
	}
}
