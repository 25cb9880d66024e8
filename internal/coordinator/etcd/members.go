package etcd

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Each member of an external etcd is asked this often whether it serves, and has this long to reply.
const servingProbe = time.Second

// servingMembers directs a client's calls to the members of an external etcd that can serve them. By itself the client takes the members
// in turn, and skips only a member that it cannot connect to, but not one that hangs or is cut off from the others.
type servingMembers struct {
	client *clientv3.Client
	all    []string

	mu      sync.Mutex
	serving map[string]bool
}

// watch probes one member, through a client of its own, until the shared client is closed.
func (s *servingMembers) watch(url string, member *clientv3.Client, key string) {
	defer member.Close()
	for ctx := s.client.Ctx(); ctx.Err() == nil; {
		try, cancel := context.WithTimeout(ctx, servingProbe)
		_, err := member.Get(try, key) // It is linearizable, and so needs a majority.
		s.note(url, err == nil)
		<-try.Done()
		cancel()
	}
}

func (s *servingMembers) note(url string, serves bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.serving[url] == serves || s.client.Ctx().Err() != nil {
		return
	}
	s.serving[url] = serves
	urls := slices.DeleteFunc(slices.Clone(s.all), func(url string) bool { return !s.serving[url] })
	if len(urls) == 0 { // They may only be slow.
		urls = s.all
	}
	s.client.SetEndpoints(urls...)
}
