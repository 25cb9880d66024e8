package client

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestAnImportWaitsForAGatewayThatIsBusy(t *testing.T) {
	var calls atomic.Int32
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer gateway.Close()
	c, err := New(Options{API: []string{gateway.URL}})
	if err == nil {
		_, err = Batches{Client: c}.Import(t.Context(), new(api.Batch))
	}
	if err != nil || calls.Load() != 2 {
		t.Errorf("%d calls ended with %v", calls.Load(), err)
	}
}
