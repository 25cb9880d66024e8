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
	ID         string           `json:"id" doc:"The ids of the queries that \"gridline query add-streets\" makes for it begin with this."`
	Geometry   StreetLine       `json:"geometry"`
	Properties StreetProperties `json:"properties"`
}

// A StreetLine is a street's centre line. That of a one-way street runs as its traffic does.
type StreetLine struct {
	Type        string       `json:"type" enum:"LineString"`
	Coordinates [][2]float64 `json:"coordinates" nullable:"false"`
}

// StreetProperties say what kind of road a Street is.
type StreetProperties struct {
	Name         string  `json:"name,omitempty"`
	Kind         string  `json:"kind" enum:"motorway,trunk,primary,secondary,tertiary,minor"`
	From         string  `json:"from,omitempty" doc:"The name of the street that it meets at or near its start."`
	To           string  `json:"to,omitempty" doc:"The name of the street that it meets at or near its end."`
	OneWay       bool    `json:"one_way,omitempty"`
	LimitMPS     float64 `json:"limit_mps,omitempty" doc:"The posted limit along the line, if it is known."`
	LimitBackMPS float64 `json:"limit_back_mps,omitempty" doc:"The posted limit against the line, if it is known."`
}
