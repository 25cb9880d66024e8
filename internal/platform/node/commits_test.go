package node_test

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A seal alone can contradict a jump, so a note without an index needs its signature too.
func TestAWitnessCanInventNeitherAnIndexNorASeal(t *testing.T) {
	const leader, witness, asker = notary.Of("station-1"), notary.Of("station-2"), notary.Of("station-3")
	var v view.View
	for _, note := range []wire.CommitNote{{Committed: 7}, {Sealed: 7}} {
		if !node.Invented(asker, &v, string(witness), note) {
			t.Errorf("%+v is believed without a signature", note)
		}
		for signer, invented := range map[notary.Of]bool{leader: false, witness: true} {
			if node.SignNote(signer, &v, &note); node.Invented(asker, &v, string(witness), note) != invented {
				t.Errorf("%+v is invented: want %v", note, invented)
			}
		}
	}
}
