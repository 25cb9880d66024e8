package etcd

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
)

func TestAnInterruptedResumptionHindersNoLaterOne(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	for range 2 {
		before := c.members[0].status().Generation
		c.stop(0, 1, 2)
		c.start(0, 1, 2)
		c.await("a vote", func() bool { return c.members[0].status().Generation > before })
	}
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.awaitAll()
	c.stop(0)
	c.write(1)
}

// A silence is the rest of a reply from a member that has frozen.
type silence struct{ context.Context }

func (s silence) Read([]byte) (int, error) {
	<-s.Done()
	return 0, s.Err()
}

func TestFourGoOnWhenTheSourceOfACopyFreezes(t *testing.T) {
	long.Waits(t, "a copy stalls until it is given up")
	c := newFive(t)
	c.write(3)
	receiver := (c.awaitAll().member + 1) % 5
	c.stop(receiver)

	source := make(chan string, 1)
	var first sync.Once
	c.copying = func(request *http.Request, response *http.Response) {
		first.Do(func() {
			response.Body.Close()
			response.Body = io.NopCloser(silence{request.Context()})
			source <- "http://" + request.URL.Host
		})
	}
	c.start(receiver)
	url := <-source
	c.stop(slices.IndexFunc(c.configs[:], func(config Config) bool { return config.Peers[config.Name] == url }))
	c.awaitRunning(receiver)
	c.write(1)
}

func TestTheOthersGoOnWhenTheReceiverOfACopyFreezes(t *testing.T) {
	long.Only(t, "it copies 16 MB twice, which under the race detector can take all the time that the members are allowed")
	c := newTestCluster(t)
	for n := 0; n < 16; { // megabytes, which is more than two sockets hold
		if c.lead().Commit([]Row{{fmt.Sprint("large-", n), bytes.Repeat([]byte{1}, 1<<20)}}) == nil {
			n++
		}
	}
	c.awaitAll()
	c.stop(2)
	c.write(1)
	unread, err := http.Get(c.configs[0].Peers["member-0"] + imagePath)
	must(t, err)
	defer unread.Body.Close()

	c.stop(1)
	c.start(1, 2)
	c.write(1)
}
