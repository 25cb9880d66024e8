package view

import (
	"bytes"
	"maps"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"
)

// A Description is the fields of a query that only its Request has.
type Description struct {
	LimitMPS  float64           `json:"limit_mps"`
	MixedWith string            `json:"mixed_with"`
	Labels    map[string]string `json:"labels"`
}

// Description parses the query's description from its Request. The fields come before the area, which is most of the request and is not parsed.
func (q *Query) Description() (d Description) {
	text, _, cut := bytes.Cut(q.Request, []byte(`"area":{`)) // in strings quotes are escaped, and no label's value is an object
	if cut {
		text = append(slices.Clip(text), `"area":0}`...)
	}
	_ = jsonv2.Unmarshal(text, &d) // a gateway wrote it
	return d
}

// LeavesStreams reports whether some subscriber's stream may lose q when next takes its id, or when q is deleted, for which next is nil.
// That is so unless next is a change of q with the same labels. A one-off query never counts.
func (q *Query) LeavesStreams(next *Query) bool {
	return !q.Once && (next == nil || next.FirstKey() != q.FirstKey() || !maps.Equal(q.Description().Labels, next.Description().Labels))
}
