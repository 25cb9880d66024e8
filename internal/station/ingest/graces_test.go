package ingest

import (
	"bytes"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// stationWithGraces saves the readings of vehicle 17 in its second later grace.
func stationWithGraces() *fakeStation {
	s := newStation()
	s.times, _ = schedule.New(500, 60, 3600).With([]int{5500, 30500}, 0)
	return s
}

func TestTheReplyNamesTheGraceOfEachDelayedReading(t *testing.T) {
	w := stationWithGraces().request(strings.NewReader(body(goodJSON, with("13.88", "null"), with("90817", "17"))))
	want := `{"saved":2,"others":[{"index":1,"status":"invalid","detail":"speed_mps: must not be null"}],"delayed":[{"index":2,"grace_ms":30500}]}`
	if got := w.Body.String(); got != want+"\n" || w.Header().Get("Gridline-Graces-Ms") != "500, 5500, 30500" {
		t.Errorf("got %s with %v", got, w.Header())
	}
}

func TestOnlyTheThirdVersionOfTheStreamNamesGraces(t *testing.T) {
	delayed := good
	delayed.Vehicle = 17
	b := batch.Append(nil, 7, []reading.Reading{delayed})
	allSaved := []byte{7, 0, 0, 0, 0, 0, 0, 0}
	for protocol, c := range map[string]struct{ batch, ack []byte }{
		"gridline-readings/1": {b[:len(b)-3], allSaved},
		"gridline-readings/2": {b, allSaved},
		"gridline-readings/3": {b, []byte{7, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 17}},
	} {
		if got := exchange(t, stationWithGraces().listen(t), protocol, c.batch); !bytes.Equal(got, c.ack) {
			t.Errorf("%s: got % x", protocol, got)
		}
	}
}

func TestAStreamWhoseListOfGracesIsOutdatedWaitsForNoSlowBatch(t *testing.T) {
	st, o := &stream{namesGraces: true}, &offer{}
	st.window.Add(batchWeight)
	o.statuses, o.latest = []reading.Status{reading.SavedLater(1)}, &stationWithGraces().times
	if st.endIfOutdated(o); !st.ended || st.owed() {
		t.Error("the stream stays open, so its sender goes on sending what nobody reads")
	}
}
