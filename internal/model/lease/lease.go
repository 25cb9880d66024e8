// Package lease is how a source shows that it is at work. A source is a program that passes on the readings of many vehicles, such as the
// Kafka source or the GTFS bridge. A station cannot tell a source that has died from a sender that has finished, so answers would show
// empty roads.
//
// So a source keeps renewing a lease at any station, which tells the leading coordinator in its heartbeats. The coordinators remember each
// source from its first renewal until an operator forgets it. While its lease has lapsed, all frames call it silent.
package lease

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// Path is where stations take renewals.
	Path = "/v1/sources"
	// MaxSources is the most that a cluster remembers, and MaxParts the most that one can have.
	MaxSources, MaxParts = 256, 1 << 14

	// RenewEvery is how often a source renews its lease.
	RenewEvery = 500 * time.Millisecond
	// RenewTimeout leaves time to try another station before a lease lapses.
	RenewTimeout = 1500 * time.Millisecond

	// NoticedWithinS is for how many seconds a source can have been dead before frames call it silent. That usually takes about 4 s,
	// and this long only if the coordinators' leader changes meanwhile.
	NoticedWithinS = 15

	maxLabel = 64
)

// A Renewal says that some parts of a source are being read. Several processes may share the parts, or read the same ones.
type Renewal struct {
	Source string `json:"source"`
	Parts  []int  `json:"parts"` // from 0
	Of     int    `json:"of"`    // how many it has

	Token string `json:"-" cbor:",omitempty"` // the name of the token that the renewal came with; empty for the root
}

// An Outcome is what a station makes of a renewal.
type Outcome int

const (
	Taken      Outcome = iota
	TryAnother         // it may not reach the leader
	NoRoom             // the cluster has too many other sources, in all or for its token
	NotOwner           // the source is another token's
)

// MayRenew reports whether a token may renew the lease of a source that owner first named. Only
// that token and the root may, or any sender could hide that another's source has died.
func MayRenew(token, owner string) bool { return token == owner || token == "" }

// ErrNotOwner explains NotOwner.
var ErrNotOwner = errors.New(`this source belongs to another token, so answers will call it silent: use that token, or "gridline forget" the source`)

// HasRoom reports whether a token may add a source, given how many sources it owns and how many
// there are in all. No token but the root may own more sources than it leaves free.
func HasRoom(token string, own, all int) bool {
	return all < MaxSources && (token == "" || own < MaxSources-all)
}

// ErrNoRoom explains NoRoom.
var ErrNoRoom = fmt.Errorf("the cluster remembers %d sources, and of one token no more than it leaves free, so answers will not show if this one is down: see gridline status, and forget some", MaxSources)

var validName, notInName = regexp.MustCompile(`^source-[\w.-]{1,80}$`), regexp.MustCompile(`[^\w.]+`)

// Name returns a source's name, given a label that people know it by, and anything else that tells it from others.
func Name(label, identity string) string {
	readable := notInName.ReplaceAllString(label, "-")
	return fmt.Sprintf("source-%s-%06x", readable[:min(len(readable), maxLabel)], xxhash.Sum64String(label+"\x00"+identity)>>40)
}

// Whole returns the renewal of a source that has one part.
func Whole(source string) Renewal { return Renewal{Source: source, Parts: []int{0}, Of: 1} }

// Check says what is wrong with a renewal.
func (r *Renewal) Check() error {
	if !validName.MatchString(r.Source) {
		return errors.New(`source: want "source-" and up to 80 letters, digits, dots, dashes and underscores`)
	}
	if r.Of > MaxParts || len(r.Parts) == 0 || len(r.Parts) > r.Of || slices.Min(r.Parts) < 0 || slices.Max(r.Parts) >= r.Of {
		return fmt.Errorf("parts: want at least one, each from 0 to below of, which is at most %d", MaxParts)
	}
	return nil
}
