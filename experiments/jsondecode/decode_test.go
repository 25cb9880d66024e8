// Package jsondecode holds the JSON decoders that lost to internal/station/ingest's. Its body is the same
// as that of BenchmarkDecodeRequest there. See journal/ingest.md.
package jsondecode

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/valyala/fastjson"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const count = 1000

func measure(b *testing.B, decode func(body []byte, into []reading.Reading) []reading.Reading) {
	var readings []string
	for i := range count {
		readings = append(readings, fmt.Sprintf(`{"vehicle":"%d","time_ms":%d,"lon":%.7f,"lat":%.7f,"speed_mps":%.2f}`,
			90817+i*977, 1798761600250+i, -3.05+float64(i)*1.37e-5, 53.32+float64(i)*1.91e-5, float64(i%300)/10))
	}
	body := []byte(`{"readings": [` + strings.Join(readings, ",") + `]}`)
	b.ReportAllocs()
	for b.Loop() {
		if len(decode(body, make([]reading.Reading, 0, count))) != count {
			b.Fatal("readings were lost")
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/reading")
}

func convert(vehicle string, ms int64, lon, lat, mps float64) reading.Reading {
	position, _ := grid.PointAt(lon, lat)
	speed, _ := reading.SpeedOf(mps)
	return reading.Reading{Vehicle: reading.VehicleID(vehicle), Time: ms, Position: position, Speed: speed}
}

// Pointers tell a missing field from a zero.
type fields struct {
	Vehicle *string  `json:"vehicle"`
	Time    *int64   `json:"time_ms"`
	Lon     *float64 `json:"lon"`
	Lat     *float64 `json:"lat"`
	Speed   *float64 `json:"speed_mps"`
}

func (f fields) reading() reading.Reading {
	return convert(*f.Vehicle, *f.Time, *f.Lon, *f.Lat, *f.Speed)
}

// One pass cannot say which of several readings were bad.
func BenchmarkStandardInOnePass(b *testing.B) {
	measure(b, func(body []byte, into []reading.Reading) []reading.Reading {
		var request struct{ Readings []fields }
		json.Unmarshal(body, &request)
		for _, f := range request.Readings {
			into = append(into, f.reading())
		}
		return into
	})
}

func BenchmarkStandardReadingByReading(b *testing.B) {
	measure(b, func(body []byte, into []reading.Reading) []reading.Reading {
		var request struct{ Readings []json.RawMessage }
		json.Unmarshal(body, &request)
		for _, text := range request.Readings {
			var f fields
			json.Unmarshal(text, &f)
			into = append(into, f.reading())
		}
		return into
	})
}

// Its parser takes NaN and other things that are not JSON, so the body is validated first.
func BenchmarkFastjson(b *testing.B) {
	var parser fastjson.Parser
	measure(b, func(body []byte, into []reading.Reading) []reading.Reading {
		if fastjson.ValidateBytes(body) != nil {
			return nil
		}
		request, _ := parser.ParseBytes(body)
		for _, v := range request.GetArray("readings") {
			into = append(into, convert(string(v.GetStringBytes("vehicle")), v.GetInt64("time_ms"),
				v.GetFloat64("lon"), v.GetFloat64("lat"), v.GetFloat64("speed_mps")))
		}
		return into
	})
}
