package access

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestARequestThatLayUnreadArrivedWhenItsBytesDid(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil || StampArrivals(listener) != nil {
			t.Fatal("cannot listen with stamps", err)
		}
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		before := time.Now()
		fmt.Fprint(conn, "DELETE / HTTP/1.1\r\nHost: gateway\r\n\r\n")
		if hangsUp {
			conn.Close()
		}
		time.Sleep(100 * time.Millisecond)
		resumed := time.Now()

		arrivals := make(chan time.Time)
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { arrivals <- Arrival(r.Context()) })}
		defer server.Close()
		go server.Serve(NewAuthenticator(server, listener))
		if at := <-arrivals; at.IsZero() != hangsUp || !at.Before(resumed) || !hangsUp && at.Before(before.Add(-time.Second)) {
			t.Errorf("it was sent at %v and read after %v, and arrived at %v; its sender hung up: %v", before, resumed, at, hangsUp)
		}
	}
}
