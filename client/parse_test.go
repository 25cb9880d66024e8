package client

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
)

const typicalAnswer = `{"query":"harbor","status":"ok","start_ms":1798761541000,"end_ms":1798761601000,` +
	`"area":{"digest":"271ac6150cfdbe80","bbox":[-3.1234567,53.3123456,-3.0123456,53.3612345]},"epsilon":0.01,"observed":1,"cutoff_ms":1798761601500,"final":true,"error":0.004217391304347826,"count":5120344,` +
	`"values":[{"quantile":0.5,"speed_mps":13.88,"low_mps":13.80,"high_mps":14.01},{"quantile":0.99,"speed_mps":31.20,"low_mps":30.10,"high_mps":33.04}],` +
	`"mean_mps":9.412}`

var answerWithShares = strings.TrimSuffix(typicalAnswer, "}") +
	`,"above":[{"speed_mps":13.89,"share":0.172,"low":0.168,"high":0.177},{"speed_mps":50.00,"share":0,"low":0,"high":0}]}`

var sampledAnswer = strings.TrimSuffix(answerWithShares, "}") +
	`,"vehicles":7,"sampling":{"mean_mps":[8.10,10.72],"values_mps":[[11.00,16.50],[0.00,50.01]],"above":[[0.04,0.5],[0,1]]}}`

var emptyAnswer = strings.Replace(typicalAnswer[:strings.Index(typicalAnswer, `"error"`)], `"ok"`, `"empty"`, 1) + `"count":0}`

var growingAnswer = strings.Replace(typicalAnswer, `"final":true`, `"final":false`, 1)

func primed(t testing.TB) *parser {
	var p parser
	if _, err := p.parse([]byte(typicalAnswer), new(api.Answer)); err != nil {
		t.Fatal(err)
	}
	return &p
}

func TestAQuerysSecondAnswerTakesTheFastPath(t *testing.T) {
	for _, answer := range []string{typicalAnswer, answerWithShares, emptyAnswer, growingAnswer, sampledAnswer} {
		var fast, slow api.Answer
		if primed(t).parseFast([]byte(answer), &fast) == nil || json.Unmarshal([]byte(answer), &slow) != nil || !reflect.DeepEqual(fast, slow) {
			t.Errorf("%s did not", answer)
		}
	}
}

func TestAnswersKeepTheirValuesWhenMoreAreRead(t *testing.T) {
	p := primed(t)
	var first, later api.Answer
	p.parse([]byte(typicalAnswer), &first)
	for range 1000 {
		p.parse([]byte(strings.ReplaceAll(typicalAnswer, "13.88", "1")), &later)
	}
	if first.Values[0].SpeedMPS != 13.88 || later.Values[0].SpeedMPS != 1 {
		t.Errorf("first %v, later %v", first.Values, later.Values)
	}
}

func FuzzTheFastPathAgreesWithEncodingJSON(f *testing.F) {
	for _, change := range [][2]string{
		{"", ""}, {`"observed":1`, `"observed":0.833333`}, {"0.004217391304347826", "1e-07"}, {"0.004217391304347826", "0"}, {"0.01", "0.05"}, {"13.88", "-0.1"},
		{"5120344", "12345678901234567890"}, {`"ok"`, `"gap"`}, {"harbor", `har\"bor`}, {"9.412}", `9.412,"new":1}`}, {"0.99", "0.123456789"},
		{`"observed":1`, `"observed":0.5,"refused":600,"silent_stations":2,"standing":0.3333333333333333`},
	} {
		f.Add([]byte(strings.Replace(typicalAnswer, change[0], change[1], 1)))
	}
	f.Add([]byte(emptyAnswer))
	f.Add([]byte(answerWithShares))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want api.Answer
		_, err := primed(t).parse(data, &got)
		if json.Unmarshal(data, &want) == nil && (err != nil || !reflect.DeepEqual(got, want)) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	p := primed(b)
	data := []byte(typicalAnswer)
	b.Run("by layout", func(b *testing.B) {
		for b.Loop() {
			var a api.Answer
			p.parse(data, &a)
		}
	})
	b.Run("encoding/json", func(b *testing.B) {
		for b.Loop() {
			json.Unmarshal(data, new(api.Answer))
		}
	})
}
