package coordinator

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

// revocationOf returns the writes that end a person's access once b is committed. They all go in one commit: if tokens were
// revoked one by one, those that were left could make new ones faster.
func (l *leader) revocationOf(b *state.Batch, person string) (writes []control.RecordWrite) {
	left := access.Revoke(person, l.state.View.Records)
	maps.DeleteFunc(left, func(key string, _ []byte) bool { return state.Touches(&b.Records, key) })
	maps.Copy(left, access.Revoke(person, b.Records.Put))
	for _, key := range slices.Sorted(maps.Keys(left)) {
		old, _ := state.LookUp(l.state.View.Records, &b.Records, key)
		writes = append(writes, control.RecordWrite{Key: key, Old: old, Value: left[key]})
	}
	return writes
}

func (l *leader) revokePerson(b *state.Batch, person string) {
	for _, w := range l.revocationOf(b, person) {
		if w.Value == nil {
			state.Drop(&b.Records, w.Key)
		} else {
			state.Put(&b.Records, w.Key, w.Value)
		}
	}
}

// readmitted reports whether all of a person's tokens and sessions are newer than the revision seen, as they are if the person
// has been revoked and let in again since. A late repeat of the revocation must not then take effect.
func (l *leader) readmitted(b *state.Batch, person string, seen int64) bool {
	writes := l.revocationOf(b, person)
	return len(writes) > 0 && !slices.ContainsFunc(writes, func(w control.RecordWrite) bool { return !l.recordChanged(b, w.Key, seen) })
}
