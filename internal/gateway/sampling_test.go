package gateway

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestBothFormsOfAnAnswerHaveTheSameSamplingIntervals(t *testing.T) {
	q := new(Query).Asking([]float64{0.5, 1}, []reading.Speed{1389})
	a := answer.Answer{Observed: 1, Count: 40, Mean: 12_345, Values: []answer.Value{{Speed: 1200, Low: 1190, High: 1210}, {Speed: 1500, Low: 1500, High: 1500}}, Above: []float64{0.25}}
	a.Flow.Fleet.Sampling = answer.Sampling{Vehicles: 9, Effective: 80, MeanMargin: 100}
	e := Event{Query: &q, Answer: a}
	var written api.Answer
	if err := json.Unmarshal(e.AppendJSON(nil), &written); err != nil {
		t.Fatal(err)
	}
	want := &api.Sampling{MeanMPS: api.Interval{11.35, 13.35}, ValuesMPS: []api.Interval{{10.46, 13.54}, {4.2, 25.8}}, Above: []api.Interval{{0.086, 0.54}}}
	for _, got := range []*api.Answer{&written, new(Converter).Answer(&e)} {
		if got.Vehicles != 9 || !reflect.DeepEqual(got.Sampling, want) {
			t.Errorf("%d vehicles give %v", got.Vehicles, got.Sampling)
		}
	}
}
