package etcd

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/platform/disk"
)

// etcd keeps every old value until it is compacted. Once its file has reached the quota, it raises an alarm and refuses every write,
// even that of the leader key, until somebody has shrunk the file and cleared the alarm. The coordinators do all that themselves.

const (
	quotaBytes = 8 << 30 // of an embedded member
	// roomTimeout allows for rewriting a whole database.
	roomTimeout = 5 * time.Minute
)

// keepRoom shrinks the member's database whenever any member's is full, until ctx ends. It also tells the state machine whether
// the disk has room for a copy of the member's files.
func (e *Embedded) keepRoom(ctx context.Context) {
	for {
		select {
		case <-time.After(e.config.Election):
		case <-ctx.Done():
			return
		}
		cramped := disk.LacksRoomAt(e.config.Dir, memberFolder(e.config.Dir).copyBytes())
		e.decide(func(m *quorum.Member, _ time.Duration) { m.Cramped(cramped) })
		member := e.running.Load()
		if member == nil || !slices.ContainsFunc(member.Server.Alarms(), isFull) && member.Server.Backend().Size() < quotaBytes {
			continue
		}
		err := makeRoom(ctx, member.client, func(context.Context) error {
			e.disk.RLock()
			defer e.disk.RUnlock()
			if e.running.Load() != member || member.stopped() {
				return ErrStopped
			}
			return member.Server.Defragment()
		})
		e.config.Log.Warn("etcd's database was full, so its old values are being dropped", "error", err)
	}
}

func (o *External) makeRoom(ctx context.Context) error {
	return makeRoom(ctx, o.client, func(ctx context.Context) (err error) {
		for _, endpoint := range o.urls {
			try, cancel := context.WithTimeout(ctx, requestTimeout)
			_, failure := o.client.Status(try, endpoint) // Defragmenting a member that is down would wait for it.
			cancel()
			if failure == nil {
				_, failure = o.client.Defragment(ctx, endpoint)
			}
			err = errors.Join(err, failure)
		}
		return err
	})
}

// keepCompacting drops the values that were replaced over one interval ago, until ctx ends. An external etcd by default never does.
func (o *External) keepCompacting(ctx context.Context, revision int64) {
	for {
		select {
		case <-time.After(o.compactEvery):
		case <-ctx.Done():
			return
		}
		_, _ = o.client.Compact(ctx, revision) // This fails if somebody else has compacted further, which does no harm.
		if r, err := o.client.Get(ctx, o.prefix+probeKey); err == nil {
			revision = r.Header.Revision
		}
	}
}

func isFull(alarm *etcdserverpb.AlarmMember) bool {
	return alarm.Alarm == etcdserverpb.AlarmType_NOSPACE
}

// makeRoom drops all old values, shrinks the files and clears the alarms. A member that is still full raises its alarm again.
func makeRoom(ctx context.Context, client *clientv3.Client, defragment func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	newest, err := client.Get(ctx, Prefix+probeKey)
	if err == nil {
		_, err = client.Compact(ctx, newest.Header.Revision, clientv3.WithCompactPhysical())
	}
	if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	// A failure does not end the work, since a member that is down must not keep the others from going on.
	failure := defragment(ctx)
	raised, err := client.AlarmList(ctx)
	if err != nil {
		return err
	}
	for _, alarm := range raised.Alarms {
		if isFull(alarm) {
			_, err := client.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm))
			failure = errors.Join(failure, err)
		}
	}
	return failure
}
