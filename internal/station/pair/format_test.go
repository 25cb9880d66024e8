package pair

import (
	"bytes"
	"flag"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/platform/disk"
)

var add = flag.Bool("add", false, "write the sample of the log's format, if there is none")

// The sample is a backup's log as version 0.8.0 wrote it. Such a log must stay readable.
func TestAStoredLogIsStillRead(t *testing.T) {
	const sample, segment = "testdata/log.1", "0000000000000002-1.log"
	if _, err := os.Stat(sample); err != nil && *add {
		l, msg := newLone(t, 1), goodBatch()
		l.hear(0, 1, msg.appendTo(nil))
		l.now.Wall, l.now.Mono = l.now.Wall+1000, l.now.Mono+time.Second
		msg.index, msg.end, msg.digests, msg.entries = 2, msg.mark+1, []epoch.Hash{{7}}, msg.entries[1:]
		l.hear(0, 1, msg.appendTo(nil))
		b, _ := disk.ReadFile(l.host.Folder, segment)
		if err := os.WriteFile(sample, b, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	b, err := os.ReadFile(sample)
	d := memdisk.New(1)
	if err != nil || disk.WriteFile(d, segment, b) != nil {
		t.Fatal(err)
	}
	h, err := Open(Config{Station: 1, Run: 9, Folder: d, Keep: 1})
	if err != nil {
		t.Fatal(err)
	}
	m, sealed := h.Member(epoch.ID{Number: 1}), epoch.Origin(first).Next(epoch.Hash{7})
	want := &epoch.Evidence{Position: epoch.Position{Index: 2}, First: first, End: first + 5, Mark: first + 4, Seen: sealed}
	if got := m.evidence(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := bytes.Join(append(m.Entries(first), m.Entries(first+4)...), []byte(" ")); string(got) != "a bc bc" {
		t.Errorf("the entries are %q", got)
	}
}

// Version 0.8.0 listed the seconds whose entries its backup might lack. A log that is taken up makes its open ones true.
func TestALogThatIsTakenUpVouchesForItsOpenSecondsAlone(t *testing.T) {
	l, msg := newLone(t, 1), goodBatch()
	l.hear(0, 1, msg.appendTo(nil))
	l.log.seal(epoch.Hash{7})
	l.log.seconds[first].unsure, l.log.seconds[first+4].unsure = true, true
	if l.Vouches(first) || l.Vouches(first+4) {
		t.Fatal("it vouches for a second that it is unsure of")
	}
	l.resume(l.now, &epoch.Resumption{Term: 1, Writer: 0, Backup: 2, Position: l.log.position, Sealed: l.log.head()})
	if sealed, open := l.Vouches(first), l.Vouches(first+4); sealed || !open {
		t.Errorf("it vouches for the sealed second: %v, and for the open one: %v", sealed, open)
	}
}
