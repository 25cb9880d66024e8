package ingest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const goodJSON = `{"vehicle": "90817", "time_ms": 1798761600250, "lon": -3.0596614, "lat": 53.3271872, "speed_mps": 13.88}`

var good = reading.Reading{Vehicle: 90817, Time: 1798761600250, Position: grid.Point{X: -30596614, Y: 533271872}, Speed: 1388}

func with(old, new string) string { return strings.Replace(goodJSON, old, new, 1) }

func body(readings ...string) string { return `{"readings": [` + strings.Join(readings, ",") + `]}` }

func (s *fakeStation) request(body io.Reader) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.mux.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/readings", body))
	return w
}

func (s *fakeStation) send(t *testing.T, body string) (r result) {
	t.Helper()
	w := s.request(strings.NewReader(body))
	if err := json.Unmarshal(w.Body.Bytes(), &r); err != nil || w.Code != http.StatusOK {
		t.Fatalf("%d %s", w.Code, w.Body)
	}
	return r
}

func TestTheReplyIsAsDocumented(t *testing.T) {
	for request, want := range map[string]string{
		body():                             `{"saved":0,"others":[]}`,
		body(goodJSON):                     `{"saved":1,"others":[]}`,
		body(goodJSON, with("90817", "1")): `{"saved":1,"others":[{"index":1,"status":"late"}]}`,
		body(with("90817", "3")):           `{"saved":0,"others":[{"index":0,"status":"invalid","detail":"` + outsideDetail + `"}]}`,
	} {
		if got := newStation().request(strings.NewReader(request)).Body.String(); got != want+"\n" {
			t.Errorf("%s: got %s, want %s", request, got, want)
		}
	}
}

func TestEverySpellingOfAReadingIsTheSameReading(t *testing.T) {
	for _, text := range []string{
		goodJSON,
		with("1798761600250", "1.79876160025e12"),
		with("13.88", "13.8849"),
		with("-3.0596614", "-3.05966136"),
		with(`"90817"`, `"9081\u0037"`),
		with(`"lon"`, `"l\u006fn"`),
		with("{", "{\"note\": {\"lon\": [1, null, \"\xff\"]},\n\"lat\": 0,"),
	} {
		s := newStation()
		if r := s.send(t, `{"sender": [{}], "readings": [`+text+`]}`); r.Saved != 1 || s.offered[0] != good {
			t.Errorf("%s: %+v, offered %+v", text, r, s.offered)
		}
	}
}

func TestHeadingAndClassAreOptional(t *testing.T) {
	north, _ := reading.HeadingOf(0)
	east, _ := reading.HeadingOf(88)
	for text, want := range map[string]reading.Attributes{
		`"heading_deg": null, "class": null`:  0,
		`"class": "other"`:                    0,
		`"class": "tram"`:                     reading.AttributesOf(reading.NoHeading, reading.Tram),
		`"heading_deg": 359.5`:                reading.AttributesOf(north, reading.Other),
		`"heading_deg": 87.5, "class": "bus"`: reading.AttributesOf(east, reading.Bus),
	} {
		s := newStation()
		if r := s.send(t, body(with("{", "{"+text+","))); r.Saved != 1 || s.offered[0].Attributes != want {
			t.Errorf("%s: %+v, offered %+v", text, r, s.offered)
		}
	}
}

func TestOneBadReadingNeverFailsItsBatch(t *testing.T) {
	bad := map[string]string{
		with(`"90817"`, "90817"):          "vehicle",
		with(`"90817"`, "null"):           "vehicle",
		with("1798761600250", "0.5"):      "time_ms",
		with("1798761600250", "1e30"):     "time_ms",
		with("1798761600250", "-1"):       "time_ms",
		with("-3.0596614", "-1e999"):      "lon",
		with("-3.0596614", `"-3.05"`):     "lon",
		with("53.3271872", "90.1"):        "lat",
		with(`"lat"`, `"latitude"`):       "lat",
		with("13.88", "163.81"):           "speed_mps",
		with("13.88", "-0.5"):             "speed_mps",
		with("13.88", "1e999"):            "speed_mps",
		with("13.88", `{"a": [1, 2]}`):    "speed_mps",
		with("13.88", "true"):             "speed_mps",
		with("{", `{"heading_deg": 361,`): "heading_deg",
		with("{", `{"heading_deg": "9",`): "heading_deg",
		with("{", `{"class": "boat",`):    "class",
		with("{", `{"class": 1,`):         "class",
		"{}":                              "vehicle",
	}
	for _, text := range []string{"null", "7", `"x"`, "[" + goodJSON + "]", "false"} {
		bad[text] = "a reading must be an object"
	}
	for text, field := range bad {
		r := newStation().send(t, body(goodJSON, text, with("90817", "1"), goodJSON))
		if r.Saved != 2 || len(r.Others) != 2 || r.Others[1] != (unsavedReading{2, "late", ""}) ||
			r.Others[0].Index != 1 || r.Others[0].Status != "invalid" || !strings.HasPrefix(r.Others[0].Detail, field) {
			t.Errorf("%s: %+v", text, r)
		}
	}
}

