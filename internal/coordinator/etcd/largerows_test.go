package etcd

import (
	"fmt"
	"strings"
	"testing"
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

func TestAMemberStartsWithoutReadingAllOfAVeryLargeLog(t *testing.T) {
	config := testConfig(t, "alone", map[string]string{})
	e, term, _ := leadAlone(t, config)
	term.entryBytes = 0 // as an earlier version wrote
	var last string
	for i := range maxLogBytes>>22 + 1 {
		last = fmt.Sprint(i, strings.Repeat("x", 4<<20))
		must(t, term.Commit([]Row{{"large", []byte(last)}}))
	}
	e.Close()
	log, err := memberFolder(config.Dir).readLog(false)
	if must(t, err); len(log.entries) > 5 {
		t.Errorf("it reads %d entries", len(log.entries))
	}
	for range 2 {
		e, term, rows := leadAlone(t, config)
		if asMap(rows)["large"] != last {
			t.Error("the last write is lost")
		}
		last = "small"
		must(t, term.Commit([]Row{{"large", []byte(last)}}))
		e.Close()
	}
}
