package api

// The rights that a token can have. None includes another, except that RightRead includes RightMonitor.
const (
	RightSend       = "send"       // readings
	RightRead       = "read"       // answers, queries, and the state of the cluster
	RightManage     = "manage"     // its own queries and alert rules
	RightAdminister = "administer" // tokens, nodes and groups, and with "manage" anybody's queries and rules
	RightMonitor    = "monitor"    // the nodes' metrics and addresses
)

// A Grant is what a token allows.
type Grant struct {
	Rights []string `json:"rights" nullable:"false" minItems:"1" maxItems:"5" enum:"send,read,manage,administer,monitor"`
	Limits Limits   `json:"limits,omitzero" required:"false"`

	ExpiresMS int64 `json:"expires_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"From then on it is refused, and its connections are closed. By default never."`
}

// Expired reports whether the grant has ended by some time.
func (g Grant) Expired(nowMS int64) bool { return g.ExpiresMS != 0 && g.ExpiresMS <= nowMS }

// Limits keep one token from making others late. A limit that is left out, or 0, gets the default.
type Limits struct {
	_ struct{} `nullable:"true"`

	Connections  int `json:"connections,omitempty" minimum:"0" maximum:"1000000000000" doc:"Open at each node."`
	RequestsPerS int `json:"requests_per_s,omitempty" minimum:"0" maximum:"1000000000000" doc:"At each node."`
	BodyBytes    int `json:"body_bytes,omitempty" minimum:"0" maximum:"1000000000000" doc:"Of one request."`
	BytesInPerS  int `json:"bytes_in_per_s,omitempty" minimum:"0" maximum:"1000000000000" doc:"Of bodies, streams and MQTT messages, at each node. A faster client is slowed down."`
	BytesOutPerS int `json:"bytes_out_per_s,omitempty" minimum:"0" maximum:"1000000000000" doc:"Of replies and streams of answers, at each node. A faster client is slowed down."`
	Subscribers  int `json:"subscribers,omitempty" minimum:"0" maximum:"1000000000000" doc:"Streams of answers and exports, at each gateway."`
	Followed     int `json:"followed,omitempty" minimum:"0" maximum:"1000000000000" doc:"Queries in all those streams and exports together."`
	Questions    int `json:"questions,omitempty" minimum:"0" maximum:"1000000000000" doc:"One-off questions under way at each gateway."`
	Vertices     int `json:"vertices,omitempty" minimum:"0" maximum:"1000000000000" doc:"Of one area."`
	QueryCost    int `json:"query_cost,omitempty" minimum:"0" maximum:"1000000000000" doc:"The costs of all its queries added up, over the whole cluster. The cheapest query costs 1."`
	HistoryPerS  int `json:"history_per_s,omitempty" minimum:"0" maximum:"1000000000000" doc:"Cell-seconds of saved readings that its new queries and questions may read, at each gateway."`
	StoredPerDay int `json:"stored_bytes_per_day,omitempty" minimum:"0" maximum:"1000000000000" doc:"Bytes that its imports, and the records of its queries, may add to the store of history, at each gateway."`
	Rules        int `json:"rules,omitempty" minimum:"0" maximum:"1000000000000" doc:"Alert rules."`
}

// A Token is a named grant.
type Token struct {
	Name      string `json:"name"`
	CreatedMS int64  `json:"created_ms"`
	MadeBy    string `json:"made_by,omitempty" doc:"The signed-in person who made it, perhaps through other tokens, as user:NAME."`
	Grant

	Secret string `json:"secret,omitempty" doc:"What goes after \"Authorization: Bearer\". It is shown only when the token is made."`
}

// A TokenList has every token except the root token, in order of name, followed by the sessions of signed-in users.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}
