package client

import (
	"net/http"
	"testing"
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
