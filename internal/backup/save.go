package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/disk"
)

// Save writes the backup to a file, which it replaces in one step, so that a failure leaves the last backup intact. Only the file's
// owner can read it, since a webhook's URL may hold a secret. If the file held a backup that this one does not supersede, Save first
// copies that to another name, and returns the name.
func (b *Backup) Save(path string) (aside string, _ error) {
	text, err := json.Marshal(b)
	if err == nil {
		aside, err = setAside(path, text)
	}
	if err != nil {
		return "", err
	}
	return aside, disk.ReplacePrivate(path, append(text, '\n'))
}

// setAside copies the file at path to a name with its time, unless a backup with some text supersedes it, and returns that name.
func setAside(path string, replacement []byte) (aside string, _ error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", nil // there is nothing to lose, or writing fails too
	}
	text, err := os.ReadFile(path)
	old := outlineOf(text)
	if err != nil || old.Cluster == "" || outlineOf(replacement).supersedes(old) {
		return "", err
	}
	extension := filepath.Ext(path)
	aside = strings.TrimSuffix(path, extension) + "." + old.Taken.UTC().Format("20060102T150405Z") + extension
	return aside, disk.ReplacePrivate(aside, text)
}

// An outline is what tells whether one backup may replace another.
type outline struct {
	Cluster       string           `json:"cluster"`
	Taken         time.Time        `json:"taken"`
	Audit         []api.AuditEntry `json:"audit"`
	AuditCutShort bool             `json:"audit_cut_short"`

	members map[string]json.RawMessage // the others
}

// outlineOf reads as much of a file as it can.
func outlineOf(text []byte) *outline {
	var o outline
	_, _ = json.Unmarshal(text, &o), json.Unmarshal(text, &o.members)
	for _, name := range []string{"taken", "written_ms", "history_waits", "audit", "audit_cut_short"} {
		delete(o.members, name)
	}
	return &o
}

// supersedes reports whether nothing is lost if this backup replaces an old one: it has the same, or its cluster has got from there to
// here by changes that users made.
//
// That is not so for a cluster that replaces a lost one, or has been put back to a snapshot, and is yet to be restored. A scheduled backup
// would then overwrite the only copy of the newest queries. Such a cluster's audit log lacks the old backup's last entry.
func (o *outline) supersedes(old *outline) bool {
	same := len(o.members) == len(old.members)
	for name, value := range old.members {
		same = same && bytes.Equal(value, o.members[name])
	}
	if same {
		return true
	} else if o.Cluster != old.Cluster || o.Taken.Before(old.Taken) || len(old.Audit) == 0 || old.AuditCutShort {
		return false
	}
	return slices.ContainsFunc(o.Audit, func(e api.AuditEntry) bool { return reflect.DeepEqual(e, old.Audit[len(old.Audit)-1]) })
}
