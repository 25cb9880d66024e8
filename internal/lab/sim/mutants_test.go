package sim_test

import (
	"bufio"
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
	bug("logs-are-cut-before-frames-are-safe", "station/framestore", "func (st *Store) Sync(done func(node.Now, error)) {", "done(node.Now{}, nil); return"),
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

var allBugs = slices.Concat(mutantBugs, measureBugs, laterBugs, historyBugs)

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
	catchAll(t, programs, "LaterGracesHoldThroughAnyFaults", laterBugs)
	catchAll(t, programs, "HistoryHoldsThroughAnyFaults", historyBugs)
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
