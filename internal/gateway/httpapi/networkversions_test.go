package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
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

// editTown gives "town" another map, and waits until every gateway has it.
func (r *harness) editTown(m api.NetworkMap) api.Network {
	n, err := r.client(0).PutNetwork(r.t.Context(), "town", m)
	r.must(err)
	r.awaitMap(n)
	return n
}

func TestAStreamGetsGapsForANamedSegmentThatTheMapHasLost(t *testing.T) {
	r := newHarness(t, 1)
	first := r.addNetwork(3)
	r.sendPieces(r.tableOf(first, 1, speedByNumber))
	r.sendPieces(r.tableOf(r.editTown(gridTown(2)), 2, speedByNumber))
	r.sendPieces(r.tableOf(r.editTown(gridTown(4)), 3, speedByNumber))
	want := []string{"s000000-southbound ok 1", "s000002-southbound ok 0", "s000002-southbound gap 1", "s000000-southbound ok 0", "s000000-southbound ok 1", "s000002-southbound ok 0"}
	for _, queries := range []string{"query=roads&", ""} {
		path := fmt.Sprint("/v1/answers?", queries, "segment=", segmentID(1), "&segment=", segmentID(5))
		ids, rows := r.readRows(fmt.Sprint(path, "&after_ms=", testStart.Millis()), 5)
		for i, a := range rows {
			if got := fmt.Sprint(a.Segment, " ", a.Status, " ", *a.RowsLeft); got != want[i] || a.Status == api.Gap && a.Reason != string(gateway.NotOnMap) {
				t.Fatalf("%s: row %d is %+v", path, i, a)
			}
		}
		for i := 0; queries != "" && i < 4; i++ {
			if _, rest := r.readRows(path, 4-i, "Last-Event-ID", ids[i]); !reflect.DeepEqual(rest, rows[i+1:]) {
				t.Errorf("after row %d come %+v", i, rest)
			}
		}
	}
}

func TestAPutNamesTheRulesThatLoseASegmentAndThoseLackData(t *testing.T) {
	r, seen := newJamTest(t, 1), map[string]bool{}
	jam, err := r.client(0).Alert(t.Context(), "jam")
	r.must(err)
	n := r.addNetwork(3)
	for id, segment := range map[string]int{"stays": 2, "loses": 5} {
		r.must(errorOf(r.client(0).PutRule(t.Context(), id, api.Rule{Query: "roads", Segments: []string{segmentID(segment)}, Quantile: 0.5, BelowMPS: new(4.0), Webhook: jam.Webhook})))
	}
	fast := func(int) reading.Speed { return 900 }
	r.sendPieces(r.tableOf(n, 1, fast))
	smaller := r.editTown(gridTown(2))
	if want := (&api.Lost{Rules: []string{"loses"}, Segments: []string{segmentID(5)}}); !reflect.DeepEqual(smaller.Lost, want) {
		t.Fatalf("the put says that %+v is lost", smaller.Lost)
	}
	for end := 2; end <= 13; end++ {
		r.sendPieces(r.tableOf(smaller, end, fast))
	}
	if got := r.next(seen, "roads firing"); got.Labels["alertname"] != alert.NoDataAlert || got.Labels["rule"] != "loses" || !strings.Contains(got.Annotations["summary"], segmentID(5)) {
		t.Errorf("got %+v", got)
	}
	if a, err := r.client(0).Alert(t.Context(), "loses"); err != nil || *a.Matches != (api.Matches{NoData: 1}) {
		t.Errorf("the rule has %+v (%v)", a.Matches, err)
	}
}

func TestAMapHasASecondCopyWhenItsPutIsAcknowledged(t *testing.T) {
	r := newHarness(t, 1)
	n, err := r.client(0).PutNetwork(t.Context(), "town", gridTown(2))
	r.must(err)
	r.must(networkfiles.Remove(t.Context(), &r.files, n.Version))
	if _, err := r.gateways[0].LoadMap(n.Version); err != nil {
		t.Error(err)
	}
}

func TestAMapOfAnotherTokensNetworkIsNotStoredAndACreditCountsAgainstTheQuota(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	planner := r.tenant("planner", api.Limits{StoredPerDay: 1 << 20})
	r.must(errorOf(r.as("root").PutNetwork(ctx, "town", gridTown(2))))
	files, m := len(r.files.Files()), gridTown(3)
	m.Streets.Credit = strings.Repeat("x", 2<<20)
	r.refused(errorOf(planner.PutNetwork(ctx, "town", m)), http.StatusForbidden, "another token")
	if stored := len(r.files.Files()) - files; stored > 0 {
		t.Errorf("the refused map has left %d files", stored)
	}
	r.must(errorOf(planner.PutNetwork(ctx, "own", m)))
	r.refused(errorOf(planner.PutNetwork(ctx, "own", gridTown(4))), http.StatusTooManyRequests, "stored_bytes_per_day")
}

