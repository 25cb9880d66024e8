// Package control is the coordinators' HTTP API, and a client of it that retries through a failover.
//
// Gateways are its only callers, though an administrator's token is accepted too.
// Every call is a POST of one Request in CBOR, which only the leader
// answers. A Reply leaves the leader after etcd has confirmed that it still leads and that the
// change is durable, so a read sees every write that was acknowledged before it, through any
// gateway. Every request is idempotent: that is what lets a client try again, at another
// coordinator, when it cannot tell whether the first try took effect. A try that was given up
// may still arrive after its effect has been undone, so each says what its caller had seen (Origin).
package control

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// Path is where a coordinator serves the API.
	Path = "/control/v1"
	// MaxRequestBytes bounds a request's body.
	MaxRequestBytes = 32 << 20
	// MaxRowBytes bounds one encoded query or record. A record is a key and an opaque value that gateways keep in etcd.
	MaxRowBytes = 4 << 20
	// StoreMarkKey is the key of the record that holds the cluster's mark of its history store.
	StoreMarkKey = "store/mark"
	// NewStoreMark is that record's value until a new cluster's first gateway has seen its store. Only then may an empty store get the mark.
	NewStoreMark = "new"
	// RulePrefix and an alert rule's id are the key of its record.
	RulePrefix = "rule/"
)

// An Origin says where a request comes from. The leader skips the check of any field that is zero.
type Origin struct {
	Cluster string `cbor:",omitempty"`
	// Seen is a revision from before the request was sent. A write to a row that has changed since gets a reply that is Stale.
	Seen int64 `cbor:",omitempty"`
	// Token is the token of the user for whom a gateway writes. The gateway may not have heard that it is revoked.
	Token Token `cbor:",omitzero"`
}

// A Token is a token's name and the digest of its secret. Without a digest, it only says in whose name the gateway acts.
type Token struct{ Name, Digest string }

// A Request has one field set, beside its Origin. A request with no field set asks only for the leader's revision.
type Request struct {
	Origin Origin `cbor:",omitzero"`

	PutQueries    querypack.List    `cbor:",omitzero"`
	Ends          map[string]uint64 `cbor:",omitempty"` // with PutQueries: by id, the key of a query that ends if the new one is accepted
	GetQuery      *string           `cbor:",omitempty"`
	DeleteQueries []QueryRef        `cbor:",omitempty"`

	ReleaseDeleted []string `cbor:",omitempty"` // the ids of rows; see view.Deleted

	PutNetwork    *NetworkPut `cbor:",omitempty"`
	DeleteNetwork *NetworkPut `cbor:",omitempty"` // without a version

	GetRecord   *string      `cbor:",omitempty"`
	WriteRecord *RecordWrite `cbor:",omitempty"`
	DutyWrite   *DutyWrite   `cbor:",omitempty"`

	RevokePerson string `cbor:",omitempty"` // ends the sessions of user:NAME, and the tokens that they made

	Ban  *Ban  `cbor:",omitempty"`
	Mask *Mask `cbor:",omitempty"`

	SetTimeZone string `cbor:",omitempty"`

	// Finalize is the cluster version to raise to.
	Finalize version.Cluster `cbor:",omitempty"`

	RaiseLate reading.Second `cbor:",omitempty"`

	Succession  *view.Succession `cbor:",omitempty"` // sets that of the view's cluster
	SkipKeys    bool             `cbor:",omitempty"` // has later queries get keys that no earlier cluster gave out
	MasksAgreed reading.Second   `cbor:",omitempty"` // clears the cluster's MasksUnsure, if it is still this

	Audit       *api.AuditEntry `cbor:",omitempty"`
	ReadAudit   *AuditStart     `cbor:",omitempty"`
	StoredAudit *int64          `cbor:",omitempty"` // see UnstoredAudit

	CommitsOlderThan time.Duration `cbor:",omitempty"`

	Status bool `cbor:",omitempty"`
	Plan   bool `cbor:",omitempty"`

	// Drain, Undrain, Forget and Remove each name a node. Forget removes it from the cluster's metadata, and Remove drains, stops and forgets it.
	Drain   *string `cbor:",omitempty"`
	Undrain *string `cbor:",omitempty"`
	Remove  *string `cbor:",omitempty"`
	Forget  *string `cbor:",omitempty"`
	// AbandonDisks names a station whose earlier disks will not return.
	AbandonDisks *string `cbor:",omitempty"`

	ChangeCoordinators *api.CoordinatorChange `cbor:",omitempty"`
}

// Writes reports whether the request may change anything.
func (r *Request) Writes() bool {
	return len(r.PutQueries) > 0 || len(r.DeleteQueries) > 0 || len(r.ReleaseDeleted) > 0 || r.PutNetwork != nil || r.DeleteNetwork != nil ||
		r.WriteRecord != nil || r.DutyWrite != nil || r.RevokePerson != "" || r.SetTimeZone != "" || r.Finalize != 0 || r.Audit != nil ||
		r.Drain != nil || r.Undrain != nil || r.Remove != nil || r.Forget != nil || r.AbandonDisks != nil || r.ChangeCoordinators != nil || r.Ban != nil || r.Mask != nil || r.RaiseLate > 0 || r.Succession != nil || r.SkipKeys || r.MasksAgreed != 0
}

