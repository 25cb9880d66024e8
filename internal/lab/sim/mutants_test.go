package sim_test

import (
	"bufio"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

func bug(name, pkg, after, code string) mutants.Bug {
	return mutants.Bug{Name: name, Edits: []mutants.Edit{{Package: "internal/" + pkg, After: after, Code: code}}}
}

// Each of these bugs needs a fault or an overload to show.
var mutantBugs = []mutants.Bug{
	bug("the-log-is-not-synced", "station/replica/wal", "\n\ts.note(records)", "return nil"),
	bug("logs-are-cut-before-frames-are-safe", "station/archive", "func (a *Archive) Sync(done func(node.Now, error)) {", "done(node.Now{}, nil); return"),
	bug("a-member-trusts-its-disk", "station/replica", "needed := recentVoters(sum.best)", "sum.enough = true; return sum"),
	bug("a-superseded-process-is-accepted", "station/replica", "func (h *Host) accept(now node.Now, p *peer, in *wire.Raft) bool {",
		"if in.Run < p.run { h.raiseRun(now, p, in.Run) }"),
	bug("one-clock-can-seal", "station/replica", "func (g *Group) QuorumTime(now node.Now) (int64, bool) {", "return now.Wall, true"),
	bug("a-transfer-includes-saved-readings", "station/ledger", "from := max(l.firstTransferable(), l.begun, to.ID.First)", "from = max(l.sealed+1, l.begun, to.ID.First)"),
	bug("a-successor-ignores-a-seal-intent", "station", "func (l *leader) honourPin() {", "return"),
	bug("a-seal-intent-binds-without-a-pin", "station/replica", "func (g *Group) MayBePinned(index uint64) bool {", "return true"),
	bug("an-outage-is-called-observed", "station", "func (l *leader) noteOutage(now node.Now, quorumTime int64) {", "return"),
	bug("statuses-keep-the-order-of-the-log", "station/acks", "func (o Origin) inSentOrder(statuses []reading.Status) []reading.Status {", "return statuses"),
	bug("a-share-is-taken-twice", "merger/coverage", "func (c *Coverage) Take(cell grid.Cell, slots reading.Slots) Result {",
		"if _, _, missing := c.find(cell); missing&slots == 0 && slots != reading.AllSlots { return Taken }"),
	bug("a-packed-part-serves-any-query", "quantile/form", "needsAll bool) (_ sketch.Pane, ok bool) {", "if p.Kind == Compact { return sketch.Pane{}, true }"),
	bug("a-difference-is-left-out", "quantile/form", "func (f *Frame) With(more *Frame) *Frame {", "if len(f.Parts) > 0 && f.Unobserved == more.Unobserved { return f }"),
	bug("a-query-is-acknowledged-before-its-commit", "coordinator", "c.result = serve(c.request)", "c.reply(c.result)"),
	bug("an-offset-runs-ahead-of-a-waiting-query", "gateway", "Key: s.gateway.maxKey}", "p.After -= 2; return p"),
	bug("a-restart-forgets-patient-windows", "merger/query", "func (q *State) SkipOld(newest reading.Second) {", "q.SkipTo(newest - lookback); return"),
	bug("an-offset-ignores-deletions", "gateway", "func (o Offset) positionFor(revision int64) Position {", "return o.Position"),
	bug("a-position-outlasts-its-query", "gateway", "func (s *Subscriber) start(r *windowRing) reading.Second {",
		"if p, placed := s.sub.AfterOf[r.ID]; placed { return r.after(p.After) }"),
}

// These need a member to be dead for long enough that its group starts a successor log.
var successorBugs = []mutants.Bug{
	bug("a-successor-begins-too-soon", "coordinator/groups", "next.Absent = absent", "next.First -= epochLead + 4"),
	bug("a-second-in-doubt-is-late", "station", "func (l *leader) askPredecessor(now node.Now, from acks.Origin, b packed.Batch) bool {",
		"l.member.ack(now, from, b, slices.Repeat([]reading.Status{reading.Late}, b.Len())); return true"),
	bug("a-restart-resets-the-timer", "coordinator/nodes", "func (t *troubles) noteRestart() {", "*t = troubles{}; return"),
}

// Each of these needs one of the directedScenarios.
var rareBugs = map[string]mutants.Bug{
	"a-leader-wakes-after-the-end":  bug("a-predecessor-has-no-end", "station/ledger", "func (l *Ledger) seal(through reading.Second, o Observer) {", "l.sealThrough(through, o); return"),
	"a-member-is-started-elsewhere": bug("a-relocated-station-can-promise", "coordinator/groups", "func (gm *Manager) NoteRelocations(b *state.Batch) {", "return"),
	"two-members-miss-the-stop":     bug("a-stopped-member-stays-in-raft", "station/replica", "func (s stopState) suspended() bool {", "return false"),
	"only-the-dead-member-has-it-all": bug("a-predecessor-trusts-two-members", "station/replica", "r, sum := j.recovery, j.summary()",
		"sum.enough = sum.enough || j.log.stop.end != 0 && len(r.statuses) > 0; r.committed = min(r.committed, sum.best.Last.Index)"),
	"a-replaced-log-has-a-lease": bug("a-new-log-awaits-no-lease", "coordinator/groups", "func (gm *Manager) mayBeLeased(now node.Now, id city.StationID, g view.Group) bool {", "return false"),
	"a-destination-is-not-told": {Name: "a-successor-asks-no-destination", Edits: []mutants.Edit{
		{Package: "internal/coordinator/groups", After: "func (gm *Manager) noteDestination(b *state.Batch, cell grid.Cell, to city.StationID) {", Code: "return"},
		// The destination would still stop at the end of its lease.
		{Package: "internal/station/ledger", After: "func (p *peer) leaseEnd() reading.Second {", Code: "return ownership.Forever"},
	}},

	"grantors-are-started-elsewhere": bug("a-moved-grantor-counts-at-once", "coordinator/groups", "func (gm *Manager) noteChangedGrantors(b *state.Batch) {", "b = &state.Batch{}"),
	"grantors-are-forgotten":         bug("a-forgotten-grantor-is-not-counted", "coordinator/groups", "func (gm *Manager) noteChangedGrantors(b *state.Batch) {", "if len(b.Nodes.Drop) > 0 { return }"),
	"grantors-join":                  bug("a-change-of-grantors-needs-no-member", "coordinator/groups", "behind := func(s city.StationID) bool {", "return false"),
	"members-are-started-elsewhere": {Name: "two-empty-members-are-admitted", Edits: []mutants.Edit{
		{Package: "internal/coordinator/groups", After: "func (gm *Manager) AdmitEmpty(b *state.Batch, n view.Node) bool {", Code: "return true"},
		// They then find the log lost, and the new one would still wait for the leases of their earlier processes.
		{Package: "internal/coordinator/groups", After: `so the group begins a new log", "group", id, "members", g.Members, "epoch", g.Epoch)`, Code: "g.Unfenced = nil"},
	}},
	"the-operator-is-wrong": bug("a-forced-log-awaits-no-grantor", "coordinator/groups", "func (gm *Manager) mayBeLeased(now node.Now, id city.StationID, g view.Group) bool {", "if g.Forced { return false }"),

	// Either the coordinator's wall clock or the station's would show the suspension.
	"a-deposed-leader-wakes": bug("a-term-is-timed-by-one-clock", "coordinator/groups", "h *wire.Heartbeat, confirmed node.Now) *wire.Lease {",
		"confirmed.Wall = now.Wall; a := gm.arrivals[station]; a.last.sent.Wall, a.beforeConfirmed.sent.Wall = h.Clock, h.Clock; gm.arrivals[station] = a"),
	"a-machine-is-copied": bug("a-place-has-one-process", "model/view", "func (n Node) MayRunBeside(earlier Node) bool {", "return false"),
}

// These need the coordinators to be wrong: about what they have committed, about the time, or about a group's members being dead.
var (
	lostCommitBugs = []mutants.Bug{
		bug("no-alarm-is-raised", "coordinator", "func (a *alarm) raised() bool {", "return false"),
	}
	wrongCentreBugs = []mutants.Bug{
		bug("a-successor-goes-by-the-leaders-clock", "coordinator/groups", "_, used := gm.Registry.NewestSeconds(id)", "clock = now.Wall"),
	}
	cutOffBugs = []mutants.Bug{
		bug("a-leader-needs-no-lease", "station", "func (m *member) leased(now node.Now) bool {", "return true"),
	}
	allBugs = slices.Concat(mutantBugs, measureBugs, successorBugs, lostCommitBugs, wrongCentreBugs, cutOffBugs, historyBugs, slices.Collect(maps.Values(rareBugs)))
)

var firstViolation = regexp.MustCompile(`seed (\d+): .*`)

func TestEveryBugStillHasItsPlace(t *testing.T) {
	if err := mutants.Check(t.Context(), allBugs...); err != nil {
		t.Error(err)
	}
}

func TestTheSimulationCatchesMutants(t *testing.T) {
	long.Only(t, "the tests are built again, with bugs in the cluster")
	t.Parallel()
	programs := t.TempDir()
	if err := mutants.BuildTests(t.Context(), programs, "internal/lab/sim", allBugs...); err != nil {
		t.Fatal(err)
	}
	catchAll(t, programs, "PromisesHoldThroughAnyFaults", slices.Concat(mutantBugs, measureBugs))
	catchAll(t, programs, "HistoryHoldsThroughAnyFaults", historyBugs)
	catchAll(t, programs, "PromisesHoldWhileAMemberIsDead", successorBugs)
	for scenario, b := range rareBugs {
		catchAll(t, programs, "InRareCases/"+scenario, []mutants.Bug{b})
	}
	catchAll(t, programs, "WhenAStoreThatHasGoneBackIsPutRight", lostCommitBugs)
	catchAll(t, programs, "WhenTheCentresClockIsWrong", wrongCentreBugs)
	catchAll(t, programs, "WhenAGroupThatIsOnlyCutOffIsReplaced", cutOffBugs)
}

func catchAll(t *testing.T, programs, test string, bugs []mutants.Bug) {
	for _, b := range bugs {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			catch(t, filepath.Join(programs, b.Name), test)
		})
	}
}

