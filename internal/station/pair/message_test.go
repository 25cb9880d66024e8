package pair

import (
	"reflect"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

const first = reading.Second(1000)

// A lone member has two peers whose messages the test writes. Its disk takes no time.
type lone struct {
	*Member
	now     node.Now
	waiting []func(node.Now)
}

func (*lone) Send(string, wire.Message) bool { return true }
func (*lone) Queued(string) int              { return 0 }
func (*lone) Fail(err error)                 { panic(err) }

func (l *lone) Background(work func(), then func(node.Now)) {
	work()
	l.waiting = append(l.waiting, then)
}

func newLone(t testing.TB, seat city.StationID) *lone {
	l := &lone{now: node.Now{Wall: (first + 1).Millis(), Mono: time.Second}}
	h, err := Open(Config{Station: seat, Run: uint64(seat) + 1, Folder: memdisk.New(1), Env: l})
	if err != nil {
		t.Fatal(err)
	}
	row := epoch.Epoch{ID: epoch.ID{Number: 1}, GracesMS: []int{500}, First: first, Ceilings: epoch.Ceilings{Short: first + 15, Long: first + 100}}
	for s := range city.StationID(3) {
		row.Members = append(row.Members, epoch.Process{Station: s, Run: uint64(s) + 1})
	}
	h.SetEpochs(l.now, 0, []epoch.Epoch{row})
	l.Member = h.Member(row.ID)
	return l
}

func (l *lone) hear(from city.StationID, run uint64, messages []byte) {
	data := times{wall: l.now.Wall}.appendTo(le.AppendUint64(nil, run))
	l.host.Receive(l.now, from, &wire.Pair{Data: append(data, messages...)})
	for l.host.Advance(l.now); len(l.waiting) > 0; l.host.Advance(l.now) {
		then := l.waiting[0]
		l.waiting = l.waiting[1:]
		then(l.now)
	}
}

func goodBatch() message {
	return message{
		kind: kindBatch, id: epoch.ID{Number: 1}, term: term{0, 0, 1}, index: 1, first: first, mark: first + 4, link: epoch.Origin(first),
		next: time.Millisecond, nextRound: 2 * time.Millisecond, patience: 3 * time.Millisecond, took: 4 * time.Millisecond,
		entries: []wal.Entry{{Second: first, Data: []byte("a")}, {Second: first + 4, Data: []byte("bc")}},
	}
}

func goodProposal() message {
	m := goodBatch()
	m.kind, m.term = kindProposal, term{1, 0, 2}
	return m
}

func TestAMessageIsReadAsItWasWritten(t *testing.T) {
	want := goodBatch()
	want.end, want.link.Head, want.digests = 7, epoch.Hash{8}, []epoch.Hash{{9}, {10}}
	b := want.appendTo(nil)
	for n := range len(b) + 1 {
		r := &wal.Reader{Rest: b[:n]}
		if got := readMessage(r); r.Failed != (n < len(b)) || !r.Failed && !reflect.DeepEqual(got, want) {
			t.Fatalf("from %d of %d bytes: %+v, failed %v", n, len(b), got, r.Failed)
		}
	}
}

func TestAMemberTakesNoLogThatBreaksTheRules(t *testing.T) {
	for name, spoil := range map[string]func(*message){
		"":                         func(*message) {},
		"a mark far ahead":         func(m *message) { m.mark = first + 6 },
		"an entry past the mark":   func(m *message) { m.entries[1].Second++ },
		"an entry before the log":  func(m *message) { m.entries[0].Second-- },
		"an end below the mark":    func(m *message) { m.end = m.mark },
		"another first second":     func(m *message) { m.first-- },
		"a seat that is not there": func(m *message) { m.term.backup = 3 },
		"more than the quota": func(m *message) {
			m.entries = make([]wal.Entry, 1+MaxOpenBytes/entryOverhead)
			for i := range m.entries {
				m.entries[i].Second = first
			}
			if m.kind == kindProposal {
				m.entries[0].Data = make([]byte, maxLogBytes-MaxOpenBytes)
			}
		},
	} {
		for seat, msg := range map[city.StationID]message{1: goodBatch(), 2: goodProposal()} {
			l := newLone(t, seat)
			spoil(&msg)
			l.hear(0, 1, msg.appendTo(nil))
			if taken := len(l.Entries(first)) > 0; taken != (name == "") {
				t.Errorf("seat %d, %q: taken is %v", seat, name, taken)
			}
		}
	}
}

func TestOnlyTheWritersOwnProcessIsFollowed(t *testing.T) {
	l, msg := newLone(t, 1), goodBatch()
	l.hear(0, 99, msg.appendTo(nil))
	l.hear(2, 3, msg.appendTo(nil))
	l.hear(5, 1, msg.appendTo(nil))
	if l.Mark() >= first {
		t.Error("the batch was taken")
	}
}

func TestABackupTakesASealOnlyWhenItsGraceHasEnded(t *testing.T) {
	l, msg := newLone(t, 1), goodBatch()
	l.hear(0, 1, msg.appendTo(nil))
	msg.kind, msg.digests = kindProbe, make([]epoch.Hash, 3)
	for _, want := range []reading.Second{first - 1, first, first + 1} {
		l.hear(0, 1, msg.appendTo(nil))
		if l.Sealed() != want {
			t.Errorf("sealed %d, want %d", l.Sealed(), want)
		}
		l.now.Wall += 1000
		l.now.Mono += time.Second
	}
}

func FuzzNoMessageCrashesAMember(f *testing.F) {
	for k := range kindStored + 1 {
		for _, msg := range []message{goodBatch(), goodProposal()} {
			b := msg.appendTo(nil)
			msg.kind, msg.digests = k, make([]epoch.Hash, 1)
			for seat := range uint8(3) {
				f.Add(seat, msg.appendTo(b[:len(b):len(b)]))
			}
		}
	}
	f.Fuzz(func(t *testing.T, seat uint8, messages []byte) {
		l := newLone(t, city.StationID(seat%3))
		for from := range city.StationID(3) {
			l.hear(from, uint64(from)+1, messages)
			l.now.Mono += time.Second
			l.host.Round(l.now, l.now.Mono+time.Second)
			l.host.Status()
			l.SealOf(l.Sealed())
			l.Cut(first)
		}
		if l.Sealed() > l.Closed() || l.Closed() > l.Mark() || l.Mark() > first+5 {
			t.Errorf("sealed %d, closed %d, mark %d", l.Sealed(), l.Closed(), l.Mark())
		}
	})
}

func TestALogThatWasCutPastTheChosenOnesSealsCanStillBeItsSecondCopy(t *testing.T) {
	l, msg := newLone(t, 2), goodBatch()
	l.host.Digest = func(*Member, reading.Second) (epoch.Hash, bool) { return epoch.Hash{}, true }
	row := l.row
	row.Fenced, row.Copy = true, &epoch.Copy{Attempt: 1, Position: epoch.Position{Index: 1}, First: first, Last: msg.mark}
	l.host.SetEpochs(l.now, 0, []epoch.Epoch{row})
	l.Cut(first)
	msg.kind = kindCopy
	l.hear(0, 99, msg.appendTo(nil))
	if final := l.evidence().Final; final.Second != msg.mark {
		t.Errorf("it reports %v", final)
	}
	l.touch()
	l.hear(0, 99, nil)
	if seconds, err := l.host.disk.log.Read(row.ID, first, first); err != nil || len(seconds[0]) != 1 {
		t.Errorf("its disk has %q, %v", seconds, err)
	}
}
