package access

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestAClientThatWritesAllBeforeItReadsGetsTheRefusal(t *testing.T) {
	router := NewRouter(NewKeyring(""))
	router.HandleFunc("POST /", Manage, func(w http.ResponseWriter, r *http.Request) {
		r.Body.Close()
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	})
	server := mockserver.Start(router)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	body := bytes.Repeat([]byte{' '}, 40<<20)
	if _, err := fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(body), body); err != nil {
		t.Fatal(err)
	}
	if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || reply.StatusCode != http.StatusRequestEntityTooLarge {
		t.Fatal(reply, err)
	}
}
