package mockserver

import (
	"net"
	"net/http"
	"testing"
)

func TestAServerDoesNotTakeItsPortOnTheUsualAddress(t *testing.T) {
	server := Start(http.NotFoundHandler())
	defer server.Close()
	response, err := http.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if ip := server.Listener.Addr().(*net.TCPAddr).IP; response.StatusCode != http.StatusNotFound || !ip.IsLoopback() || ip.Equal(net.IPv4(127, 0, 0, 1)) {
		t.Errorf("status %d from %v", response.StatusCode, ip)
	}
}
