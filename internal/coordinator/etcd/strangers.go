package etcd

import (
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/platform/access"
)

// maxHeaderBytes is far more than a member sends.
const maxHeaderBytes = 4 << 10

// A browser adds some of browserHeaders to every request, whatever the page asks for. A member sends none.
var browserHeaders = []string{"Accept", "Origin", "Sec-Fetch-Mode"}

// refuseBrowsers keeps web pages out. Without TLS the port trusts the users of its machine, but not the sites that they visit.
func refuseBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(browserHeaders, func(name string) bool { return r.Header[name] != nil }) {
			http.Error(w, "this port is for etcd's members", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// newcomers limits the connections that have yet to make a request, which with TLS takes a coordinator's certificate.
type newcomers struct {
	waiting access.Unauthenticated
	leave   sync.Map // of func() by net.Conn
}

func (n *newcomers) stateChanged(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		n.leave.Store(conn, n.waiting.Add(access.SocketOf(conn)))
	} else if leave, ok := n.leave.LoadAndDelete(conn); ok {
		leave.(func())()
	}
}
