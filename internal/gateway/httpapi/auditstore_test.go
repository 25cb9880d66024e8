package httpapi

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/auditlog"
	"github.com/gridline/gridline/internal/model/control"
)

func TestEntriesThatTheLeaderHasDroppedAreReadFromTheStore(t *testing.T) {
	r := newHarness(t, 2)
	const entries = 150
	r.mu.Lock()
	r.audit = new(auditlog.Log)
	for i := range entries {
		r.audit.Add(api.AuditEntry{TimeMS: int64(i), Subjects: append(slices.Repeat([]string{strings.Repeat("x", 1000)}, 499), "all")})
	}
	r.swap(&control.RecordWrite{Key: control.AuditDueKey, Value: []byte("true")})
	r.mu.Unlock()
	var dropped int64
	await(func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.audit.Flush()
		dropped = r.audit.Dropped()
		return !r.audit.Due()
	})
	expect := func(parameters string, first, last int64, incomplete bool) {
		t.Helper()
		var page api.AuditPage
		r.must(json.NewDecoder(r.request("GET", "/v1/audit?subject=all&"+parameters, "").Body).Decode(&page))
		var got, want []int64
		for _, e := range page.Entries {
			got = append(got, e.Number)
		}
		for ; first <= last; first++ {
			want = append(want, first)
		}
		if !slices.Equal(got, want) || page.More != (last < entries) || page.Incomplete != incomplete {
			t.Errorf("%s gives %v, more: %v, incomplete: %v", parameters, got, page.More, page.Incomplete)
		}
	}
	if dropped < 10 {
		t.Fatalf("the leader has dropped %d entries", dropped)
	}
	expect("", 1, entries, false)
	expect("after=4&limit=3", 5, 7, false)
	expect("from_ms=7&limit=20", 8, 27, false)

	files, err := r.files.List(t.Context(), "test/_audit")
	r.must(err)
	r.must(r.files.Write(t.Context(), "test/_audit/"+files[0].Name, []byte("damaged")))
	expect("limit=2", 4, 5, true)
	expect("after=3&limit=2", 4, 5, false)
	expect("from_ms=148", 149, entries, false)
	for _, file := range files {
		r.must(r.files.Remove(t.Context(), "test/_audit/"+file.Name))
	}
	expect("limit=1", dropped+1, dropped+1, false)
}

func TestEntriesThatTheStoreHasLostAreCopiedAgainBeforeTheLeaderDropsThem(t *testing.T) {
	r := newHarness(t, 1)
	add := func(entries int) {
		r.mu.Lock()
		for range entries {
			r.audit.Add(api.AuditEntry{Subjects: append(slices.Repeat([]string{strings.Repeat("x", 1000)}, 499), "all")})
		}
		r.audit.Flush()
		r.swap(&control.RecordWrite{Key: control.AuditDueKey, Value: []byte("true")})
		r.mu.Unlock()
		await(func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return !r.audit.Due()
		})
	}
	r.mu.Lock()
	r.audit = new(auditlog.Log)
	r.mu.Unlock()
	add(13)
	files, err := r.files.List(t.Context(), "test/_audit")
	r.must(err)
	for _, lost := range []int{0, 2, 3} {
		r.must(r.files.Remove(t.Context(), "test/_audit/"+files[lost].Name))
	}
	add(3)
	add(134)
	r.mu.Lock()
	r.audit.Flush()
	dropped := r.audit.Dropped()
	r.mu.Unlock()

	var page api.AuditPage
	r.must(json.NewDecoder(r.request("GET", "/v1/audit?subject=all", "").Body).Decode(&page))
	if dropped < 13 || len(page.Entries) != 150 {
		t.Errorf("with %d dropped, %d of 150 entries are read", dropped, len(page.Entries))
	}
}
