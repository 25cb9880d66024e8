package api

// A NetworkMap is the body that makes a road network, or gives one a new version.
type NetworkMap struct {
	Streets   Streets `json:"streets" doc:"As GET /v1/streets gives them."`
	AccuracyM float64 `json:"accuracy_m,omitempty" minimum:"1" maximum:"50" doc:"The standard deviation of the readings' positions, on each axis. By default the network's own, or 8."`
	LeftHand  bool    `json:"left_hand" required:"false" doc:"Traffic keeps left. By default as the network has it, or as in the city's time zone."`
}

// DefaultAccuracyM suits phones and vehicles' own receivers in a town.
const DefaultAccuracyM = 8

// A Network is a road network as the cluster has it.
type Network struct {
	Name      string  `json:"name"`
	Version   string  `json:"version" doc:"A digest of the map and its settings, as in each answer's network_version."`
	Segments  int     `json:"segments" doc:"A street has one for each direction in which it may be driven."`
	AccuracyM float64 `json:"accuracy_m" doc:"The standard deviation of the readings' positions."`
	LeftHand  bool    `json:"left_hand,omitempty" doc:"Traffic keeps left."`
	CreatedMS int64   `json:"created_ms" doc:"When it got this version."`
	SinceMS   int64   `json:"since_ms" doc:"Queries that are older than this version use it for the windows and bins that start from this time on."`
	Owner     string  `json:"owner,omitempty" doc:"The name of the token that made it, unless that is the root token."`
	Stale     bool    `json:"stale,omitempty" doc:"The gateway could reach no leading coordinator, so it may have changed since."`
	Lost      *Lost   `json:"lost,omitempty" doc:"In the reply to a put, for a token that may read: what rules name, and this map lacks."`
}

// Lost are the segments that alert rules name, and that a new map lacks.
type Lost struct {
	Rules    []string `json:"rules" nullable:"false" doc:"The rules' ids. Each raises GridlineNoData until it is changed."`
	Segments []string `json:"segments" nullable:"false" doc:"The segments' ids."`
}

// Networks is a list of networks, in order of name.
type Networks struct {
	Networks []Network `json:"networks" nullable:"false"`
	Queries  []string  `json:"queries,omitempty" doc:"The ids of the queries that are on them."`
}
