package archive

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// originsName is the file in a home's day that says what was adopted from which cluster, so that none takes its own readings for
// lost when they come back. It is written after them. Without it they are only counted as left out.
const originsName = "_origins.json"

// An origin says that another cluster had the readings which are due in an extent, in the files of one rank.
type origin struct {
	past.Extent
	Cluster string
	Rank    rank
	Before  reading.Second // when the adopting cluster began; the delayed readings of later seconds are its own
}

func (o origin) has(second, due reading.Second) bool {
	return o.From <= due && due < o.To && (second == due || second < o.Before)
}

func (a *Archive) readOrigins(ctx context.Context, home city.StationID, midnight reading.Second) (origins []origin, _ error) {
	folder := a.dayFolder(home, midnight)
	entries, err := a.Store.List(ctx, folder)
	i := slices.IndexFunc(entries, func(e store.Entry) bool { return e.Name == originsName })
	if err != nil || i < 0 {
		return nil, err
	}
	text := make([]byte, entries[i].Size)
	if err := a.Store.ReadAt(ctx, path.Join(folder, originsName), text, 0); err != nil || json.Unmarshal(text, &origins) != nil {
		return nil, err
	}
	return origins, nil
}

// noteOrigin remembers an extent that has been written.
func (a *adopter) noteOrigin(e past.Extent, r rank) {
	a.noting.Lock()
	defer a.noting.Unlock()
	if r != lacking {
		a.written[e.Home] = append(a.written[e.Home], origin{e, a.Other.Cluster, r, a.Before})
	}
}

// saveOrigins stores those that were noted of a home, and those from which the other cluster had the same readings.
func (a *adopter) saveOrigins(ctx context.Context, home city.StationID, theirs []origin) error {
	a.noting.Lock()
	written := a.written[home]
	a.noting.Unlock()
	if len(written) == 0 {
		return nil
	}
	all, err := a.readOrigins(ctx, home, a.Midnight)
	if err != nil {
		return err
	}
	add := func(o origin) {
		if !slices.Contains(all, o) {
			all = append(all, o)
		}
	}
	for _, o := range written {
		add(o)
		for _, older := range theirs {
			if older.From, older.To = max(older.From, o.From), min(older.To, o.To); older.Valid() && older.Rank == o.Rank && o.To <= o.Before {
				add(older)
			}
		}
	}
	text, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return a.Store.Write(ctx, path.Join(a.dayFolder(home, a.Midnight), originsName), text)
}

// stillOwn returns the parts of the other's origins that this cluster gave it, and can still read. The other may have the only good copy of the rest.
// What cannot be verified by the deadline is taken as damaged.
func (a *adopter) stillOwn(ctx context.Context, home city.StationID, theirs []origin, own []file) (kept []origin, _ error) {
	own = slices.Concat(own, a.ourPieces[home])
	failures, delay := map[string]error{}, a.City.Schedule.Last().Delay
	for _, o := range theirs {
		if o.Cluster != a.Cluster {
			continue
		}
		chosen, _ := choose(past.Extent{Home: home, From: o.From, To: o.To + delay}, own)
		var bad []past.Extent
		for _, c := range chosen {
			failure, known := failures[c.file.path]
			if !known {
				if failure = ErrOutOfTime; a.Deadline.IsZero() || time.Now().Before(a.Deadline) {
					failure = a.verify(ctx, c.file)
				}
				failures[c.file.path] = failure
			}
			if errors.Is(failure, errDamaged) || errors.Is(failure, fs.ErrNotExist) || errors.Is(failure, ErrOutOfTime) {
				bad = append(bad, past.Extent{From: c.From - delay, To: c.To}) // The other may have its late readings under their own seconds.
			} else if failure != nil {
				return nil, failure
			}
		}
		held := extentsOf(chosen, func(f file) bool { return f.rank != lacking })
		for _, o.Extent = range past.Without(past.Common([]past.Extent{o.Extent}, held), bad) {
			kept = append(kept, o)
		}
	}
	return kept, nil
}

// returnedIn gives the extents in which one of the other's files has the readings of some origins: nothing else, or some of the other's.
func returnedIn(f file, origins []origin) (whole []past.Extent, mixed []origin) {
	for _, o := range origins {
		if o.From, o.To = max(o.From, f.From), min(o.To, f.To); !o.Valid() || o.Rank != f.rank {
			continue
		}
		if o.To <= o.Before {
			whole = append(whole, o.Extent)
		} else {
			mixed = append(mixed, o)
		}
	}
	return whole, mixed
}
