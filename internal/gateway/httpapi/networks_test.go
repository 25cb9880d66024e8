package httpapi

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (h *host) Background(work func(), then func(node.Now)) {
	go func() {
		work()
		h.Do(then)
	}()
}

// putNetwork is the scripted leader's. A new version is in force from second 20.
func (r *harness) putNetwork(put *control.NetworkPut) (*view.Network, bool) {
	n, known := r.view.Networks[put.Name]
	if !known || n.Newest().Version != put.Version.Version {
		put.Version.CreatedMS, put.Version.Since = int64(len(n.Versions)), testStart+20
		n.Name, n.Owner, n.Versions = put.Name, put.Owner, append(slices.Clip(n.Versions), put.Version)
		r.swap(&control.RecordWrite{Key: view.NetworkPrefix + put.Name, Value: n.Encode()})
	}
	return &n, !known
}

// gridTown has two-way streets that run north, so street i has the segments 2i and 2i+1. Every tenth is primary, and every third has no limit.
func gridTown(streets int) api.NetworkMap {
	m := api.NetworkMap{Streets: api.Streets{Type: "FeatureCollection", Credit: `the "town":[]`}}
	for i := range streets {
		lon, lat := 0.0001+float64(i%1000)*0.001, float64(i/1000)*0.001
		s := api.Street{Type: "Feature", ID: fmt.Sprintf("s%06d", i), Geometry: api.StreetLine{Type: "LineString", Coordinates: [][2]float64{{lon, lat}, {lon, lat + 0.0009}}}}
		s.Properties = api.StreetProperties{Name: fmt.Sprintf("Töölö %d Street", i), Kind: "minor", OSMWayIDs: []int64{int64(1000 + i)}}
		if i%10 == 0 {
			s.Properties.Kind = "primary"
		}
		if i%3 != 2 {
			s.Properties.LimitMPS, s.Properties.LimitBackMPS = 10, 10
		}
		m.Streets.Features = append(m.Streets.Features, s)
	}
	return m
}

func segmentID(s int) string {
	return fmt.Sprintf("s%06d-%s", s/2, [...]string{"northbound", "southbound"}[s%2])
}

// addNetwork registers a town and the query "roads", and waits until every gateway has its map.
func (r *harness) addNetwork(streets int, change ...func(*api.Query)) api.Network {
	return r.addNetworkOf(gridTown(streets), change...)
}

func (r *harness) addNetworkOf(m api.NetworkMap, change ...func(*api.Query)) api.Network {
	q := someQuery()
	q.Area, q.Network = api.Geometry{}, "town"
	for _, f := range change {
		f(&q)
	}
	n, err := r.client(0).PutNetwork(r.t.Context(), "town", m)
	r.must(err)
	_, err = r.client(0).PutQuery(r.t.Context(), "roads", q)
	r.must(err)
	r.awaitMap(n)
	return n
}

func (r *harness) awaitMap(n api.Network) {
	for _, h := range r.gateways {
		await(func() (loaded bool) {
			h.Do(func(node.Now) { loaded = h.Map(n.Version) != nil })
			return loaded
		})
	}
}

// tableOf makes the pieces of a window of "roads", in which a segment with the speed 0 has no readings.
func (r *harness) tableOf(n api.Network, end int, speedOf func(segment int) reading.Speed) (pieces []*wire.TablePiece) {
	r.mu.Lock()
	w := table.Window{Query: r.view.Queries["roads"].Key, End: testStart + reading.Second(end), Version: n.Version, Segments: n.Segments}
	r.mu.Unlock()
	var p table.Piece
	for index := range table.Pieces(n.Segments) {
		p.Reset(table.Header{Window: w, Index: index, Epsilon: 0.01}, nil, 1, 1)
		for offset := range p.Span() {
			if speed := speedOf(p.First() + offset); speed > 0 {
				p.Append(offset, &table.Row{CloseCalls: 3, Answer: answer.Answer{
					Observed: 1, Count: 100, Error: 0.005, Mean: answer.Mean(speed) * 10, Values: []answer.Value{{Speed: speed, Low: speed - 5, High: speed + 5}}, Above: []float64{0.25},
				}})
			}
		}
		p.Finish(&table.Row{Answer: answer.Answer{Status: answer.Empty, Observed: 1}})
		pieces = append(pieces, &wire.TablePiece{Run: 1, MapCreatedMS: n.CreatedMS, Part: table.Part{Source: table.Source{Territories: 1}, Packed: p.Pack()}})
	}
	pieces[0].Part.Unmatched = new(uint64(7))
	return pieces
}

