package epoch

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
)

// The simulation in package station/pair runs these decisions against real members. The tests here pin each rule by itself.

func fenced(members int) Epoch {
	e := Epoch{ID: ID{1, 1}, First: 50, Ceilings: Ceilings{Short: 115, Long: 200}, Frozen: true, Fenced: true}
	for i := range uint64(members) {
		e.Members = append(e.Members, Process{Station: city.StationID(i), Run: i + 1, Machine: machine.ID{Socket: i + 1}, Folder: i + 1})
	}
	return e
}

// replies has a letter for each seat: live, disk, emptied, stranger, or a dash for silence.
func replies(e *Epoch, kinds string, evidence ...Evidence) (all []Reply) {
	for seat, kind := range kinds {
		r := Reply{From: e.Members[seat], Report: Report{ID: e.ID, Evidence: &evidence[min(seat, len(evidence)-1)]}}
		switch kind {
		case '-':
			continue
		case 'd':
			r.From.Run = 99
		case 'e':
			r.From.Run, r.From.Folder = 99, 99
		case 's':
			r.From.Run, r.From.Machine.Socket = 99, 99
		}
		all = append(all, r)
	}
	return all
}

var marked = Evidence{Position: Position{Index: 9}, First: 50, Mark: 112}

func TestWhereTheNextEpochOpens(t *testing.T) {
	for kinds, want := range map[string]reading.Second{
		"ll-": 113, "ddd": 113, "dde": 113, "dd": 113, "l-": 113, // above the mark
		"ld-": 115, "dee": 115, "e-": 115, // and ahead of the clocks
		"l--": 116, "e--": 116, "lss": 116, // and above the short ceiling
		"---": 201, "sss": 201, // above the long ceiling
	} {
		e := fenced(len(kinds))
		if got, ok := Open([]Epoch{e}, replies(&e, kinds, marked), 109_000, 500); got != want || ok != (want < 200) {
			t.Errorf("%s: got %d, %v, want %d", kinds, got, ok, want)
		}
	}
}

func TestOnlyTheLongCeilingCapsAReport(t *testing.T) {
	e := fenced(3)
	for note, want := range map[reading.Second]reading.Second{150: 151, 9999: 201} {
		if got, _ := Open([]Epoch{e}, replies(&e, "l--", Evidence{Note: note}), 109_000, 500); got != want {
			t.Errorf("note %d: got %d, want %d", note, got, want)
		}
	}
}

func TestNothingOpensBesideAnEpochThatGetsGrants(t *testing.T) {
	if first, ok := Open([]Epoch{{End: 100}, {Ceilings: Ceilings{1, 1}}}, nil, 500_000, 500); ok {
		t.Errorf("opened at %d", first)
	}
}

func TestWhatACloseWaitsFor(t *testing.T) {
	for kinds, want := range map[string][2]Wait{ // before and after the mergers are heard
		"l--": {ForFence, ForFence}, "dss": {ForFence, ForFence},
		"dd-": {ForEvidence, ForEvidence}, "ld-": {ForEvidence, ForEvidence}, "dee": {ForEvidence, ForEvidence}, "des": {ForEvidence, ForEvidence},
		"ddd": {ForMergers, ForCopy}, "dde": {ForMergers, ForCopy}, "lde": {ForMergers, ForCopy}, "lds": {ForMergers, ForCopy}, "dds": {ForMergers, ForCopy},
		"ll-": {ForCopy, ForCopy},
	} {
		e := fenced(3)
		for i, heard := range []bool{false, true} {
			if _, got := e.Close(replies(&e, kinds, marked), heard, 0); got != want[i] {
				t.Errorf("%s, heard %v: got %q, want %q", kinds, heard, got, want[i])
			}
		}
	}
}

func TestACloseTakesTheNewestLogOnceTwoDisksHaveIt(t *testing.T) {
	e := fenced(3)
	e.End = 111
	evidence := []Evidence{marked, {Position: Position{1, 8}, First: 50, Mark: 111}, {}}
	e.Close(replies(&e, "lll", evidence...), false, 0)
	if c := e.Copy; c.From != 1 || c.Last != 110 {
		t.Fatalf("chose %+v", c)
	}
	final := Link{110, Hash{1}}
	for seat, link := range []Link{{110, Hash{2}}, final, final} {
		evidence[seat].Attempt, evidence[seat].Final = e.Copy.Attempt, link
		e.Close(replies(&e, "lll", evidence...), false, 0)
		if e.Closed != (seat == 2) {
			t.Fatalf("after %d replies, closed is %v", seat+1, e.Closed)
		}
	}
	if e.Record != final {
		t.Errorf("the record is %v", e.Record)
	}
}

func TestALogThatLacksWhatAMergerHasSeenClosesNothing(t *testing.T) {
	e := fenced(3)
	e.Durable = Position{Index: marked.Position.Index + 1}
	if changed, wait := e.Close(replies(&e, "ddd", marked), true, 0); changed || wait != ForNewerLog {
		t.Errorf("got %v, %q", changed, wait)
	}
}

