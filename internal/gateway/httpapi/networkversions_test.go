package httpapi

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// setVersions replaces the versions of the network "town" in the view.
func (r *harness) setVersions(versions ...view.NetworkVersion) {
	r.mu.Lock()
	r.swap(&control.RecordWrite{Key: view.NetworkPrefix + "town", Value: view.Network{Name: "town", Versions: versions}.Encode()})
	r.mu.Unlock()
	r.catchUp()
}

// piecesOn makes the pieces of a merger that has some version for a window.
func (r *harness) piecesOn(v view.NetworkVersion, end int) []*wire.TablePiece {
	return r.tableOf(api.Network{Version: v.Version, Segments: v.Segments, CreatedMS: v.CreatedMS}, end, speedByNumber)
}

func TestAWindowHasTheLatestMapThatIsNamedForItWhoeverIsCutOff(t *testing.T) {
	for name, gatewayKnows := range map[string]int{"a merger is cut off": 2, "the gateway is too": 1} {
		r := newHarness(t, 1)
		larger, err := r.client(0).PutNetwork(t.Context(), "town", gridTown(3))
		r.must(err)
		smaller := r.addNetwork(2)
		old := view.NetworkVersion{Version: smaller.Version, Segments: smaller.Segments, CreatedMS: 1}
		current := view.NetworkVersion{Version: larger.Version, Segments: larger.Segments, CreatedMS: testStart.Millis() + 1e6, Since: testStart - 100}
		r.setVersions([]view.NetworkVersion{old, current}[:gatewayKnows]...)
		r.sendPieces(slices.Concat(r.piecesOn(current, 1), r.piecesOn(old, 1), r.piecesOn(old, 2), r.piecesOn(current, 2)))
		_, rows := r.readRows(fmt.Sprint("/v1/answers?query=roads&segment=", segmentID(1), "&after_ms=", testStart.Millis()), 2)
		for _, a := range rows {
			if a.Status != api.OK || a.NetworkVersion != current.Version {
				t.Errorf("%s: got %+v", name, a)
			}
		}
	}
}
