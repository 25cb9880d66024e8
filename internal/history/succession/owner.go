package succession

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/view"
)

// A cluster's ownerFolder says who owns its history.
const (
	ownerFolder = "_owner"
	// runningFile is written again and again by the gateways of a cluster that runs.
	runningFile = "running"
	// earlierFile has the cluster's view.Succession.
	earlierFile = "earlier.json"
	// claimPrefix and the id of the cluster that continues this one name a file with that one's view.Succession.
	claimPrefix = "continued-by-"
)

// RenewEvery is how often a cluster's nodes call Successor, and its gateways Renew. A bucket charges for each request.
func RenewEvery(s store.Store) time.Duration {
	if store.IsRemote(s) {
		return 15 * time.Second
	}
	return 2 * time.Second
}

func ownerPath(cluster, name string) string { return path.Join(cluster, ownerFolder, name) }

// A List lists a folder of a store.
type List func(ctx context.Context, folder string) ([]store.Entry, error)

// Successor returns the cluster that continues one's history, or "".
func Successor(ctx context.Context, list List, cluster string) (string, error) {
	entries, err := list(ctx, ownerPath(cluster, ""))
	if claims := claimsAmong(entries); len(claims) > 0 {
		return claims[0], nil
	}
	return "", err
}

func claimsAmong(entries []store.Entry) (clusters []string) {
	for _, e := range entries {
		if cluster, isClaim := strings.CutPrefix(e.Name, claimPrefix); isClaim {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// ErrHandedOver is the error of every use of the store by a cluster that has a successor.
func ErrHandedOver(successor string) error {
	return fmt.Errorf("cluster %s has taken over this cluster's history: stop this one, or to move back, stop both, start this one on empty folders (keep its old ones), and restore a backup", successor)
}

// Renew says that a cluster runs.
func Renew(ctx context.Context, s store.Store, cluster string) error {
	return s.Write(ctx, ownerPath(cluster, runningFile), []byte(time.Now().UTC().Format(time.RFC3339Nano)+"\n"))
}

// Describe stores which histories a cluster continues, for its successor to read, and its claim in its predecessor's folder. It may be
// called again at any time, since a store that was put back to a backup may lack both.
func Describe(ctx context.Context, s store.Store, c *view.Cluster) error {
	own := c.Succession
	own.BinsAlone = c.BinsAlone()
	if len(own.Earlier)+len(own.BinsAlone) == 0 {
		return nil
	}
	err := write(ctx, s, ownerPath(c.ID, earlierFile), &own)
	if n := len(own.Earlier); n > 0 && err == nil {
		err = write(ctx, s, ownerPath(own.Earlier[n-1].Cluster, claimPrefix+c.ID), &own)
	}
	return err
}

// Described returns what Describe has stored of a cluster.
func Described(ctx context.Context, s store.Store, cluster string) (of view.Succession, _ error) {
	owner, err := listOwner(ctx, s, cluster)
	if err == nil {
		err = owner.decode(ctx, earlierFile, &of)
	}
	return of, err
}

func write(ctx context.Context, s store.Store, name string, of *view.Succession) error {
	text, err := json.Marshal(of)
	if err != nil {
		return err
	}
	return s.Write(ctx, name, text)
}

// An ownerListing is the files of a cluster's ownerFolder.
type ownerListing struct {
	store   store.Store
	cluster string
	entries []store.Entry
}

func listOwner(ctx context.Context, s store.Store, cluster string) (ownerListing, error) {
	entries, err := s.List(ctx, ownerPath(cluster, ""))
	return ownerListing{s, cluster, entries}, err
}

// read returns one of the files, or nil if there is none.
func (l ownerListing) read(ctx context.Context, name string) ([]byte, error) {
	i := slices.IndexFunc(l.entries, func(e store.Entry) bool { return e.Name == name })
	if i < 0 || l.entries[i].Size == 0 {
		return nil, nil
	}
	text := make([]byte, l.entries[i].Size)
	err := l.store.ReadAt(ctx, ownerPath(l.cluster, name), text, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// decode leaves into as it is if there is no such file.
func (l ownerListing) decode(ctx context.Context, name string, into *view.Succession) error {
	text, err := l.read(ctx, name)
	if err != nil || text == nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return refusef("%s is damaged (%v): put it back from a copy of the store", ownerPath(l.cluster, name), err)
	}
	return nil
}

func (l ownerListing) renewedAt() time.Time {
	if i := slices.IndexFunc(l.entries, func(e store.Entry) bool { return e.Name == runningFile }); i >= 0 {
		return l.entries[i].Modified
	}
	return time.Time{}
}

// stillRuns reports whether the cluster renews its running file, and waits for that until two renewals have been missed. A wrong clock
// can only make the wait too short or too long, and no answer depends on it.
func (l ownerListing) stillRuns(ctx context.Context) (bool, error) {
	every := RenewEvery(l.store)
	silence := 2*every + time.Second
	deadline := time.Now().Add(min(silence, time.Until(l.renewedAt().Add(silence))))
	for time.Now().Before(deadline) {
		select {
		case <-time.After(min(every/4, time.Until(deadline))):
		case <-ctx.Done():
			return false, ctx.Err()
		}
		now, err := listOwner(ctx, l.store, l.cluster)
		if err != nil || !now.renewedAt().Equal(l.renewedAt()) {
			return true, err
		}
	}
	return false, nil
}