// A QueryRef names a query by the id that its user chose and by a key that it has had since it was registered.
// So a repeated delete does not remove a newer query with the same id.
type QueryRef struct {
	ID  string
	Key uint64
}

// Names reports whether q, the query that now has the id, is the query that the reference means. q may be nil.
func (r QueryRef) Names(q *view.Query) bool {
	return q != nil && q.FirstKey() <= r.Key && r.Key <= q.Key
}

// A NetworkPut names a network, who changes it, and its new version, which the leader dates.
type NetworkPut struct {
	Name, Owner string
	Administers bool // the owner may change other tokens' networks
	Version     view.NetworkVersion
}

// Repeats reports whether a network has the put's version already. Anybody may put that again.
func (p *NetworkPut) Repeats(n view.Network) bool {
	return n.Exists() && n.Newest().Version == p.Version.Version
}

// Forbidden returns why the put's token may not change a network, or nil.
func (p *NetworkPut) Forbidden(n view.Network) *Failure {
	if !n.Exists() || n.Owner == p.Owner || p.Administers {
		return nil
	}
	return ErrForbidden.WithDetail("network %q was made with another token, so this needs the right to administer", n.Name)
}

// A RecordWrite sets a record, or deletes it if Value is empty.
type RecordWrite struct {
	Key   string
	Value []byte
	Swap  bool   // compare and swap: write only if the record is now Old, or already Value
	Old   []byte // empty for "absent"

	NeedsQuery bool `cbor:",omitempty"` // Value is a rule, whose query must exist and have what it is on
}

// A DutyWrite sets records for the holder of a duty. It gets ErrConflict if that term is over, and without records it only asks that.
// Each record is written whole or not at all. After a failure, any of them may have been.
type DutyWrite struct {
	Duty    view.Duty
	Term    int64
	Records []Record
}

// A Record is a key and its value, which is empty if there is none.
type Record struct {
	Key   string
	Value []byte
}

// A Reply has the field that its request calls for, or a Failure.
type Reply struct {
	Revision int64    // a view at this revision or later shows the request's effect
	Failure  *Failure `cbor:",omitempty"`
	Stale    bool     `cbor:",omitempty"` // nothing was done; a caller that still waits asks again, having seen Revision

	Commits []Commit           `cbor:",omitempty"` // the newest first
	Puts    []PutResult        `cbor:",omitempty"`
	Query   *view.Query        `cbor:",omitempty"`
	Audit   []byte             `cbor:",omitempty"` // see DecodeAudit
	Record  []byte             `cbor:",omitempty"`
	Status  *api.ClusterStatus `cbor:",omitempty"`
	Plan    *api.Plan          `cbor:",omitempty"`

	Network      *view.Network `cbor:",omitempty"` // with PutNetwork
	NetworkIsNew bool          `cbor:",omitempty"`

	AuditDropped  int64 `cbor:",omitempty"` // see ReadAudit
	StationTimeMS int64 `cbor:",omitempty"` // with Status: the cluster's time, if the stations' clocks back it or the store shows that they did
	PassedTimeMS  int64 `cbor:",omitempty"` // or else a time that has surely passed, perhaps long ago
}

// A Failure is a request's refusal by the leader. It matches the error of its kind under errors.Is.
type Failure struct {
	Status int // the equivalent HTTP status
	Detail string
}

// The kinds of Failure.
var (
	ErrInvalid     = &Failure{http.StatusUnprocessableEntity, "invalid"}
	ErrRevoked     = &Failure{http.StatusUnauthorized, "the token has been revoked"}
	ErrForbidden   = &Failure{http.StatusForbidden, "forbidden"}
	ErrNotFound    = &Failure{http.StatusNotFound, "not found"}
	ErrConflict    = &Failure{http.StatusConflict, "conflict"}
	ErrOverLimit   = &Failure{http.StatusTooManyRequests, "over a limit"}
	ErrUnavailable = &Failure{http.StatusServiceUnavailable, "no coordinator leads"} // the request may yet take effect
)

// WithDetail returns a failure of f's kind with its own detail.
func (f *Failure) WithDetail(format string, args ...any) *Failure {
	return &Failure{f.Status, fmt.Sprintf(format, args...)}
}

func (f *Failure) Error() string { return f.Detail }

// Is reports whether target is a failure of the same kind.
func (f *Failure) Is(target error) bool {
	var other *Failure
	return errors.As(target, &other) && other.Status == f.Status
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

// Decode reads a Request or a Reply.
func Decode[T Request | Reply](b []byte) (*T, error) {
	v := new(T)
	return v, decoding.Unmarshal(b, v)
}