func (r *harness) sendPieces(pieces []*wire.TablePiece) {
	for _, h := range r.gateways {
		for _, p := range pieces {
			h.Do(func(now node.Now) { h.Receive(now, "merger", p) })
		}
	}
}

func speedByNumber(segment int) reading.Speed { return reading.Speed(segment%4) * 300 }

func (r *harness) getJSON(path string, into any) {
	r.t.Helper()
	response := r.request("GET", path, "")
	if text := r.text(response); response.StatusCode != http.StatusOK || json.Unmarshal([]byte(text), into) != nil {
		r.t.Fatalf("%s: %d %.300s", path, response.StatusCode, text)
	}
}

func TestAMapComesBackAsItWasPutAndGivesTheSameVersion(t *testing.T) {
	r := newHarness(t, 2)
	put := gridTown(3)
	put.AccuracyM, put.LeftHand = 5, true
	first, err := r.client(0).PutNetwork(t.Context(), "town", put)
	r.must(err)
	back, err := r.client(1).NetworkMap(t.Context(), "town")
	r.must(err)
	put.Streets.Total, put.Streets.Features[2].Geometry.Coordinates = 3, [][2]float64{{0.0021, 0}, {0.0021, 0.0009}}
	if !reflect.DeepEqual(back, put) {
		t.Errorf("got  %+v\nwant %+v", back, put)
	}
	again, err := r.client(1).PutNetwork(t.Context(), "town", back)
	r.must(err)
	list, err := r.client(1).Networks(t.Context())
	if err != nil || again != first || first.Segments != 6 || !first.LeftHand || !slices.Equal(list, []api.Network{first}) {
		t.Errorf("%+v, then %+v and %+v: %v", first, again, list, err)
	}
}

func TestABadMapIsRefusedWithItsFaultAndTheRunningOneStays(t *testing.T) {
	r := newHarness(t, 1)
	running := r.addNetwork(2)
	text, _ := json.Marshal(gridTown(2))
	good := string(text)
	with := func(old, replacement string) string { return strings.Replace(good, old, replacement, 1) }
	for body, want := range map[string]string{
		``:                                        `400 .*EOF`,
		good[:len(good)/2]:                        `400 .*EOF`,
		good + good:                               `400 .*follows`,
		`[]`:                                      `422 .*want an object`,
		`{}`:                                      `422 .*no features`,
		with(`"streets"`, `"street"`):             `422 .*unknown key.*streets`,
		with(`{`, `{"accuracy_m":0,`):             `422 .*accuracy_m.*from 1 to 50`,
		with(`{`, `{"left_hand":"y",`):            `422 .*left_hand`,
		with(`"minor"`, `"alley"`):                `422 .*features\[1\].*alley`,
		with(`s000001`, `s000000`):                `422 .*features\[1\] has no id of its own`,
		with(`s000001`, `a\u001b`):                `422 .*features\[1\].*control`,
		with(`:10,`, `:"10",`):                    `422 .*features\[0\].*limit_mps`,
		with(`:10,`, `:500,`):                     `422 .*features\[0\].*limit of 500`,
		with(`[0.0001,0]`, `[0.0001]`):            `422 .*features\[0\].*coordinates`,
		with(`[0.0001,0]`, `[0.0001,null]`):       `422 .*features\[0\].*coordinates`,
		with(`[0.0001,0]`, `[[0,0]]`):             `422 .*features\[0\].*coordinates`,
		with(`[0.0001,0]`, `[5e5,6e6]`):           `422 .*features\[0\] is not a line`,
		strings.ReplaceAll(good, `[0.0`, `[50.0`): `422 .*outside the city`,
		with(`Street`, strings.Repeat("x", 2*maxStreetBytes)): `413 .*too large`,
	} {
		response := r.request("PUT", "/v1/networks/town", body)
		if got := fmt.Sprint(response.StatusCode, " ", r.text(response)); !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("%.60q: got %.300s, want %s", body, got, want)
		}
	}
	if now, err := r.client(0).Network(t.Context(), "town"); err != nil || now != running {
		t.Errorf("the network is now %+v: %v", now, err)
	}
}

