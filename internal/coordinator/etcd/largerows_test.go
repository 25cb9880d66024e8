package etcd

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
)

// leadAlone starts a member that has no peers.
func leadAlone(t *testing.T, config Config) (*Embedded, *Term, []Row) {
	e, err := Embed(config)
	must(t, err)
	must(t, e.Start(t.Context()))
	term, err := e.Campaign(t.Context(), func(string) {})
	must(t, err)
	rows, err := term.Load()
	must(t, err)
	return e, term, rows
}

func TestALargeWriteTakesItsShareOfTheEntriesThatEtcdKeeps(t *testing.T) {
	e, term, _ := leadAlone(t, testConfig(t, "alone", map[string]string{}))
	defer e.Close()
	server := e.running.Load().Server
	before := server.CommittedIndex()
	must(t, term.Commit([]Row{{"large", make([]byte, 1<<20)}}))
	if entries := server.CommittedIndex() - before; entries < 1<<20/entryBytes {
		t.Errorf("a megabyte took %d entries", entries)
	}
}

// commitUnpadded writes a row as an earlier version did. A slow disk ends the term, so it begins new ones as a coordinator would.
func commitUnpadded(t *testing.T, e *Embedded, term *Term, row Row) *Term {
	for term.entryBytes = 0; term.Commit([]Row{row}) != nil; term.entryBytes = 0 {
		t.Log(term.Err())
		next, err := e.Campaign(t.Context(), func(string) {})
		if err == nil {
			term = next
			_, err = term.Load()
		}
		if errors.Is(err, ErrStopped) || errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	}
	return term
}

func TestAMemberStartsWithoutReadingAllOfAVeryLargeLog(t *testing.T) {
	long.Waits(t, "it writes a very large log")
	config := testConfig(t, "alone", map[string]string{})
	e, term, _ := leadAlone(t, config)
	var last string
	for i := range maxLogBytes>>22 + 1 {
		last = fmt.Sprint(i, strings.Repeat("x", 4<<20))
		term = commitUnpadded(t, e, term, Row{"large", []byte(last)})
	}
	e.Close()
	log, err := memberFolder(config.Dir).readLog(false)
	must(t, err)
	if len(log.entries) > 5 {
		t.Errorf("it reads %d entries", len(log.entries))
	}
	for range 2 {
		e, term, rows := leadAlone(t, config)
		if asMap(rows)["large"] != last {
			t.Error("the last write is lost")
		}
		last = "small"
		commitUnpadded(t, e, term, Row{"large", []byte(last)})
		e.Close()
	}
}
