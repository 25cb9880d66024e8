package kafka

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// serveMetadata is a broker that knows of nothing. While it hangs it takes requests, and answers none.
func serveMetadata(conn net.Conn, hangs func() bool) {
	defer conn.Close()
	var size uint32
	for binary.Read(conn, binary.BigEndian, &size) == nil {
		request := make([]byte, size)
		if _, err := io.ReadFull(conn, request); err != nil || hangs() {
			continue
		}
		reply := kmsg.ResponseForKey(int16(binary.BigEndian.Uint16(request)))
		reply.SetVersion(int16(binary.BigEndian.Uint16(request[2:])))
		if versions, ok := reply.(*kmsg.ApiVersionsResponse); ok {
			versions.ApiKeys = []kmsg.ApiVersionsResponseApiKey{{ApiKey: kmsg.Metadata.Int16(), MaxVersion: 4}}
		}
		body := reply.AppendTo(request[4:8])
		conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
}

func TestASourceWaitsForNoAddressThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource()
		s.Brokers = []string{"a.test:9092", "b.test:9092", "c.test:9092"}
		var hung atomic.Value
		s.Connection = []kgo.Opt{kgo.Dialer(func(_ context.Context, _, address string) (net.Conn, error) {
			near, far := net.Pipe()
			go serveMetadata(far, func() bool { return hung.Load() == address })
			return near, nil
		})}
		hung.Store(s.Brokers[0])
		began := time.Now()
		stop, err := s.watchSeeds(t.Context())
		if err != nil || s.connect(&s.live) != nil {
			t.Fatal("no consumer", err)
		}
		for _, next := range []int{1, 2, 0, 1} {
			for range s.Brokers {
				if err := s.checkTopics(t.Context()); err != nil || time.Since(began) > time.Second {
					t.Errorf("while %s hangs, look-ups took %v, with error %v", hung.Load(), time.Since(began), err)
				}
			}
			hung.Store(s.Brokers[next])
			time.Sleep(9 * time.Second) // as long as Kafka takes to drop a broker
			began = time.Now()
		}
		stop()
		s.live.consumer.Close()
		time.Sleep(time.Minute)
	})
}
