package load

import (
	"net/http"
	"testing"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/lease"
)

func TestNothingIsRenewedWhileOnlyPlainRequestsPass(t *testing.T) {
	proxy := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == lease.Path {
			w.WriteHeader(http.StatusNoContent)
		} else {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer proxy.Close()
	sender, err := client.NewSender([]string{proxy.URL}, client.SendOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	if sender.Connect(t.Context()) == nil {
		t.Fatal("the proxy took the stream")
	}
	leases := NewLeases([]string{proxy.URL}, "", nil)
	leases.Renew(t.Context(), lease.Whole("source-before"))
	leases.Sender = sender
	leases.Renew(t.Context(), lease.Whole("source-after"))
	if taken := leases.Taken(); len(taken) != 1 || taken[0] != "source-before" {
		t.Errorf("it renewed %q", taken)
	}
}

func TestRenewalsGoStraightToTheStationsAsStreamsDo(t *testing.T) {
	if NewLeases(nil, "", nil).client.Transport.(*http.Transport).Proxy != nil {
		t.Error("they obey HTTP_PROXY")
	}
}