func TestAQueryOnANetworkHasNoShapeOfItsOwn(t *testing.T) {
	r := newHarness(t, 1)
	const rest = `"quantiles": [0.5], "window_s": 10, "refresh_s": 1, "epsilon": 0.01}`
	for fields, want := range map[string]string{
		``: "area: give an area, or a network", `"network": "town", "direction": "along",`: "direction:", `"network": "town", "limit_mps": 5,`: "limit_mps:",
		`"network": "town", "area": {"type": "Polygon", "coordinates": []},`: "area:",
	} {
		if response := r.request("PUT", "/v1/queries/a", "{"+fields+rest); response.StatusCode != 422 || !strings.Contains(r.text(response), want) {
			t.Errorf("%s: %d", fields, response.StatusCode)
		}
	}
}

func TestEachSegmentGetsEachWindowOnceAndInOrderThoughAGatewayDiesWithinATable(t *testing.T) {
	for _, columns := range []bool{false, true} {
		r := newHarness(t, 2)
		n := r.addNetwork(20_000)
		r.add("harbor")
		r.catchUp()
		s, err := r.client(0, 1).Watch(t.Context(), client.WatchOptions{AfterMS: testStart.Millis(), Columns: columns, Silence: 10 * time.Second})
		r.must(err)
		second := r.tableOf(n, 2, speedByNumber)
		slices.Reverse(second)
		r.sendPieces(slices.Concat(second, r.tableOf(n, 1, speedByNumber), second))
		r.send(r.ok("harbor", 1, 500))
		for row, others := 0, 0; row < 2*n.Segments || others == 0; {
			a, err := s.Next()
			r.must(err)
			if a.Query == "harbor" {
				others++
				continue
			}
			segment := row % n.Segments
			speed, hasLimit := speedByNumber(segment), segment/2%3 != 2
			right := a.Segment == segmentID(segment) && a.EndMS == testStart.Millis()+1000*int64(1+row/n.Segments) && *a.RowsLeft == n.Segments-1-segment &&
				a.NetworkVersion == n.Version && *a.Unmatched == 7 && a.Area.BBox[3] > a.Area.BBox[1]
			if speed > 0 {
				right = right && a.Values[0].SpeedMPS == speed.MPS() && a.CloseCalls == 3 && (len(a.Above) == 1 && a.Above[0].SpeedMPS == 10) == hasLimit
			}
			if !right || (a.Status == api.OK) != (speed > 0) {
				t.Fatalf("row %d is %+v", row, a)
			}
			row++
			if row == 100 {
				r.gateways[0].kill()
			}
		}
	}
}

// readRows returns the ids and answers of a stream's next events.
func (r *harness) readRows(path string, rows int, header ...string) (ids []string, answers []api.Answer) {
	response := r.request("GET", path, "", header...)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		r.t.Fatalf("%s: %s", path, r.text(response))
	}
	for lines := bufio.NewScanner(response.Body); len(answers) < rows && lines.Scan(); {
		if id, ok := strings.CutPrefix(lines.Text(), "id: "); ok {
			ids = append(ids, id)
		} else if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
			answers = append(answers, api.Answer{})
			r.must(json.Unmarshal([]byte(data), &answers[len(answers)-1]))
		}
	}
	return ids, answers
}

func TestTheIDOfAnyRowResumesExactlyAfterIt(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(2)
	r.sendPieces(slices.Concat(r.tableOf(n, 1, speedByNumber), r.tableOf(n, 4, speedByNumber)))
	r.send(answer.Answer{End: testStart + 5})
	r.gateways[0].cutOff() // so that the windows between those are a gap
	path := fmt.Sprint("/v1/answers?query=roads&after_ms=", testStart.Millis())
	ids, all := r.readRows(path, 12)
	if gap := all[5]; gap.Status != api.Gap || gap.Segment != segmentID(1) || gap.EndMS-gap.FirstEndMS != 1000 || all[11].Status != api.OK {
		t.Fatalf("the stream is %+v", all)
	}
	for i, id := range ids[:11] {
		if _, rest := r.readRows("/v1/answers?query=roads", 11-i, "Last-Event-ID", id); !reflect.DeepEqual(rest, all[i+1:]) {
			t.Errorf("after row %d come %+v", i, rest)
		}
	}
}

