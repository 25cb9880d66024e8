package node

import (
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	witnessFile = "witness"
	// Every station writes a record for each change that a user makes. So records are appended, which costs far less than
	// a new file, until there are maxWitnessBytes of them.
	maxWitnessBytes = 64 << 10
)

// A witness keeps, for the coordinators, the record of which of them are in sync. Their package etcd says why.
type witness struct {
	env        Env
	folder     disk.Folder
	record     wire.WitnessRecord
	signatures wire.WitnessSignatures

	size    int64 // of the file; 0 if its end may be torn
	unsaved bool
	saving  bool
	replies []witnessReply // that wait for the next write
}

type witnessReply struct {
	to    string
	reply *wire.WitnessReply
}

func loadWitness(env Env, folder disk.Folder) *witness {
	w := &witness{env: env, folder: folder}
	text, _ := disk.ReadFile(folder, witnessFile) // without one, it is like a new station
	for m := range records(text) {
		if saved, ok := m.(*wire.WitnessReply); ok {
			w.record, w.signatures = saved.Record, saved.Signatures
		}
	}
	return w
}

func (w *witness) receive(from string, request *wire.WitnessRequest) {
	if !w.record.MayAnswer(request) {
		return
	}
	granted, changed := w.record.Grant(request)
	if granted && request.Promise != nil {
		w.signatures.Promise = request.Signature
	} else if granted && request.InSync != nil {
		w.signatures.InSync = request.Signature
	}
	w.unsaved = w.unsaved || changed
	w.replies = append(w.replies, witnessReply{from, &wire.WitnessReply{ID: request.ID, Granted: granted, Record: w.record, Signatures: w.signatures}})
	w.flush()
}

// flush sends the waiting replies once the record is on the disk. If it cannot be written, they are dropped.
func (w *witness) flush() {
	if w.saving || len(w.replies) == 0 {
		return
	}
	replies := w.replies
	w.replies = nil
	send := func() {
		for _, r := range replies {
			w.env.Send(r.to, r.reply)
		}
	}
	if !w.unsaved {
		send()
		return
	}
	text := appendRecord(nil, &wire.WitnessReply{Record: w.record, Signatures: w.signatures})
	w.unsaved = false
	w.saving = true
	size := w.size
	var err error
	w.env.Background(func() { size, err = w.write(text, size) }, func(Now) {
		w.saving = false
		if err == nil {
			w.size = size
			send()
		} else {
			w.size, w.unsaved = 0, true
		}
		w.flush()
	})
}

// write durably appends to the file if that is short and ends at the offset, and otherwise replaces it. It returns the new size.
func (w *witness) write(text []byte, offset int64) (int64, error) {
	if f, err := w.folder.Open(witnessFile); err == nil {
		defer f.Close()
		if size, err := f.Size(); err == nil && size == offset && offset > 0 && offset < maxWitnessBytes {
			if _, err := f.WriteAt(text, offset); err != nil {
				return 0, err
			}
			return offset + int64(len(text)), f.Sync()
		}
	}
	return int64(len(text)), disk.WriteFile(w.folder, witnessFile, text)
}
