// Package mockserver starts HTTP servers for tests, each on a loopback address of its own.
//
// Many tests close a server while its clients go on retrying, and the kernel soon gives that port to another test.
// On 127.0.0.1 the other test's server would then get those clients' requests.
package mockserver

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
)

// Start is httptest.NewServer on a random address in 127.0.0.0/8.
func Start(handler http.Handler) *httptest.Server {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), rand.IntN(256)))
	if err != nil {
		panic(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}