func TestSegmentsThatNoMergerHasAnsweredAreGapsBesideTheOthersAnswers(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(3000)
	pieces := r.tableOf(n, 1, speedByNumber)
	r.sendPieces(pieces[:1])
	if response := r.request("GET", "/v1/queries/roads/latest?segment="+segmentID(1), ""); response.StatusCode != http.StatusNotFound {
		t.Errorf("a window that is still coming gives %s", r.text(response))
	}
	r.send(answer.Answer{End: testStart + 2})
	r.gateways[0].cutOff()
	path := fmt.Sprint("/v1/answers?segment=", segmentID(1), "&segment=", segmentID(5001), "&after_ms=", testStart.Millis())
	if _, rows := r.readRows(path, 2); rows[0].Status != api.OK || rows[1].Status != api.Gap || rows[1].Reason != string(gateway.Unanswered) {
		t.Errorf("got %+v", rows)
	}
	r.sendPieces(pieces[1:])
	if _, rows := r.readRows(path, 2); rows[1].Status != api.OK {
		t.Errorf("after the rest has come, got %+v", rows)
	}
}

func TestEveryListChoosesTheSameSegments(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(30, func(q *api.Query) { q.Labels = map[string]string{"team": "roads"} })
	r.add("harbor")
	r.catchUp()
	r.sendPieces(r.tableOf(n, 1, func(int) reading.Speed { return 500 }))
	for choice, want := range map[string][]int{
		"segment=s000003-southbound&segment=s000001-northbound": {2, 7},
		"query=roads&selector=road=primary,team=roads":          {0, 1, 20, 21, 40, 41},
		"query=roads&bbox=0.002,0,0.004,1":                      {4, 5, 6, 7},
		"search=TOOLO+12+south":                                 {25},
		"search=s000012-northbound":                             {24},
	} {
		var ids []string
		for _, s := range want {
			ids = append(ids, segmentID(s))
		}
		got := map[string][]string{}
		var latest api.LatestAnswers
		r.getJSON("/v1/latest?"+choice, &latest)
		_, streamed := r.readRows(fmt.Sprint("/v1/answers?after_ms=", testStart.Millis(), "&", choice), len(want))
		for i := range latest.Answers {
			got["latest"], got["stream"] = append(got["latest"], latest.Answers[i].Segment), append(got["stream"], streamed[i].Segment)
		}
		var list api.QueryList
		r.getJSON("/v1/queries?segments=true&"+choice, &list)
		var features api.FeatureCollection
		r.getJSON("/v1/latest?format=geojson&"+choice, &features)
		for i, q := range list.Queries {
			got["list"], got["geojson"] = append(got["list"], q.Segment), append(got["geojson"], features.Features[i].Properties["segment"].(string))
		}
		r.send(answer.Answer{End: testStart + 2})
		rows, err := csv.NewReader(r.request("GET", "/v1/export?"+choice, "").Body).ReadAll()
		r.must(err)
		for _, row := range rows[1:] {
			got["export"] = slices.Compact(append(got["export"], row[slices.Index(rows[0], "segment")]))
		}
		for _, m := range regexp.MustCompile(`gridline_answer_readings{query="roads",segment="(.*)"} 100`).FindAllStringSubmatch(r.text(r.request("GET", "/v1/metrics?"+choice, "")), -1) {
			got["metrics"] = append(got["metrics"], m[1])
		}
		for _, route := range []string{"latest", "stream", "list", "geojson", "export", "metrics"} {
			if !slices.Equal(got[route], ids) {
				t.Errorf("%s, %s: %v", choice, route, got[route])
			}
		}
	}
	for _, path := range []string{"/v1/latest?segment=x", "/v1/answers?segment=x", "/v1/queries/roads/latest?segment=x", "/v1/export?segment=x"} {
		if response := r.request("GET", path, ""); response.StatusCode != http.StatusNotFound {
			t.Errorf("%s: %d", path, response.StatusCode)
		}
	}
	var paged []string
	for after := ""; ; {
		var page api.QueryList
		r.getJSON("/v1/queries?segments=true&limit=7"+after, &page)
		if len(page.Queries) == 0 {
			break
		}
		for _, q := range page.Queries {
			paged, after = append(paged, q.ID+q.Segment), "&after="+q.ID+"&after_segment="+q.Segment
		}
	}
	if len(paged) != 61 || !slices.IsSorted(paged) || len(slices.Compact(paged)) != 61 {
		t.Errorf("the pages have %v", paged)
	}
}