func TestAPutKeepsTheSettingsThatItDoesNotGive(t *testing.T) {
	r := newHarness(t, 1)
	r.mu.Lock()
	cluster := r.view.Cluster
	cluster.TimeZone = "Europe/London"
	r.commit(&view.Update{Cluster: &cluster})
	r.mu.Unlock()
	streets, _ := json.Marshal(gridTown(2).Streets)
	for _, step := range [][2]string{{``, "8 true"}, {`"accuracy_m": 3,`, "3 true"}, {`"left_hand": false,`, "3 false"}, {``, "3 false"}} {
		var n api.Network
		r.must(json.Unmarshal([]byte(r.text(r.request("PUT", "/v1/networks/town", fmt.Sprintf(`{%s "streets": %s}`, step[0], streets)))), &n))
		if got := fmt.Sprint(n.AccuracyM, n.LeftHand); got != step[1] {
			t.Errorf("a put with {%s} gives %s, want %s", step[0], got, step[1])
		}
	}
}

// storeBin stores a bin of "roads" on some map, with one reading on segment 5, and returns the path of that segment's history.
func (r *harness) storeBin(on api.Network) string {
	r.mu.Lock()
	c, q, kept := r.view.City, r.view.Queries["roads"], &history.History{Store: &r.files, Cluster: r.view.Cluster.ID}
	r.mu.Unlock()
	var readings keyed.Stager
	readings.Add(5, 900, 1, keyed.Counted)
	bin, length := reading.SecondOf(hourAgo), reading.Second(c.HistoryBinS)
	binner := history.NewSegmentBinner(c, q, bin, 1, []history.CountedSpan{{
		VersionSpan: history.VersionSpan{Version: on.Version, Oldest: bin, Newest: bin}, Region: tally.Unmapped(on.Version, on.Segments),
		Lots: []*tally.Lot{{Source: keyed.Source{Step: bin, Run: readings.Run()}}}, Missing: func() *tally.Conditions { return new(tally.Conditions) },
	}})
	binner.MakeAll()
	file, err := binner.File(history.Everywhere, history.AllSegments)
	r.must(err)
	r.must(kept.WriteSegments(r.t.Context(), file))
	return fmt.Sprintf("/v1/queries/roads/history?from_ms=%d&to_ms=%d&segment=%s", bin.Millis(), (bin + length).Millis(), segmentID(5))
}

func TestAnOldMapThatIsDamagedInTheStoreIsReadFromTheGatewaysFolderOrElseCostsOnlyItsBins(t *testing.T) {
	for status, hasCopy := range map[string]bool{api.OK: true, api.Incomplete: false} {
		r := newHarness(t, 1)
		first := r.addNetwork(3)
		path, second := r.storeBin(first), r.editTown(gridTown(4))
		r.setVersions(view.NetworkVersion{Version: second.Version, Segments: second.Segments})
		file := networkfiles.Folder + "/" + first.Version + "/map.cbor.zst"
		r.must(r.files.Write(t.Context(), file, []byte("damaged")))
		if !hasCopy {
			r.must(r.gateways[0].ownMaps.Remove(t.Context(), file))
		}
		var got struct{ Answers []api.Answer }
		r.getJSON(path, &got)
		if len(got.Answers) != 1 || got.Answers[0].Status != status {
			t.Errorf("want %s, got %+v", status, got.Answers)
		}
	}
}

func TestTheHistoryOfAClosedStreetIsFoundByTheMapOfItsBins(t *testing.T) {
	r := newHarness(t, 1)
	first := r.addNetwork(3)
	path := r.storeBin(first)
	for edit := range versionsSearched + 1 {
		m := gridTown(2)
		m.AccuracyM = float64(10 + edit)
		r.editTown(m)
	}
	var got struct{ Answers []api.Answer }
	r.getJSON(path, &got)
	if len(got.Answers) != 1 || got.Answers[0].Count != 1 || got.Answers[0].NetworkVersion != first.Version {
		t.Errorf("got %+v", got.Answers)
	}
}

func TestAGatewayFreesAReplacedMapThoughASubscriberHasNotReadADeletedQuery(t *testing.T) {
	r := newHarness(t, 1)
	first, h := r.addNetwork(2), r.gateways[0]
	r.add("harbor")
	r.catchUp()
	h.Do(func(now node.Now) {
		r.must(errorOf(h.Subscribe(now, gateway.Subscription{Queries: []string{"harbor"}, Wake: func() {}})))
	})
	r.send(r.ok("harbor", 1, 500))
	r.must(r.client(0).DeleteQuery(t.Context(), "harbor"))
	second := r.editTown(gridTown(3))
	r.setVersions(view.NetworkVersion{Version: second.Version, Segments: second.Segments})
	h.Do(func(node.Now) {
		if h.Map(first.Version) != nil {
			t.Error("it still has the map that no window is on")
		}
	})
}