func TestTheRecordNeedsTwoMembersAlike(t *testing.T) {
	e, link := fenced(3), Link{55, Hash{1}}
	report := func(seat int, run uint64, links ...Link) Reply {
		return Reply{From: Process{Station: city.StationID(seat), Run: run}, Report: Report{ID: e.ID, Links: links}}
	}
	all := []Reply{report(0, 1, link, link), report(0, 1, link), report(1, 99, link), report(2, 3, Link{55, Hash{2}})}
	if e.Advance(all, 200) {
		t.Errorf("recorded %v", e.Record)
	}
	e.End = 56
	if !e.Advance(append(all, report(1, 2, link)), 200) || e.Record != link || !e.Closed {
		t.Errorf("recorded %v, closed %v", e.Record, e.Closed)
	}
}

func TestLocate(t *testing.T) {
	epochs := []Epoch{
		{First: 10, End: 20, Record: Link{Second: 14}, Closed: true},
		{First: 20, End: 30, Record: Link{Second: 24}},
		{First: 30, End: 40, Record: Link{Second: 33}, Closed: true},
		{End: 40}, // was pending, and may have begun
		{First: 40},
	}
	for s, want := range map[reading.Second]struct {
		at int
		Coverage
	}{9: {-1, Unsettled}, 14: {0, Recorded}, 15: {-1, Empty}, 24: {1, Recorded}, 25: {1, Unsettled}, 33: {2, Recorded}, 34: {3, Unsettled}, 99: {4, Unsettled}} {
		if at, coverage := Locate(epochs, s); at != want.at || coverage != want.Coverage {
			t.Errorf("second %d: got %d, %v, want %v", s, at, coverage, want)
		}
	}
}

func TestDisksMustReachThePositionThatAMergerHasSeen(t *testing.T) {
	for kinds, want := range map[string]Wait{"ddd": ForNewerLog, "ldd": ForNewerLog, "ll-": ForCopy} {
		e := fenced(3)
		e.Durable = Position{Index: marked.Position.Index + 1}
		if _, got := e.Close(replies(&e, kinds, marked), true, 0); got != want {
			t.Errorf("%s: got %q, want %q", kinds, got, want)
		}
	}
}

func TestWhatALaterProcessShowsOfAnEarlierOne(t *testing.T) {
	at := func(hardware, boot, folder uint64) Process {
		return Process{Machine: machine.ID{Hardware: hardware, Boot: boot}, Folder: folder}
	}
	for name, c := range map[string]struct {
		earlier, later Process
		fate           machine.Fate
		ended, disk    bool
	}{
		"a copy on another machine":        {at(1, 1, 1), at(2, 2, 1), machine.MayRun, false, false},
		"moved after it had stopped":       {at(1, 1, 1), at(2, 2, 1), machine.Left, true, true},
		"moved, and marked as restored":    {at(1, 1, 1), at(2, 2, 2), machine.Left, true, false},
		"a copy that has outlived it":      {at(1, 1, 1), at(1, 1, 1), machine.Gone, true, false},
		"rebooted during the upgrade":      {at(0, 1, 1), at(2, 2, 1), machine.MayRun, true, true},
		"another folder after the upgrade": {at(0, 1, 1), at(2, 2, 2), machine.MayRun, false, false},
		"a copy beside a process of 0.8.0": {at(0, 1, 1), at(2, 1, 1), machine.MayRun, false, false},
	} {
		if ended, disk := c.later.Succeeds(c.earlier, c.fate); ended != c.ended || disk != c.disk {
			t.Errorf("%s: got %v, %v", name, ended, disk)
		}
	}
}

// The next epoch opens after the marks of the evidence, and a log that is none may have gone further.
func TestNoEpochIsResumedWithAMarkInTheNext(t *testing.T) {
	for end, resumes := range map[reading.Second]bool{113: true, 112: false, 101: false} {
		e, log := fenced(3), marked
		e.GracesMS, log.Unsealed = []int{20_000}, 101
		step := func() {
			if e.Copy != nil {
				log.Attempt, log.Final = e.Copy.Attempt, Link{e.Copy.Last, Hash{1}}
			}
			e.Close(replies(&e, "lll", log), true, 125_000)
		}
		step()
		if !e.Copy.Resumes {
			t.Fatalf("chose %+v", e.Copy)
		}
		e.End = end
		step()
		if !resumes {
			step()
		}
		if (e.Resumed != nil) != resumes || !resumes && (!e.Closed || e.Record.Second != end-1) {
			t.Errorf("with the next epoch at %d, it is %+v", end, e)
		}
	}
}

