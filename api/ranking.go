package api

// A Rank is one query's place among the worst jams.
type Rank struct {
	Query        string  `json:"query"`
	Name         string  `json:"name" doc:"The query's name, or else its id."`
	LimitMPS     float64 `json:"limit_mps,omitempty"`
	ShareOfLimit float64 `json:"share_of_limit" doc:"The mean speed, with standing vehicles counted, over the limit. It is 0 in a standstill."`
	Standstill   bool    `json:"standstill"`
}
