package auditlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/control"
)

func TestTheNewestEntriesAreKeptWithoutGapsUnderEachLeader(t *testing.T) {
	log, store := new(Log), map[string][]byte{}
	many := slices.Repeat([]string{strings.Repeat("x", 1000)}, 10*maxSubjects+1)
	const rounds, perRound = 16, 12
	for range rounds {
		for _, subjects := range [][]string{many, nil} {
			log.Add(api.AuditEntry{Subjects: subjects, Detail: "\xff"})
			for _, row := range log.Flush() {
				if store[row.Key] = row.Value; len(row.Value) == 0 {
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

func TestATokenHasNoRoomForAWeekUnderAnyLeaderOnceItHasUsedItsPart(t *testing.T) {
	var first, next Log
	ids := slices.Repeat([]string{strings.Repeat("x", 1000)}, maxSubjects)
	for _, author := range []string{"intern", "another"} {
		for first.HasRoomFor(author) {
			first.Add(api.AuditEntry{By: author, Subjects: ids})
		}
	}
	for _, row := range first.Flush() {
		if err := next.Load(row); err != nil {
			t.Fatal(err)
		}
	}
	next.ExpireCharges(ChargedFor.Milliseconds() - 1)
	if dropped := len(next.Flush()); next.HasRoomFor("intern") || !next.HasRoomFor("roads") || dropped > 0 {
		t.Errorf("within the week, %v are charged and %d segments dropped", next.byAuthor, dropped)
	}
	next.ExpireCharges(ChargedFor.Milliseconds())
	if next.Flush(); !next.HasRoomFor("intern") || next.bytes < KeptBytes || next.bytes > KeptBytes+1<<20 {
		t.Errorf("after it, %v are charged and %d bytes kept", next.byAuthor, next.bytes)
	}
}

func TestOneTokensChangesDoNotPushOutAnOldEntry(t *testing.T) {
	known.Bug(t, "a-full-audit-log-drops-or-refuses")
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
