package ingest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// stationWithLate saves the readings of vehicle 273 at the age of 17 s.
func stationWithLate(late reading.Second) *fakeStation {
	s := newStation()
	s.times = schedule.New(500, 60, 3600).Raised(late, 0)
	return s
}

func TestTheReplySaysFromWhenEachDelayedReadingCounts(t *testing.T) {
	// The second station has yet to hear of the raise under which the writer saved the reading.
	for late, graceMS := range map[reading.Second]int{30: 30_500, 5: 21_600_500} {
		w := stationWithLate(late).request(strings.NewReader(body(goodJSON, with("13.88", "null"), with("90817", "273"))))
		want := fmt.Sprintf(`{"saved":2,"others":[{"index":1,"status":"invalid","detail":"speed_mps: must not be null"}],"delayed":[{"index":2,"counted_from_ms":%d,"grace_ms":%d}]}`,
			good.Second().Millis()+18_500, graceMS)
		if got := w.Body.String(); got != want+"\n" || w.Header().Get("Gridline-Graces-Ms") != fmt.Sprint("500, ", graceMS) {
			t.Errorf("got %s with %v", got, w.Header())
		}
	}
}

func TestEachVersionOfTheStreamSaysAsMuchOfAnAgeAsItCan(t *testing.T) {
	delayed := good
	delayed.Vehicle = 273
	b := batch.Append(nil, 7, []reading.Reading{delayed})
	allSaved := []byte{7, 0, 0, 0, 0, 0, 0, 0}
	for protocol, c := range map[string]struct{ batch, ack []byte }{
		"gridline-readings/1": {b[:len(b)-3], allSaved},
		"gridline-readings/2": {b, allSaved},
		"gridline-readings/3": {b, []byte{7, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 16}},
		"gridline-readings/4": {b, []byte{7, 0, 0, 0, 1, 0, 0, 0, 17, 1}},
	} {
		if got := exchange(t, stationWithLate(30).listen(t), protocol, c.batch); !bytes.Equal(got, c.ack) {
			t.Errorf("%s: got % x", protocol, got)
		}
	}
}

func TestAStreamWhoseUpperBoundIsOutdatedWaitsForNoSlowBatch(t *testing.T) {
	st, o := &stream{ackForm: batch.WithDelayed, late: 5}, &offer{}
	st.window.Add(batchWeight)
	o.statuses = []reading.Status{reading.SavedAfter(5), reading.SavedAfter(6)}
	st.endIfOutdated(o)
	if !st.ended || st.owed() {
		t.Error("the stream stays open, so its sender goes on sending what nobody reads")
	}
	if o.statuses[0].Age() != 5 || o.statuses[1] != reading.Unknown {
		t.Errorf("the statuses are %d", o.statuses)
	}
}
