package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// One bus, in the ODE's two layouts. The second copy was heard by another roadside unit, after the minute had turned.
const (
	inUnits = `{"metadata": {"recordGeneratedAt": "", "odeReceivedAt": "2027-03-01T08:14:59.950Z[UTC]", "schemaVersion": 8},
		"payload": {"data": {
			"coreData": {"msgCnt": 5, "id": "0A1B2C3D", "secMark": 59900, "position": {"latitude": 39.7392358, "longitude": -104.9902510, "elevation": 1609.3},
				"speed": 13.88, "heading": 87.5000, "size": {}},
			"partII": [{"id": "VehicleSafetyExtensions", "value": {"pathPrediction": {"confidence": 50}}},
				{"id": "SupplementalVehicleExtensions", "value": {"classDetails": {"hpmsType": "bus", "keyType": 0}}}]}}}`
	inAFrame = `{"metadata": {"odeReceivedAt": "2027-03-01T08:15:00.120Z", "schemaVersion": 9},
		"payload": {"data": {"messageId": 20, "value": {"BasicSafetyMessage": {
			"coreData": {"msgCnt": 5, "id": "0a1b2c3d", "secMark": 59900, "lat": 397392358, "long": -1049902510, "speed": 694, "heading": 7000},
			"partII": [{"partII-Id": 2, "partII-Value": {"SupplementalVehicleExtensions": {"classification": 54}}}]}}}}}`
)

func TestBothLayoutsOfASafetyMessageGiveTheSameReading(t *testing.T) {
	heading, _ := reading.HeadingOf(88)
	want := reading.Reading{
		Vehicle: reading.VehicleID("j2735:0A1B2C3D"), Time: time.Date(2027, 3, 1, 8, 14, 59, 900e6, time.UTC).UnixMilli(),
		Position: grid.Point{X: -1049902510, Y: 397392358}, Speed: 1388, Attributes: reading.AttributesOf(heading, reading.Bus),
	}
	vehicleAhead := strings.Replace(inUnits, "14:59.950", "14:58.000", 1)
	fromALog := strings.Replace(strings.Replace(inUnits, "08:14", "11:40", 1), `At": ""`, `At": "2027-03-01T08:14:59.900Z"`, 1)
	for _, message := range []string{inUnits, inAFrame, vehicleAhead, fromALog} {
		if got, problems := DecodeODE([]byte(message)); len(problems) > 0 || got[0] != want {
			t.Errorf("got %+v, %v; want %+v, from\n%s", got, problems, want, message)
		}
	}
}

func TestAUnitsWrongClockNeverMovesAMessageToAnotherMinute(t *testing.T) {
	sent := time.Date(2027, 3, 1, 8, 14, 59, 900e6, time.UTC)
	const hours = 3 * 3600
	// All in seconds: the clock's errors, the delays on the way to the ODE, and whether the message may be refused.
	for _, c := range []struct {
		offFrom, offTo, delayFrom, delayTo int
		mayBeBad                           bool
	}{{-15, 15, 0, 130, false}, {-15, 15, hours, hours, false}, {-29, 54, 0, 15, false}, {-29, 29, 0, 130, true}, {-44, 44, 0, 15, true}, {-44, 44, hours, hours, true}} {
		for off := c.offFrom; off <= c.offTo; off++ {
			for delay := c.delayFrom; delay <= c.delayTo; delay += 5 {
				after := func(seconds int) string {
					return sent.Add(time.Duration(seconds) * time.Second).Format(time.RFC3339Nano)
				}
				got, problems := DecodeODE([]byte(strings.NewReplacer(`At": ""`, `At": "`+after(off)+`"`, "2027-03-01T08:14:59.950Z", after(delay)).Replace(inUnits)))
				if len(got) == 0 && !c.mayBeBad || len(got) > 0 && got[0].Time != sent.UnixMilli() {
					t.Fatalf("with a clock that is off by %d s, and a delay of %d s: %+v, %v", off, delay, got, problems)
				}
			}
		}
	}
}

func TestWhatIsUnavailableIsNeverTakenForAValue(t *testing.T) {
	for _, c := range []struct{ message, old, new, problem string }{
		{inUnits, "13.88", "null", "speed"},
		{inUnits, "13.88", "163.82", "speed"},
		{inAFrame, "694", "8191", "speed"},
		{inUnits, `"latitude": 39.7392358, `, "", "position"},
		{inAFrame, "397392358", "900000001", "position"},
		{inAFrame, "-1049902510", "1800000001", "position"},
		{inAFrame, "59900", "65535", "secMark"},
		{inAFrame, "odeReceivedAt", "other", "metadata"},
		{inAFrame, "BasicSafetyMessage", "SPAT", "it is not"},
		{inUnits, "87.5000", "360.0", ""},
		{inAFrame, "7000", "28800", ""},
	} {
		got, problems := DecodeODE([]byte(strings.Replace(c.message, c.old, c.new, 1)))
		if c.problem == "" && (len(got) != 1 || got[0].Attributes.Heading() != reading.NoHeading) ||
			c.problem != "" && (len(got) != 0 || !strings.HasPrefix(problems[0].Error(), c.problem)) {
			t.Errorf("with %q for %q: %+v, %v", c.new, c.old, got, problems)
		}
	}
}

func FuzzAMessageIsOneValidReadingOrOneProblem(f *testing.F) {
	f.Add([]byte(inUnits))
	f.Add([]byte(inAFrame))
	f.Add([]byte(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		if got, problems := DecodeODE(message); len(got)+len(problems) != 1 || len(got) == 1 && !got[0].Attributes.Valid() {
			t.Error(got, problems)
		}
	})
}
