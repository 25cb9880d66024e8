package etcd

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// fill raises the alarm of a member whose database has reached its quota.
func fill(t *testing.T, e *Embedded) error {
	server := e.running.Load().Server
	_, err := server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: uint64(server.MemberID()),
	})
	return err
}

func TestWritesResumeByThemselvesAfterTheDatabaseWasFull(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.await("the alarm", func() bool { return fill(t, c.members[c.lead().member]) == nil })
	c.write(3)
}

// dialOutside returns an etcd that does nothing about its room by itself, and a coordinator's connection to it.
func dialOutside(t *testing.T) (*Embedded, *External) {
	t.Parallel()
	config := testConfig(t, "outside", map[string]string{})
	config.ClientURL = freeURL(t)
	outside, err := Embed(config)
	must(t, err)
	t.Cleanup(outside.Close)
	must(t, outside.startAlone(t.Context()))
	<-outside.running.Load().Server.ReadyNotify()
	o, err := Dial([]string{config.ClientURL}, Prefix, "coordinator", nil)
	must(t, err)
	t.Cleanup(o.Close)
	return outside, o
}

func TestAnExternalEtcdThatIsFullIsGivenRoom(t *testing.T) {
	outside, o := dialOutside(t)
	must(t, fill(t, outside))
	if _, err := o.Campaign(t.Context(), func(string) {}); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("a full etcd said %v", err)
	}
	_, err := o.Campaign(t.Context(), func(string) {})
	must(t, err)
}

func TestTheLeaderCompactsAnExternalEtcd(t *testing.T) {
	_, o := dialOutside(t)
	o.compactEvery = 10 * time.Millisecond
	term, _ := campaign(t, o)
	must(t, term.Commit([]Row{{"row", []byte("value")}}))
	for deadline := time.Now().Add(waitLimit); time.Now().Before(deadline); time.Sleep(o.compactEvery) {
		if _, err := o.client.Get(t.Context(), Prefix+leaderKey, clientv3.WithRev(term.fence)); errors.Is(err, rpctypes.ErrCompacted) {
			return
		}
	}
	t.Error("its old values are still there")
}
