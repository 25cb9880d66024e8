package api

// RootName stands for the root token in the audit log. No other token can have it.
const RootName = "(root)"

// An AuditEntry says who changed what.
type AuditEntry struct {
	Number   int64    `json:"number" doc:"Entries are numbered from 1, without gaps."`
	TimeMS   int64    `json:"time_ms"`
	By       string   `json:"by" doc:"A token's name, user:NAME for someone who has signed in, (root), or (coordinators) for a mask that they have set."`
	Action   string   `json:"action" doc:"Such as query.create."`
	Subjects []string `json:"subjects,omitempty" doc:"The ids or names of what was changed."`
	Detail   string   `json:"detail,omitempty"`
}

// An AuditPage is some entries of the audit log, the oldest first.
type AuditPage struct {
	Entries    []AuditEntry `json:"entries" nullable:"false"`
	More       bool         `json:"more" doc:"There may be later ones; ask for those after the last number here."`
	Incomplete bool         `json:"incomplete,omitempty" doc:"Older entries may be left out, since the store of history could not give them."`
}
