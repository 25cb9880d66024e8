package etcd

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnExternalEtcdIsUsedThoughOneMemberTakesCallsAndNeverReplies(t *testing.T) {
	t.Parallel()
	config := testConfig(t, "outside", map[string]string{})
	config.ClientURL = freeURL(t)
	defer startAlone(t, config).Close()
	hung := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	hung.Config.Protocols = new(http.Protocols)
	hung.Config.Protocols.SetUnencryptedHTTP2(true)
	hung.Start()
	defer hung.Close()
	o, err := Dial([]string{hung.URL, config.ClientURL}, Prefix, "coordinator", nil)
	must(t, err)
	defer o.Close()

	lead := func() error {
		term, err := o.Campaign(t.Context(), func(string) {})
		for i := 0; i < 10 && err == nil; i++ {
			err = term.Commit(nil)
		}
		return err
	}
	// A coordinator campaigns again after a failure, and its first calls may come before the first probes.
	for range 5 {
		if err = lead(); err == nil {
			return
		}
	}
	t.Fatalf("no term lasted for ten calls: %v", err)
}
