package main

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/acks"
)

func TestUnsavedReadingsAreListedWholeWhenSecondsAreDoneAtOnce(t *testing.T) {
	const seconds, each = 16, 5000
	var work load.Load
	c := loadCommand{Unsaved: filepath.Join(t.TempDir(), "unsaved.csv")}
	finish, err := c.listUnsaved(&work)
	check(t, err)
	second := &load.StationSecond{Readings: make([]client.Reading, each), Statuses: make([]acks.Set, each)}
	for i := range second.Statuses {
		second.Statuses[i] = acks.Set(0).With(client.Shed)
	}
	var calls sync.WaitGroup
	for range seconds {
		calls.Go(func() { work.Done(second) })
	}
	calls.Wait()
	check(t, finish())
	text, err := os.ReadFile(c.Unsaved)
	check(t, err)
	if rows := strings.Count(string(text), "\n0,0,0.0000000,0.0000000,0.00,shed"); rows != seconds*each {
		t.Errorf("%d rows are whole", rows)
	}
}
