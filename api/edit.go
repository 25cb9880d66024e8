package api

import "net/http"

// MaxEdits is how many queries an Edit may delete, how many it may register, and how many it may change.
const MaxEdits = 1000

// An Edit deletes some queries, and then registers and changes others. Each succeeds or is refused by itself. No id may come twice.
type Edit struct {
	Delete []string       `json:"delete,omitempty" maxItems:"1000" doc:"Ids of queries."`
	Put    []QueryWithID  `json:"put,omitempty" maxItems:"1000" doc:"Each is treated as by PUT /v1/queries/{id}."`
	Change []ChangeWithID `json:"change,omitempty" maxItems:"1000" doc:"Each is treated as by PATCH /v1/queries/{id}."`

	GenerationOf map[string]uint64 `json:"generation_of,omitempty" maxProperties:"3000" doc:"By id, a generation of the query that is meant. A newer query with that id is left alone. One in put takes the place of the query that is meant, which ends only if the new one is accepted."`
}

// A Revision counts the cluster's changes. A request that names one cannot undo a later change.
type Revision struct {
	Revision int64 `json:"revision"`
}

// RevisionField is where a Problem is located if the request's revision is too old.
const RevisionField = "query.revision"

// A ChangeWithID is a change to be made to a query.
type ChangeWithID struct {
	ID string `json:"id"`
	Change
}

// A QueryWithID is a query to be registered.
type QueryWithID struct {
	ID string `json:"id"`
	Query
}

// Edited is the outcome of an Edit. All that it does not list is durable.
type Edited struct {
	Refused []Refusal `json:"refused" nullable:"false" doc:"The queries that were refused. The others succeeded."`
	Absent  []string  `json:"absent,omitempty" doc:"The ids to delete that no query had."`
}

// A Refusal says why one query of an Edit was left as it was.
type Refusal struct {
	ID     string `json:"id"`
	Status int    `json:"status" doc:"The HTTP status that a request for this query alone would have had."`
	Detail string `json:"detail"`
}

// Err returns the first refusal as a Problem, or nil.
func (e Edited) Err() error {
	if len(e.Refused) == 0 {
		return nil
	}
	first := e.Refused[0]
	return &Problem{Status: first.Status, Title: http.StatusText(first.Status), Detail: first.Detail}
}
