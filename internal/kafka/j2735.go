package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// An odeMessage is an SAE J2735 basic safety message (BSM), as the US DOT's Operational Data Environment (ODE) publishes it.
// There are two layouts. One has the message itself as its data, in degrees and metres a second.
// The other has a J2735 message frame around it, and the standard's own integers.
type odeMessage struct {
	Metadata struct {
		GeneratedAt string `json:"recordGeneratedAt"`
		ReceivedAt  string `json:"odeReceivedAt"`
	} `json:"metadata"`
	Payload struct {
		Data struct {
			safetyMessage
			Value struct {
				Framed safetyMessage `json:"BasicSafetyMessage"`
			} `json:"value"`
		} `json:"data"`
	} `json:"payload"`
}

// A safetyMessage is a J2735 Basic Safety Message in JSON.
type safetyMessage struct {
	Core   *coreData `json:"coreData"`
	PartII []struct {
		Value  extensions `json:"value"`
		Framed struct {
			Value extensions `json:"SupplementalVehicleExtensions"`
		} `json:"partII-Value"`
	} `json:"partII"`
}

// coreData is the fields of a safetyMessage that make a reading.
type coreData struct {
	ID       string   `json:"id"`
	SecMark  *int64   `json:"secMark"` // milliseconds into the minute
	Speed    *float64 `json:"speed"`
	Heading  *float64 `json:"heading"`
	Lon      *float64 `json:"long"` // in a frame
	Lat      *float64 `json:"lat"`
	Position struct {
		Lon *float64 `json:"longitude"`
		Lat *float64 `json:"latitude"`
	} `json:"position"`
}

type extensions struct {
	Classification int `json:"classification"`
	Details        struct {
		KeyType  int    `json:"keyType"`
		HPMSType string `json:"hpmsType"`
	} `json:"classDetails"`
}

// DecodeODE is the Decoder of the ODE's topic of basic safety messages in JSON.
func DecodeODE(message []byte) ([]reading.Reading, []error) {
	var m odeMessage
	if err := json.Unmarshal(message, &m); err != nil {
		return nil, []error{err}
	}
	r, err := m.reading()
	if err != nil {
		return nil, []error{err}
	}
	return []reading.Reading{r}, nil
}

func (m *odeMessage) reading() (r reading.Reading, err error) {
	bsm := m.Payload.Data.safetyMessage
	if framed := m.Payload.Data.Value.Framed; framed.Core != nil {
		bsm = framed
		bsm.Core.convertUnits()
	}
	core := bsm.Core
	if core == nil || core.ID == "" {
		return r, errors.New("it is not a basic safety message: there is no coreData with an id")
	}
	// The prefix keeps an id of decimal digits apart from the same number in another feed.
	r.Vehicle = reading.VehicleID("j2735:" + strings.ToUpper(core.ID))
	if r.Time, err = m.timeOf(core.SecMark); err != nil {
		return r, err
	}
	// Each of the standard's codes for "unavailable" is just out of range.
	var ok bool
	if core.Position.Lon != nil && core.Position.Lat != nil {
		r.Position, ok = grid.PointAt(*core.Position.Lon, *core.Position.Lat)
	}
	if !ok {
		return r, errors.New("position: unavailable")
	}
	ok = core.Speed != nil
	if ok {
		r.Speed, ok = reading.SpeedOf(*core.Speed)
	}
	if !ok {
		return r, errors.New("speed: unavailable")
	}
	heading := reading.NoHeading
	if core.Heading != nil && *core.Heading < 360 {
		heading, _ = reading.HeadingOf(*core.Heading)
	}
	class := reading.Other
	for _, part := range bsm.PartII {
		class = cmp.Or(class, part.Value.class(), part.Framed.Value.class())
	}
	r.Attributes = reading.AttributesOf(heading, class)
	return r, nil
}

// convertUnits turns the standard's integers into degrees and metres a second.
func (c *coreData) convertUnits() {
	divide := func(value *float64, by float64) *float64 {
		if value == nil {
			return nil
		}
		return new(*value / by)
	}
	c.Position.Lon, c.Position.Lat = divide(c.Lon, 1e7), divide(c.Lat, 1e7)
	c.Speed, c.Heading = divide(c.Speed, 50), divide(c.Heading, 80)
}

// timeOf finds the minute to which a vehicle's secMark belongs. Copies that were heard by several roadside units must get the same time, or
// they would count twice. So a clock is believed only if it comes near to the secMark: first the ODE's, unless the unit's shows that the
// message was a minute on its way, and then the unit's, which still holds for a log that is sent hours later.
// A message that has only the ODE's time is taken to be less than 55 s old.
func (m *odeMessage) timeOf(secMark *int64) (int64, error) {
	const minute, ahead, near = 60_000, 5_000, 15_000
	if secMark == nil || *secMark < 0 || *secMark >= minute {
		return 0, errors.New("secMark: unavailable")
	}
	lastUpTo := func(millis int64) int64 { return millis - (millis-*secMark)%minute }
	received, err := parseODETime(m.Metadata.ReceivedAt)
	if m.Metadata.GeneratedAt == "" {
		return lastUpTo(received + ahead), err
	}
	heard, err := parseODETime(m.Metadata.GeneratedAt)
	if err != nil {
		return 0, err
	}
	if t := lastUpTo(received + ahead); t >= received-near && heard+ahead-minute < t && t < heard+minute/2 {
		return t, nil
	}
	if t := lastUpTo(heard + near); t >= heard-near {
		return t, nil
	}
	return 0, errors.New("secMark: recordGeneratedAt is far from it, and odeReceivedAt does not settle its minute; check the roadside unit's clock")
}

func parseODETime(text string) (millis int64, _ error) {
	text, _, _ = strings.Cut(text, "[") // as in 12:58:27.755Z[UTC]
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("metadata: %w", err)
	}
	return t.UnixMilli(), nil
}

// class reads the vehicle's type in the Highway Performance Monitoring System, or else its BasicVehicleClass.
func (e extensions) class() reading.Class {
	switch kind := e.Details.HPMSType; {
	case kind == "moto":
		return reading.Motorcycle
	case kind == "car" || kind == "carOther":
		return reading.Car
	case kind == "bus":
		return reading.Bus
	case strings.HasPrefix(kind, "axleCnt"):
		return reading.Truck
	}
	switch basic := cmp.Or(e.Details.KeyType, e.Classification); {
	case basic == 10 || basic == 11 || basic == 20 || basic == 21: // light trucks are carOther above
		return reading.Car
	case basic >= 25 && basic <= 35:
		return reading.Truck
	case basic >= 40 && basic <= 48:
		return reading.Motorcycle
	case basic >= 52 && basic <= 55:
		return reading.Bus
	case basic == 56: // transit on a fixed guideway
		return reading.Tram
	case basic == 85:
		return reading.Bicycle
	}
	return reading.Other
}
