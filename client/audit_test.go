package client

import (
	"errors"
	"slices"
	"testing"
)

func TestAnAuditLogThatLacksEntriesEndsWithAnError(t *testing.T) {
	gateway := scriptedGateway(t, make(chan string, 2),
		`200{"entries":[{"number":4}],"more":true,"incomplete":true}`, `200{"entries":[{"number":5}]}`)
	c, err := New(Options{API: []string{gateway}})
	if err != nil {
		t.Fatal(err)
	}
	var numbers []int64
	for e, failure := range c.Audit(t.Context(), AuditSearch{}) {
		if err = failure; err == nil {
			numbers = append(numbers, e.Number)
		}
	}
	if !slices.Equal(numbers, []int64{4, 5}) || !errors.Is(err, ErrAuditIncomplete) {
		t.Errorf("it gave %v, and then %v", numbers, err)
	}
}