// Stations give up the chosen log for a newer one while a close waits. What they said of it before may come later.
func TestNoCloseRestsOnALogThatItsHoldersWereToldToReplace(t *testing.T) {
	for index, closes := range map[uint64]bool{marked.Position.Index: true, marked.Position.Index + 1: false} {
		e, chosen, third := fenced(3), marked, marked
		e.Close(replies(&e, "ll-", chosen), true, 0)
		before := e
		chosen.Attempt, chosen.Final, third.Position.Index = e.Copy.Attempt, Link{e.Copy.Last, Hash{1}}, index
		e.Preserve(replies(&e, "--l", third))
		e.Close(replies(&e, "lll", chosen, chosen, third), true, 0)
		if e.Closed != closes {
			t.Fatalf("after a third log at %d, it is %+v", index, e)
		}
		if before.Copy.Attempt != chosen.Attempt {
			t.Error("an earlier row has changed")
		}
		if closes {
			continue
		}
		e.Newest, chosen.Attempt = Holder{}, e.Copy.Attempt
		e.Close(replies(&e, "lll", chosen, chosen, third), true, 0)
		if !e.Closed {
			t.Errorf("though both still have the log, it is %+v", e)
		}
	}
}

// What members said before an epoch was resumed does not show that they have stopped since.
func TestEvidenceDoesNotOutlastAResumption(t *testing.T) {
	for firstTerm, want := range map[uint32]Wait{0: ForFence, termSpan: ForCopy} {
		e, log := fenced(3), marked
		e.Resumed, log.FirstTerm = &Resumption{Term: termSpan, Backup: 1, Joined: make([]bool, 3)}, firstTerm
		if _, wait := e.Close(replies(&e, "lll", log), true, 0); wait != want {
			t.Errorf("with evidence of term %d: %q, want %q", firstTerm, wait, want)
		}
	}
}

func TestACloseLeavesOutThePairThatSharesAMachine(t *testing.T) {
	for kinds, want := range map[string]Wait{
		"l--": ForCopy, "lee": ForCopy, "dee": ForCopy, "edd": ForCopy, "-ll": ForCopy,
		"-l-": ForFence, "d--": ForEvidence, "de-": ForEvidence, "-dd": ForEvidence, "eed": ForEvidence,
	} {
		e := fenced(3)
		e.Together = []int{1, 2}
		if _, got := e.Close(replies(&e, kinds, marked), true, 0); got != want {
			t.Errorf("%s: got %q, want %q", kinds, got, want)
		}
	}
}

func TestTwoStationsOfOneMachineNeverResumeAnEpoch(t *testing.T) {
	e := fenced(3)
	e.Together, e.GracesMS, e.End = []int{1, 2}, []int{30_000}, 113
	log := marked
	log.Unsealed = 80
	closeOnCopies := func(givenUp ...Reply) {
		for range 3 {
			e.Close(append(replies(&e, "-ll", log), givenUp...), true, 112_000)
			if c := e.Copy; c != nil {
				log.Attempt, log.Final = c.Attempt, Link{Second: c.Last}
			}
		}
	}
	closeOnCopies()
	if !e.Fenced || e.Closed || !e.Copy.Resumes {
		t.Fatalf("it does not wait for the other machine: %+v", e)
	}
	closeOnCopies(Reply{Report: Report{ID: e.ID, Evidence: &Evidence{}}})
	if !e.Closed || e.Record.Second != marked.Mark {
		t.Errorf("it is not closed once that is given up: %+v", e)
	}
}

func TestOnlyALaterPositionOfTheSameMembersDisprovesALog(t *testing.T) {
	e := Epoch{GracesMS: []int{500}, End: 40, Unproven: []Unproven{{Position: Position{2, 7}, From: 20}}}
	for p, want := range map[Position]bool{{2, 7}: false, {1, 9}: false, {2, 8}: true, {3, 1}: true, {termSpan, 9}: false} {
		if got := e.IsDisprovedBy(p); got != want {
			t.Errorf("%v: got %v", p, got)
		}
	}
	if from, through := e.Disprove(Position{2, 8}, 900_000); from != 20 || through != 47 || e.IsDisprovedBy(Position{2, 9}) {
		t.Errorf("the seconds %d to %d are lost, and the row has %+v", from, through, e.Unproven)
	}
}

func TestAStationClosesAloneOnlyIfAllOthersAreGivenUp(t *testing.T) {
	for _, graceMS := range []int{500, 30_000} {
		e := fenced(3)
		e.Together, e.GracesMS, e.End = []int{1, 2}, []int{graceMS}, 113
		log := marked
		log.Unsealed = 80
		var givenUp []Reply
		for _, p := range e.Members[1:] {
			if e.Closed {
				t.Errorf("it has not waited for %v", p.Station)
			}
			givenUp = append(givenUp, Reply{From: Process{Station: p.Station}, Report: Report{ID: e.ID, Evidence: &Evidence{}}})
			for range 3 {
				e.Close(append(replies(&e, "l--", log), givenUp...), true, 112_000)
				if c := e.Copy; c != nil {
					log.Attempt, log.Final = c.Attempt, Link{Second: c.Last}
				}
			}
		}
		if !e.Closed || e.Record.Second != marked.Mark {
			t.Errorf("with a grace of %d ms, it is not closed at its mark: %+v", graceMS, e)
		}
	}
}
