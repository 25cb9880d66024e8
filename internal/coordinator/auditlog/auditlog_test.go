package auditlog

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/control"
)

func TestTheNewestEntriesAreKeptWithoutGapsUnderEachLeader(t *testing.T) {
	log, store := new(Log), map[string][]byte{}
	many := slices.Repeat([]string{strings.Repeat("x", 1000)}, 10*maxSubjects+1)
	const rounds, perRound = 16, 12
	for range rounds {
		for _, subjects := range [][]string{many, nil} {
			log.Add(api.AuditEntry{Subjects: subjects, Detail: "\xff"})
			log.MarkStored(math.MaxInt64)
			for _, row := range log.Flush() {
				store[row.Key] = row.Value
				if len(row.Value) == 0 {
					delete(store, row.Key)
				}
			}
		}
		log = new(Log)
		for key, value := range store {
			if err := log.Load(etcd.Row{Key: key, Value: value}); err != nil {
				t.Fatal(err)
			}
		}
	}
	var start control.AuditStart
	kept := 0
	for page := log.Read(start); len(page) > 0; page = log.Read(start) {
		entries, err := control.DecodeAudit(page)
		for _, e := range entries {
			if err != nil || start.After != 0 && e.Number != start.After+1 {
				t.Fatalf("entry %d follows %d: %v", e.Number, start.After, err)
			}
			start.After = e.Number
		}
		kept += len(page)
	}
	if start.After != rounds*perRound || kept < KeptBytes || kept > KeptBytes+1<<20 {
		t.Errorf("%d bytes are kept, up to entry %d", kept, start.After)
	}
}

func TestOneTokensChangesDoNotPushOutAnEntryOfTheSameHour(t *testing.T) {
	var log Log
	log.Add(api.AuditEntry{By: api.RootName, Action: "token.create", Subjects: []string{"intern"}})
	ids := slices.Repeat([]string{strings.Repeat("x", 64)}, 4096)
	for range KeptBytes/(64*4096) + 1 {
		log.Add(api.AuditEntry{By: "intern", Action: "query.create", Subjects: ids})
		log.Flush()
	}
	if entries, err := control.DecodeAudit(log.Read(control.AuditStart{})); err != nil || entries[0].Number != 1 {
		t.Errorf("the log begins at entry %d: %v", entries[0].Number, err)
	}
}

func TestATokenHasNoRoomUnderAnyLeaderUntilItsEntriesAreStored(t *testing.T) {
	var first, next Log
	for _, author := range []string{"intern", "another"} {
		flood(t, &first, author, func() {})
	}
	for _, row := range first.Flush() {
		if err := next.Load(row); err != nil {
			t.Fatal(err)
		}
	}
	next.ExpireCharges(100 * ChargedFor.Milliseconds())
	if dropped := len(next.Flush()); next.HasRoomFor("intern") || !next.HasRoomFor("roads") || dropped > 0 {
		t.Errorf("before, %v are charged and %d segments dropped", next.byAuthor, dropped)
	}
	next.MarkStored(math.MaxInt64)
	next.Flush()
	if !next.HasRoomFor("intern") || next.bytes < KeptBytes || next.bytes > KeptBytes+1<<20 {
		t.Errorf("afterwards, %v are charged and %d bytes kept", next.byAuthor, next.bytes)
	}
}

// flood adds entries until their author has no room.
func flood(t *testing.T, log *Log, author string, afterEach func()) {
	ids := slices.Repeat([]string{strings.Repeat("x", 1000)}, maxSubjects)
	for added := 0; log.HasRoomFor(author); added += 1000 * maxSubjects {
		if added > allowanceBytes {
			t.Fatal(author, "is never refused")
		}
		log.Add(api.AuditEntry{By: author, Subjects: ids})
		afterEach()
	}
}

func TestATokenCannotFillTheStore(t *testing.T) {
	var log Log
	flood(t, &log, "intern", func() { log.MarkStored(math.MaxInt64) })
	log.ExpireCharges(ChargedFor.Milliseconds() - 1)
	if log.HasRoomFor("intern") || log.InReserve("intern", 1) || !log.HasRoomFor("roads") {
		t.Error("the allowance is not the token's own, or has come back early")
	}
	log.ExpireCharges(ChargedFor.Milliseconds())
	if !log.HasRoomFor("intern") {
		t.Error("the allowance has not come back")
	}
}

func TestOneTokensChangesDoNotPushOutAnOldEntry(t *testing.T) {
	var log Log
	log.Add(api.AuditEntry{By: api.RootName, Action: "token.create", Subjects: []string{"intern"}})
	ids := slices.Repeat([]string{strings.Repeat("x", 64)}, 4096)
	for week := range int64(3) {
		millis := week * ChargedFor.Milliseconds()
		for log.ExpireCharges(millis); log.HasRoomFor("intern"); log.Flush() {
			log.Add(api.AuditEntry{TimeMS: millis, By: "intern", Action: "query.create", Subjects: ids})
		}
	}
	if entries, err := control.DecodeAudit(log.Read(control.AuditStart{})); err != nil || entries[0].Number != 1 {
		t.Errorf("the log begins at entry %d: %v", entries[0].Number, err)
	}
}
