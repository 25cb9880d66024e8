package client

import (
	"io"
	"net/http"
	"testing"

	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestAProxysNotFoundIsNotTheClusters(t *testing.T) {
	const ofProxy = `404<html/>`
	calls := make(chan string, 5)
	c, err := New(Options{API: []string{scriptedGateway(t, calls, ofProxy, ofProxy), scriptedGateway(t, calls, `200{}`, `404{"detail":"there is no such query"}`, ofProxy)}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Latest(t.Context(), "q"); err != nil {
		t.Fatalf("with one gateway down: %v", err)
	}
	if _, err := c.Latest(t.Context(), "q"); StatusOf(err) != http.StatusNotFound {
		t.Fatalf("without the query: %v", err)
	}
	if _, err := c.Latest(t.Context(), "q"); err == nil || StatusOf(err) != 0 {
		t.Errorf("with both gateways down: %v", err)
	}
}

func TestAProxysPageConfirmsNoRemoval(t *testing.T) {
	proxy := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html>Back soon</html>") }))
	defer proxy.Close()
	c, err := New(Options{API: []string{proxy.URL}})
	if err != nil {
		t.Fatal(err)
	}
	if c.RemoveHistory(t.Context(), "q", 1) == nil {
		t.Error("the history is said to be removed")
	}
}
