package quorum

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

const thisPackage = "internal/coordinator/etcd/quorum"

func bug(name, after, code string) mutants.Bug {
	return mutants.Bug{Name: name, Edits: []mutants.Edit{{Package: thisPackage, After: after, Code: code}}}
}

var plantedBugs = []mutants.Bug{
	bug("a-majority-is-enough", "func needed(set []string) int {", "return majority(set)"),
	bug("a-new-set-starts-at-once", "func (m *Member) mayEnter() bool {", "return slices.Contains(m.own.Voters, m.own.Name)"),
	bug("a-set-that-never-ran-is-enough", "func (l Log) hasRun(members []Status) bool {", "return true"),
	bug("the-candidate-goes-by-its-own-set", "func (m *Member) electorates(members []Status) [][]string {", "if !m.own.lacksLog() { members = []Status{m.own} }"),
	bug("a-minority-is-sure", "func (m *Member) eachElectorate(members []Status, passes func(set []string) bool) bool {",
		"if len(slices.DeleteFunc(slices.Clone(members), func(s Status) bool { return s.stayRun() == 0 })) > 1 { return true }"),
	bug("a-voter-goes-on-vouching", "func (s Stay) after(b ballot) Stay {", "return s"),
	bug("a-disk-that-went-back-is-sure", "func (m *Member) noteLog(log Log) {", "m.reached = Position{}"),
}

func TestEachPlantedBugHasItsPlace(t *testing.T) {
	if err := mutants.Check(t.Context(), plantedBugs...); err != nil {
		t.Error(err)
	}
}

// unsafe matches the failures that break Raft's safety, and not those that only take time.
var unsafe = regexp.MustCompile(`FAILED: (an acknowledged write was lost|term \w+ has a second leader|\w+ has (applied|lost) an entry.*)`)

func TestTheSimulationFindsPlantedBugs(t *testing.T) {
	long.Only(t, "it builds and runs mutants")
	dir := t.TempDir()
	if err := mutants.BuildTests(t.Context(), dir, thisPackage, plantedBugs...); err != nil {
		t.Fatal(err)
	}
	for _, b := range plantedBugs {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), filepath.Join(dir, b.Name), "-test.run=EachAimedFault", "-test.failfast", "-seeds=300").CombinedOutput()
			found := unsafe.Find(output)
			if found == nil {
				t.Fatalf("no write was lost:\n%.600s", output)
			}
			t.Logf("%s", found)
		})
	}
}
