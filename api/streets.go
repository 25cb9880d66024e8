package api

// Streets is a GeoJSON FeatureCollection of stretches of road. It is also the form of a streets file.
type Streets struct {
	Type     string   `json:"type" enum:"FeatureCollection"`
	Credit   string   `json:"credit,omitempty" doc:"Whom a map of these streets must credit."`
	Total    int      `json:"total" doc:"How many match, which may be more than the limit."`
	Features []Street `json:"features" nullable:"false" doc:"Main roads come first."`
}

// A Street is a stretch of road, usually from one junction to another.
type Street struct {
	Type       string           `json:"type" enum:"Feature"`
	ID         string           `json:"id" doc:"The ids of its segments in a network begin with this."`
	Geometry   StreetLine       `json:"geometry"`
	Properties StreetProperties `json:"properties"`
}

// A StreetLine is a street's centre line. A one-way street's line runs in the direction of its traffic.
type StreetLine struct {
	Type        string       `json:"type" enum:"LineString"`
	Coordinates [][2]float64 `json:"coordinates" nullable:"false"`
}

// StreetProperties say what kind of road a Street is.
type StreetProperties struct {
	Name         string  `json:"name,omitempty" doc:"The street's name, or else its number."`
	Kind         string  `json:"kind" enum:"motorway,trunk,primary,secondary,tertiary,minor" doc:"Its segments have this as their label road."`
	From         string  `json:"from,omitempty" doc:"The name of the street that it meets at or near its start."`
	To           string  `json:"to,omitempty" doc:"The name of the street that it meets at or near its end."`
	OneWay       bool    `json:"one_way,omitempty" doc:"Traffic goes only as the line does."`
	LimitMPS     float64 `json:"limit_mps,omitempty" doc:"The posted limit along the line, if it is known."`
	LimitBackMPS float64 `json:"limit_back_mps,omitempty" doc:"The posted limit against the line, if it is known."`

	LimitTruckMPS float64 `json:"limit_truck_mps,omitempty" doc:"The limit for trucks, if they have their own."`
	LimitBusMPS   float64 `json:"limit_bus_mps,omitempty" doc:"The limit for buses, if they have their own."`

	Ramp   bool   `json:"ramp,omitempty" doc:"It is a slip road. Without a posted limit, it is taken to be slow."`
	Closed string `json:"closed,omitempty" doc:"Where routes may not go, such as: car,truck back 0-120; bus both 80-82. Each entry has some of car, truck and bus; along, back or both; and metres along the line. Readings are matched there all the same."`

	OSMWayIDs []int64 `json:"osm_way_ids,omitempty" doc:"The ways of OpenStreetMap that it is part of, in the order of its line."`
}

// A FitRequest asks for corridors that keep the city's other streets out.
type FitRequest struct {
	Roads    []Road `json:"roads" nullable:"false" minItems:"1" maxItems:"10000"`
	Directed bool   `json:"directed,omitempty" doc:"The queries will have the direction along, so oncoming roads need not be kept out."`
}

// A Road is a line that follows a road, and the widest that its corridor should be.
type Road struct {
	Area   Geometry `json:"area" doc:"A LineString or a MultiLineString."`
	WidthM float64  `json:"width_m" minimum:"1" maximum:"100"`
}

// A FittedRoad has the fields of a query that counts one road alone.
type FittedRoad struct {
	Area      Geometry `json:"area" doc:"The line to register in place of the road's own."`
	WidthM    float64  `json:"width_m" doc:"The width to register."`
	MixedWith string   `json:"mixed_with,omitempty" doc:"The name of a road that could not be kept out."`
}

// FittedRoads are in the order of the request's roads.
type FittedRoads struct {
	Roads []FittedRoad `json:"roads" nullable:"false"`
}