func TestABadBodyGetsAProblemAndOffersNothing(t *testing.T) {
	for _, c := range []struct {
		body   string
		code   int
		detail string
	}{
		{"", 400, "empty"},
		{"[]", 400, "must be an object"},
		{"{}", 400, "readings: missing"},
		{`{"readings": null}`, 400, "readings: must be an array"},
		{`{"readings": [], "readings": []}`, 400, "twice"},
		{`{"readings": [` + goodJSON, 400, "malformed"},
		{body(goodJSON, ""), 400, "malformed"},
		{body(goodJSON) + "x", 400, "malformed"},
		{body(goodJSON, with("13.88", "NaN")), 400, "'N'"},
		{body(strings.Repeat("[", 20_000)), 400, "malformed"},
		{body(strings.Repeat("0,", maxRequestReadings) + "0"), 413, "smaller batches"},
		{body(goodJSON) + strings.Repeat(" ", MaxBodyBytes), 413, "smaller batches"},
	} {
		for _, r := range []io.Reader{strings.NewReader(c.body), io.MultiReader(strings.NewReader(c.body))} {
			s := newStation()
			w := s.request(r)
			if w.Code != c.code || w.Header().Get("Content-Type") != "application/problem+json" ||
				!strings.Contains(w.Body.String(), c.detail) || len(s.offered) > 0 {
				t.Errorf("%.60s: %d %s", c.body, w.Code, w.Body)
			}
			if !s.bodies.TryAcquire(maxBodiesBytes) {
				t.Errorf("%.60s: its memory was not released", c.body)
			}
		}
	}
}

func TestARequestOfManyBatchesKeepsItsIndexes(t *testing.T) {
	const n = 20_000
	r := newStation().send(t, body("null", strings.Repeat(goodJSON+",", n)+with("90817", "5")))
	if r.Saved != n || len(r.Others) != 2 || r.Others[1] != (unsavedReading{n + 1, "expired", ""}) {
		t.Errorf("%+v", r)
	}
}

func TestAStationWithNoMemoryForABodySaysToSendItAgain(t *testing.T) {
	s := newStation()
	s.bodies.TryAcquire(maxBodiesBytes)
	if w := s.request(strings.NewReader(body(goodJSON))); w.Code != http.StatusServiceUnavailable || len(s.offered) > 0 {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}

func FuzzDecodingAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add([]byte(body(goodJSON, "null", with("13.88", "1e999"))))
	f.Add([]byte(`{"a": 1, "readings": [{"vehicle": "\ud800"}]} `))
	f.Fuzz(func(t *testing.T, b []byte) {
		sent, err := decodeRequest(b)
		if err != nil {
			if strings.HasPrefix(err.Error(), "malformed") && json.Valid(b) {
				t.Fatalf("valid JSON was called %v", err)
			}
			return
		}
		var top map[string]json.RawMessage
		var list []json.RawMessage
		if json.Unmarshal(b, &top) != nil || json.Unmarshal(top["readings"], &list) != nil || len(list) != len(sent.readings)+len(sent.invalid) {
			t.Fatalf("decoded %+v from a list of %d", sent, len(list))
		}
	})
}

func BenchmarkDecodeRequest(b *testing.B) {
	var readings []string
	for i := range 1000 {
		readings = append(readings, fmt.Sprintf(`{"vehicle":"%d","time_ms":%d,"lon":%.7f,"lat":%.7f,"speed_mps":%.2f}`,
			90817+i*977, 1798761600250+i, -3.05+float64(i)*1.37e-5, 53.32+float64(i)*1.91e-5, float64(i%300)/10))
	}
	text := []byte(body(readings...))
	b.ReportAllocs()
	for b.Loop() {
		if sent, err := decodeRequest(text); err != nil || len(sent.readings) != len(readings) {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(readings)), "ns/reading")
}

func TestASenderIsToldThatItsTimeSeemsToBeInSeconds(t *testing.T) {
	unsaved := with("90817", "1")
	r := newStation().send(t, body("7", unsaved, strings.Replace(unsaved, "1798761600250", "1798761600", 1)))
	if len(r.Others) != 3 || r.Others[1].Detail != "" || !strings.Contains(r.Others[2].Detail, "in seconds") {
		t.Errorf("%+v", r)
	}
}

func TestAStationRefusesAParameterThatItWouldIgnore(t *testing.T) {
	w := httptest.NewRecorder()
	newStation().mux.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/readings?unit=kmh", strings.NewReader(body(goodJSON))))
	if w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), "unit: unknown parameter") {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}

func TestACompressedBodyIsRefusedForWhatItIs(t *testing.T) {
	const gzipped = "\x1f\x8b\x08\x00"
	for coding, code := range map[string]int{"gzip": http.StatusUnsupportedMediaType, "": http.StatusBadRequest} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/readings", strings.NewReader(gzipped))
		r.Header.Set("Content-Encoding", coding)
		newStation().mux.ServeHTTP(w, r)
		if w.Code != code || !strings.Contains(w.Body.String(), "it is compressed") {
			t.Errorf("with the coding %q: %d %s", coding, w.Code, w.Body)
		}
	}
}

func TestATagIsANameOrAWholeNumber(t *testing.T) {
	for text, want := range map[string]string{`null`: "", `""`: "", `"Acme"`: "acme", `550`: "550", `"\u0035"`: "5", `5.0`: "!", `"a b"`: "!", `"1234567890123"`: "!", `["a"]`: "!"} {
		s := newStation()
		r := s.send(t, body(with("{", `{"tag": `+text+",")))
		if want == "!" && (r.Saved != 0 || !strings.HasPrefix(r.Others[0].Detail, "tag: must be")) || want != "!" && (r.Saved != 1 || s.offered[0].Tag.String() != want) {
			t.Errorf("%s: %+v, offered %+v", text, r, s.offered)
		}
	}
}
