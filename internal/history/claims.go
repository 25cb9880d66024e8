package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// This file keeps concurrent imports from losing each other's readings.
//
// Each imported row has a date, its ImportedMS, and of two copies the later one counts. An import that adds to a row copies what the
// row has, so it must have read every import that succeeded with an earlier date. The store has no locks, and a gateway may stop at
// any point. So, as in Paxos:
//
//   - An import takes a date after the dates of all the rows and claims that it finds.
//   - An import that adds to rows stores a claim of that date, then checks that the rows are as it read them, and only then writes its
//     own.
//   - Any import succeeds only if, after writing, it finds no other claim or row that is as late. Otherwise it must be repeated.
//
// The rows of an import that fails may stand, since they lack nothing that has succeeded. A claim that is left behind blocks nobody:
// the next import just takes a later date.
const (
	claimsFolder = "_claims"
	claimName    = "s%d-%d_g%d-%d_%d_%x" // an empty file: its seconds, generations, date, and a random number
)

// An attempt is one try to import rows of one day.
type attempt struct {
	*History
	rows  selection       // selects all the attempt's rows; since is their date
	known map[string]bool // its own files and claim, and the files that were there before
}

func (h *History) claimsOf(s reading.Second) string {
	return path.Join(h.Cluster, claimsFolder, nameOfDay(s))
}

// writeDated writes bins so that they replace the imports that the store has, or returns ErrChanged. If the bins were made from
// stored rows, unchanged must return an error unless those rows are still current. Otherwise unchanged is nil.
func (w *writer) writeDated(ctx context.Context, bins []Bin, unchanged func() error) error {
	attempts, err := w.date(ctx, bins)
	if err != nil {
		return err
	}
	var claims []string
	if unchanged != nil {
		for _, a := range attempts {
			claims = append(claims, a.newClaim())
			err = errors.Join(err, w.Store.Write(ctx, claims[len(claims)-1], nil))
		}
		if err == nil {
			err = unchanged()
		}
	}
	if err == nil {
		if err := w.writeAll(ctx, bins); err != nil {
			return err // The file may still arrive, so the claim stays until its day expires.
		}
	}
	for _, claim := range claims {
		_ = w.Store.Remove(context.WithoutCancel(ctx), claim)
	}
	for _, a := range attempts {
		if err == nil {
			err = a.checkLatest(ctx, w.written)
		}
	}
	return err
}

// date gives the bins a date later than every other import of the same bins, even an import
// whose clock was ahead. It returns an attempt for each day, by its midnight.
func (h *History) date(ctx context.Context, bins []Bin) (map[reading.Second]*attempt, error) {
	attempts := map[reading.Second]*attempt{}
	for i := range bins {
		if b := &bins[i]; b.ImportedMS > BeforeAllImports {
			midnight := b.Start() / day * day
			if attempts[midnight] == nil {
				attempts[midnight] = &attempt{h, selection{from: b.Start(), keysOnly: true, since: b.ImportedMS}, map[string]bool{}}
			}
			rows := &attempts[midnight].rows
			rows.from, rows.to, rows.generations = min(rows.from, b.Start()), max(rows.to, b.Start()+1), append(rows.generations, b.Generation)
		}
	}
	for _, a := range attempts {
		slices.Sort(a.rows.generations)
		if err := a.eachRival(ctx, func(dateMS int64, _ bool) { a.rows.since = max(a.rows.since, dateMS+1) }); err != nil {
			return nil, err
		}
	}
	for i := range bins {
		if b := &bins[i]; b.ImportedMS > BeforeAllImports {
			b.ImportedMS = attempts[b.Start()/day*day].rows.since
		}
	}
	return attempts, nil
}

func (a *attempt) newClaim() string {
	rows := &a.rows
	name := fmt.Sprintf(claimName, rows.from, rows.to, rows.generations[0], rows.generations[len(rows.generations)-1], rows.since, rand.Uint64())
	a.known[name] = true
	return path.Join(a.claimsOf(rows.from), name)
}

// checkLatest returns ErrChanged if another import may replace the attempt's rows, using what it read before they were written.
func (a *attempt) checkLatest(ctx context.Context, written []string) error {
	for _, name := range written {
		a.known[name] = true
	}
	changed := false
	err := a.eachRival(ctx, func(_ int64, mayAdd bool) { changed = changed || mayAdd })
	if err == nil && changed {
		return ErrChanged
	}
	return err
}

// eachRival visits the claims and rows of other imports into the attempt's bins, if they are dated no earlier than the attempt and it
// has not seen them yet. mayAdd says that the rival may have copied earlier rows. The claims must be listed first: a claim is removed
// once its rows are written, so in this order one of the two is always found.
func (a *attempt) eachRival(ctx context.Context, visit func(dateMS int64, mayAdd bool)) error {
	claims, err := a.Store.List(ctx, a.claimsOf(a.rows.from))
	if err != nil {
		return err
	}
	for _, e := range claims {
		var of file
		var dateMS int64
		_, malformed := fmt.Sscanf(e.Name, claimName, &of.from, &of.to, &of.first, &of.last, &dateMS, &of.hash)
		if malformed == nil && !a.known[e.Name] && dateMS >= a.rows.since && a.rows.meets(&of) {
			visit(dateMS, true)
		}
	}
	return a.eachFile(ctx, a.rows.from/day*day, func(f file) error {
		if a.known[f.path] {
			return nil
		}
		err := a.scan(ctx, f, &a.rows, func(b *Bin) { visit(b.ImportedMS, b.Manifest != "") })
		a.known[f.path] = err == nil
		return err
	})
}

func (h *History) removeClaims(ctx context.Context, midnight reading.Second) error {
	claims, err := h.Store.List(ctx, h.claimsOf(midnight))
	for _, e := range claims {
		err = errors.Join(err, h.Store.Remove(ctx, path.Join(h.claimsOf(midnight), e.Name)))
	}
	return err
}