// catch stops a mutant at its first violation. The seeds that are still running are not waited for, since a bug may make them endless.
// A mutant that runs out of time has not been caught, and its output then has the stacks.
func catch(t *testing.T, program, test string) {
	mutant := exec.CommandContext(t.Context(), program, "-test.run="+test+"$", "-test.v", "-test.timeout=30m", "-seeds=1000")
	// Mutants run side by side. On few cores each, they waste little on the seeds after the one that shows their bug.
	mutant.Env = append(os.Environ(), "GOMAXPROCS=2")
	pipe, err := mutant.StdoutPipe()
	must(err)
	mutant.Stderr = mutant.Stdout
	must(mutant.Start())
	defer mutant.Wait()
	defer mutant.Process.Kill()
	var output strings.Builder
	for lines := bufio.NewReader(pipe); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if violation := firstViolation.FindStringSubmatch(line); violation != nil {
			t.Logf("%.200s", violation[0])
			if passesWithoutBugs(t, test, violation[1]) {
				return
			}
			t.Log("that seed fails without the bug too, so it does not count")
		}
		output.WriteString(line)
	}
	t.Fatalf("no seed showed the bug:\n%s", &output)
}

func passesWithoutBugs(t *testing.T, test, seed string) bool {
	return exec.CommandContext(t.Context(), os.Args[0], "-test.run="+test+"$", "-seeds=1", "-seed="+seed).Run() == nil
}
