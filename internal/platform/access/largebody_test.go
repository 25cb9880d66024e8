package access

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/gridline/gridline/api"
)

func TestABodyOverATokensLimitIsRefusedAtOnceAndCanStillBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		serveOnPipes(t, routerOf(api.Limits{}, "a")).conns <- far
		body := bytes.Repeat([]byte{' '}, 17<<20)
		fmt.Fprintf(near, "POST /echo HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer a\r\nContent-Length: %d\r\n\r\n", len(body))
		reply, err := http.ReadResponse(bufio.NewReader(near), nil)
		if err != nil || reply.StatusCode != http.StatusRequestEntityTooLarge {
			t.Fatal(reply, err)
		}
		if _, err := io.ReadAll(reply.Body); err != nil {
			t.Fatal(err)
		}
		if _, err := near.Write(body); err != nil {
			t.Error(err)
		}
	})
}
