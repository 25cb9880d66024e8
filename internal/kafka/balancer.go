package kafka

import (
	"cmp"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A balancer divides the partitions among a group's sources.
type balancer struct {
	kgo.GroupBalancer
	cluster string
	// toOne gives all partitions to one source, and the others stand by. Thinning needs that, since a vehicle's readings may be in any partition.
	toOne bool
}

func (s *Source) balancer() balancer {
	return balancer{kgo.CooperativeStickyBalancer(), s.Cluster, s.Thinner.Every > 0}
}

// ProtocolName has the cluster's id. All members of a group must have a balancer in common, so the brokers
// keep the sources of two clusters from sharing one, in which each cluster would get only some of the readings.
func (b balancer) ProtocolName() string { return "gridline-" + b.cluster }

func (b balancer) MemberBalancer(members []kmsg.JoinGroupResponseMember) (kgo.GroupMemberBalancer, map[string]struct{}, error) {
	if !b.toOne {
		return b.GroupBalancer.MemberBalancer(members)
	}
	group, err := kgo.NewConsumerBalancer(allToOne{}, members)
	if err != nil {
		return nil, nil, err
	}
	return group, group.MemberTopics(), nil
}

type allToOne struct{}

// Balance leaves the partitions with the source that had some last, since its thinner knows the present intervals.
func (allToOne) Balance(group *kgo.ConsumerBalancer, partitions map[string]int32) kgo.IntoSyncAssignment {
	type source struct {
		member *kmsg.JoinGroupResponseMember
		topics []string
		hadIn  int32 // the group's generation in which it had partitions, or -1
	}
	var sources []source
	group.EachMember(func(member *kmsg.JoinGroupResponseMember, meta *kmsg.ConsumerMemberMetadata) {
		s := source{member, meta.Topics, -1}
		if len(meta.OwnedPartitions) > 0 {
			s.hadIn = max(meta.Generation, 0)
		}
		sources = append(sources, s)
	})
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(b.hadIn, a.hadIn) })
	plan := group.NewPlan()
	for topic, count := range partitions {
		if i := slices.IndexFunc(sources, func(s source) bool { return slices.Contains(s.topics, topic) }); i >= 0 {
			for number := range count {
				plan.AddPartition(sources[i].member, topic, number)
			}
		}
	}
	plan.AdjustCooperative(group)
	return plan
}
