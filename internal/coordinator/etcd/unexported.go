package etcd

import (
	"context"
	"net/http"
	"reflect"

	"go.etcd.io/raft/v3"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

// etcd exports no way to do the following, so these functions reach into its server's private
// fields. If the fields change, every test of a member that leaves Raft fails.

// lastInMemory is the end of the log as Raft had it, which includes all that the member has acknowledged.
func (r *running) lastInMemory() quorum.Position {
	storage := (*raft.MemoryStorage)(reflect.ValueOf(r.Server).Elem().FieldByName("r").FieldByName("raftStorage").UnsafePointer())
	index, _ := storage.LastIndex()
	term, _ := storage.Term(index)
	return quorum.Position{Term: term, Index: index}
}

// hangUpWhenStopping lets the server stop at once beside silent peers. A leader asks each for its version all the time, and would wait for every call to time out.
func (r *running) hangUpWhenStopping(scheme string) {
	transport := (*http.Transport)(reflect.ValueOf(r.Server).Elem().FieldByName("peerRt").Elem().UnsafePointer())
	calls := transport.Clone()
	stopping, stop := context.WithCancel(context.Background())
	transport.RegisterProtocol(scheme, callsUntil{calls, stopping})
	go func() {
		<-r.Server.StoppingNotify()
		stop()
		calls.CloseIdleConnections()
	}()
}

// callsUntil gives up the requests that wait for a response when a context ends.
type callsUntil struct {
	transport http.RoundTripper
	end       context.Context
}

func (c callsUntil) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer context.AfterFunc(c.end, cancel)()
	return c.transport.RoundTrip(r.WithContext(ctx))
}
