package pair_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

func bug(name, pkg, after, code string) mutants.Bug {
	return mutants.Bug{Name: name, Edits: []mutants.Edit{{Package: "internal/" + pkg, After: after, Code: code}}}
}

const pairs, epochs = "station/pair", "model/epoch"

var plantedBugs = []mutants.Bug{
	bug("the-log-is-not-synced", "station/pair/wal", "if _, err = l.file.WriteAt(l.buf, s.used); err == nil {",
		"l.apply(l.buf[start+prefixSize:end], s, s.used+int64(end)); s.used += int64(len(l.buf)); l.release(needless); return nil"),
	bug("a-failed-sync-counts", pairs, "h.Env.Background(func() { err = d.log.Append(changes, roll) }, func(now node.Now) {", "err = nil"),
	bug("an-ack-comes-before-the-sync", pairs, "msg.index, msg.link.Second = m.synced.position.Index, m.Closed()", "msg.index = m.log.position.Index"),
	bug("the-writer-does-not-await-its-disk", pairs, "Index: b.index}) >= 0", "own = true"),
	bug("a-seal-comes-before-the-sync", pairs, "func (m *Member) Settled(s reading.Second) bool {", "return m.Durable() != 0 && s <= m.writing.durable.mark"),
	bug("a-seal-passes-the-mark", pairs, "func (m *Member) Settled(s reading.Second) bool {",
		"return m.Durable() != 0 && s <= m.log.mark && (m.log.seconds[s] == nil || m.log.seconds[s].index <= m.Durable())"),
	bug("a-seal-is-final-unacknowledged", pairs, "if !m.Settled(m.Closed() + 1) {\n\t\treturn false\n\t}\n\tm.log.seal(digest)", "m.finalize(m.Closed())"),
	bug("the-spare-votes-twice", pairs, "\tif msg.kind == kindProposal && msg.term.number > m.term.number {\n\t\tm.vote(now, from, msg)\n\t} else if msg.term.number > m.term.number {\n\t\tm.learnTerm(now, msg.term)\n\t}",
		"if msg.kind == kindProposal && msg.term.number == m.term.number && msg.term != m.term { m.log.replace(msg); m.enter(now, msg.term) }"),
	bug("a-proposer-goes-on", pairs, "func (m *Member) propose(now node.Now) {", "m.sendProposal(now); return"),
	bug("a-proposal-leaves-out-entries", pairs, "m.log.describe(&msg)\n\tfor _, s := range slices.Sorted(maps.Keys(m.log.seconds)) {", "if s == m.log.mark { continue }"),
	bug("a-switch-keeps-stale-entries", pairs, "sealed := l.head().Second\n", "for _, e := range m.entries { l.add(e) }; return"),
	bug("a-switch-cuts-the-log", pairs, "sealed := l.head().Second\n", "sealed = 1"),
	bug("the-mark-passes-the-long-ceiling", pairs, "func (m *Member) raiseCeilings(c epoch.Ceilings) {", "c.Long += 1000"),
	bug("every-sealed-second-is-whole", pairs, "_, sealed := m.SealOf(s)", "return sealed"),
	bug("the-mark-needs-no-notes", pairs, "func (m *Member) gatherNotes(want reading.Second) reading.Second {", "return want"),
	bug("a-successor-begins-before-the-end-is-durable", pairs, "l.end = l.mark + 1", "m.writing.durable.end = l.end; m.beginSuccessor(now)"),
	bug("a-fenced-member-goes-on", pairs, "m.raiseCeilings(row.Ceilings)", "if row.Fenced && !row.Closed && row.Copy == nil && !isNew { return }"),
	bug("a-copy-of-a-machine-is-believed", epochs, "if member := e.Members[seat]; r.From.Run == member.Run {\n\t\t\tall[seat] = testimony{Evidence: r.Evidence, live: true}\n\t\t} else if ended, disk := r.From.Succeeds(member, r.Evidence.Fate); ended && !all[seat].live {\n\t\t\tall[seat] = testimony{Evidence: r.Evidence, disk: disk}\n\t\t}",
		"if all[seat].Evidence == nil { all[seat] = testimony{Evidence: r.Evidence, disk: true} }"),
	bug("an-emptied-disk-is-evidence", epochs, "all[seat] = testimony{Evidence: r.Evidence, disk: disk}", "all[seat].disk = true"),
	bug("one-disk-is-trusted", epochs, "func whole(all []testimony) bool {", "return everyPair(all, func(a, b testimony) bool { return a.counts() || b.counts() })"),
	bug("one-fence-stops-an-epoch", epochs, "func stopped(all []testimony) bool {", "return anyStopped(all)"),
	bug("notes-are-left-out", epochs, "mark, note = max(mark, t.Mark), max(note, t.Note)", "note, now = 0, 0"),
	bug("an-epoch-opens-without-the-clock", epochs, "byClock := reading.SecondOf(now + clockLeadMS)", "byClock = 0"),
	bug("the-short-ceiling-caps-a-report", epochs, "past := e.Ceilings.Long + 1", "if anyStopped(all) { past = e.Ceilings.Short + 1 }"),
	bug("a-pending-epoch-is-overlooked", epochs, "first = max(first, e.First, e.End, e.Record.Second+1)", "if e.First == 0 { continue }"),
	bug("a-close-takes-an-older-log", epochs, "best := all[from].log", "for seat, t := range all { if e.mayChoose(t) && t.log.Mark >= best.Mark && t.log.Position.Compare(best.Position) < 0 { from, best = seat, t.log } }"),
	bug("a-resumption-reopens-sealed-seconds", pairs, "newest := m.Closed()", "return newest + 1"),
	bug("evidence-outlasts-a-resumption", epochs, "func (e *Epoch) Answers(ev *Evidence) bool {", "return ev != nil;"),
	bug("a-close-needs-no-copy", epochs, "holders[ev.Final] = append(holders[ev.Final], r.From)", "return ev.Final, [...]Process{r.From, r.From}, true"),
}

func TestEachPlantedBugHasItsPlace(t *testing.T) {
	if err := mutants.Check(t.Context(), plantedBugs...); err != nil {
		t.Error(err)
	}
}

var violation = regexp.MustCompile(`seed \d+ at \S+ (two |a saved|a second|a frame|not within|station \d+ (takes|fails|calls)).*`)

func TestTheSimulationFindsPlantedBugs(t *testing.T) {
	long.Only(t, "it builds and runs mutants")
	dir := t.TempDir()
	if err := mutants.BuildTests(t.Context(), dir, "internal/"+pairs, plantedBugs...); err != nil {
		t.Fatal(err)
	}
	for _, b := range plantedBugs {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			tests := "UnderFaults|Ceiling|Bounds|Pending"
			if strings.Contains(b.Name, "resumption") {
				tests = "Resumed"
			}
			output, _ := exec.CommandContext(t.Context(), filepath.Join(dir, b.Name), "-test.run="+tests, "-test.failfast", "-seeds=3000").CombinedOutput()
			found := violation.Find(output)
			if found == nil {
				t.Fatalf("no invariant was broken:\n%.600s", output)
			}
			t.Logf("%s", found)
		})
	}
}
