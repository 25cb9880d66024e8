package roads

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

func bug(name, after, code string) mutants.Bug {
	return mutants.Bug{Name: name, Edits: []mutants.Edit{{Package: "internal/roads", After: after, Code: code}}}
}

var plantedBugs = []mutants.Bug{
	bug("the-index-forgets-the-setback", "leeway(&p.along)+p.halfLength+4*r.spread*mostDot", "freeAlong -= 4 * r.spread * mostDot"),
	bug("the-index-takes-longitude-for-latitude", "int32(radius*one/lonScale(int64(from.Y))), int32(radius)", "dx = dy"),
	bug("the-scale-is-that-of-the-start", "scale := lonScale(int64(middle.Y))", "scale = lonScale(int64(from.Y))"),
	bug("a-tie-goes-to-the-higher-street", "byID := sortedByID(features)", "slices.Reverse(byID)"),
	bug("traffic-always-keeps-right", "func (p *piece) place(from, to grid.Point, leftHand bool) {", "leftHand = false"),
	bug("a-share-has-one-tile", "east, north := n.squareOf(cell.Max)", "east, north = west, south"),
	bug("only-the-winner-makes-a-close-call", "if best == nothing {\n\t\treturn Unmatched\n\t}", "fittest = fittest>>32<<32 | best&math.MaxUint32"),
}

func TestEachPlantedBugHasItsPlace(t *testing.T) {
	if err := mutants.Check(t.Context(), plantedBugs...); err != nil {
		t.Error(err)
	}
}

func TestTheCheckerFindsPlantedBugs(t *testing.T) {
	long.Only(t, "it builds and runs mutants")
	dir := t.TempDir()
	if err := mutants.BuildTests(t.Context(), dir, "internal/roads", plantedBugs...); err != nil {
		t.Fatal(err)
	}
	for _, b := range plantedBugs {
		output, _ := exec.CommandContext(t.Context(), filepath.Join(dir, b.Name), "-test.run=OnRandomMaps").CombinedOutput()
		if !bytes.Contains(output, []byte("the checker disagrees")) {
			t.Errorf("%s was not found:\n%.600s", b.Name, output)
		}
	}
}