func TestSegmentsAreRankedAmongQueriesAndByTheirOwnLimits(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(3000)
	q := someQuery()
	q.LimitMPS = 10
	_, err := r.client(0).PutQuery(t.Context(), "harbor", q)
	r.must(err)
	r.catchUp()
	harbor := r.ok("harbor", 1, 200)
	harbor.Mean = 2000
	r.send(harbor)
	r.sendPieces(r.tableOf(n, 1, func(s int) reading.Speed { return map[int]reading.Speed{5000: 100, 2: 300, 4: 900, 6: 900}[s] }))
	worst, err := r.client(0).Worst(t.Context(), client.Search{})
	r.must(err)
	var got []string
	for _, rank := range worst.Ranking {
		got = append(got, rank.Query+" "+rank.Name)
	}
	want := []string{"roads Töölö 2500 Street northbound", "harbor harbor", "roads Töölö 1 Street northbound", "roads Töölö 3 Street northbound"}
	if !slices.Equal(got, want) || *worst.LeftOut != (api.LeftOut{NoLimit: 1, NoReadings: n.Segments - 4}) || worst.Answers[0].Segment != segmentID(5000) {
		t.Errorf("got %v, without %+v", got, worst.LeftOut)
	}
}

func TestTheReadingsThatFitNoSegmentAreWithheldBelowTheLeastCount(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(2, func(q *api.Query) { q.MinCount = 8 })
	r.sendPieces(r.tableOf(n, 1, speedByNumber))
	var a api.Answer
	r.getJSON("/v1/queries/roads/latest?segment="+segmentID(1), &a)
	if a.Count != 100 || a.Unmatched != nil {
		t.Errorf("got %+v", a)
	}
}

func TestARuleWatchesEachSegmentByItsOwnLimitAndAcrossANewMap(t *testing.T) {
	r, seen := newJamTest(t, 1), map[string]bool{}
	n := r.addNetwork(30)
	slow := func(segments ...int) func(int) reading.Speed {
		return func(s int) reading.Speed {
			if slices.Contains(segments, s) {
				return 350 // under 40% of the posted limits, but not of the limit that is assumed for the others
			}
			return 900
		}
	}
	r.sendPieces(r.tableOf(n, 1, slow(1, 2, 40, 41))) // Of those, only 1 is primary and has a limit.
	fired := r.next(seen, "roads firing")
	if fired.Labels["segment"] != segmentID(1) || fired.Labels["road"] != "primary" || !strings.Contains(fired.Annotations["summary"], "Töölö 0 Street southbound") {
		t.Errorf("got %+v", fired)
	}
	a, err := r.client(0).Alert(t.Context(), "jam")
	r.must(err)
	if *a.Matches != (api.Matches{Firing: 1, Normal: 3, NoVerdict: 2}) || len(a.Queries) != 1 || a.Queries[0].Segment != segmentID(1) {
		t.Errorf("got %+v, %+v", a, a.Matches)
	}
	r.sendPieces(slices.Concat(r.tableOf(n, 2, slow(1, 20)), r.tableOf(n, 3, slow(20))))
	second := r.next(seen, "roads firing")
	if resolved := r.next(seen, "roads resolved"); resolved.ID != fired.ID || second.ID == fired.ID || second.Labels["segment"] != segmentID(20) {
		t.Errorf("got %+v and %+v", second, resolved)
	}
	smaller, err := r.client(0).PutNetwork(t.Context(), "town", gridTown(5))
	r.must(err)
	r.awaitMap(smaller)
	r.sendPieces(r.tableOf(smaller, 4, slow()))
	if resolved := r.next(seen, "roads resolved"); resolved.ID != second.ID || resolved.Annotations["reason"] == "" {
		t.Errorf("a segment that the new map lacks ends with %+v", resolved)
	}
}
