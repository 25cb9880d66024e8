package access

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/api"
)

// A pipePort is a listener without sockets.
type pipePort struct {
	net.Listener
	conns chan net.Conn
}

func (p pipePort) Accept() (net.Conn, error) {
	if conn, ok := <-p.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipePort) Close() error { close(p.conns); return nil }

func servePipes(t *testing.T) pipePort {
	r := routerOf(api.Limits{}, "a")
	r.HandleFunc("/public", Public, func(http.ResponseWriter, *http.Request) {})
	return serveOnPipes(t, r)
}

func serveOnPipes(t *testing.T, r *Router) pipePort {
	port, server := pipePort{conns: make(chan net.Conn)}, &http.Server{Handler: r}
	go server.Serve(NewAuthenticator(server, port))
	t.Cleanup(func() { server.Close(); time.Sleep(time.Minute) })
	return port
}

// send opens a connection, and writes as much of the text as the server takes.
func (p pipePort) send(text string) net.Conn {
	near, far := net.Pipe()
	p.conns <- far
	go io.WriteString(near, text)
	return near
}

// statusAt is 0 if no reply comes within a minute.
func statusAt(conn net.Conn) int {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
		return response.StatusCode
	}
	return 0
}

func TestARequestWithoutATokenCannotHoldALargeHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := servePipes(t)
		for name, c := range map[string]struct {
			fields string
			want   int
		}{
			"ordinary":                {strings.Repeat("a: b\r\n", 20), 200},
			"long":                    {"a: " + strings.Repeat("b", 30_000) + "\r\n", 431},
			"many fields":             {strings.Repeat("a:\r\n", 1000), 431},
			"a body that never comes": {"Content-Length: 1\r\n", 200},
		} {
			if got := statusAt(port.send("GET /public HTTP/1.1\r\nHost: x\r\n" + c.fields + "\r\n")); got != c.want {
				t.Errorf("%s: got %d, want %d", name, got, c.want)
			}
		}
	})
}

func TestUnfinishedHeadersAreLimitedInAllAndAShortOneIsSpared(t *testing.T) {
	const request = "GET /echo HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer root\r\n"
	long := request + "a: " + strings.Repeat("b", 15_000)
	for name, text := range map[string]string{"first on its connection": long, "after a token's request": request + "\r\n" + long} {
		synctest.Test(t, func(t *testing.T) {
			port := servePipes(t)
			honest := port.send(request)
			var open atomic.Int64
			for range 1000 {
				conn := port.send(text)
				open.Add(1)
				go func() { io.Copy(io.Discard, conn); open.Add(-1) }()
				synctest.Wait()
			}
			if held := int(open.Load()) * (len(long) - 4096); held > maxAnonymousBytes { // less what was read ahead
				t.Errorf("%s: %d connections hold %d bytes", name, open.Load(), held)
			}
			fmt.Fprint(honest, "\r\n")
			if statusAt(honest) != http.StatusOK {
				t.Errorf("%s: the short request was not served", name)
			}
		})
	}
}

func TestOnlySoManyRequestsWaitForTheirRefusals(t *testing.T) {
	for _, token := range []string{"wrong", "a"} {
		synctest.Test(t, func(t *testing.T) {
			r := routerOf(api.Limits{Connections: 1}, "a")
			p, _ := r.keyring.Find(t.Context(), "a")
			p.Connect(new(closer))
			var waiting atomic.Int64
			for range 2 * mostHeld {
				waiting.Add(1)
				go func() {
					state := context.WithValue(t.Context(), connStateKey{}, &connState{})
					request := httptest.NewRequestWithContext(state, "GET", "/echo", nil)
					request.Header.Set("Authorization", "Bearer "+token)
					r.ServeHTTP(httptest.NewRecorder(), request)
					waiting.Add(-1)
				}()
			}
			synctest.Wait()
			if waiting.Load() != mostHeld {
				t.Errorf("with token %q, %d wait", token, waiting.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestConnectionsThatWaitForTheirTokensRateStillGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = 4 * mostClosing
		r := routerOf(api.Limits{Connections: most, RequestsPerS: 10 * most}, "slow", "other")
		r.keyring.LimitConnections(most * connectionBytes)
		slow, _ := r.keyring.Find(t.Context(), "slow")
		slow.ChargeInput(3600 * slow.Limits.BytesInPerS)
		port := serveOnPipes(t, r)
		post := func(token string) net.Conn {
			defer synctest.Wait()
			return port.send("POST /echo HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + token + "\r\nContent-Length: 1\r\n\r\n.")
		}
		for range most {
			post("slow")
		}
		var conns []net.Conn
		for range most / 2 {
			conns = append(conns, post("other"))
		}
		served := 0
		for _, conn := range conns {
			if statusAt(conn) == http.StatusOK {
				served++
			}
		}
		if served != most/2 {
			t.Errorf("the other token got %d of %d", served, most/2)
		}
		time.Sleep(2 * time.Hour)
	})
}
