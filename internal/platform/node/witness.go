package node

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	witnessFile = "witness"
	// Every station writes a record for each change that a user makes, and a new file would cost far too much. A record that fits in
	// a sector overwrites the last, since a disk writes that all or nothing. One with signatures does not, and is appended, up to maxWitnessBytes.
	sectorBytes, maxWitnessBytes = 512, 64 << 10
)

// A witness keeps, for the coordinators, the record of which of them are in sync. Their package etcd says why.
type witness struct {
	env        Env
	folder     disk.Folder
	record     wire.WitnessRecord
	signatures wire.WitnessSignatures

	file    extent // zero if its end may be torn
	unsaved bool
	saving  bool
	replies []witnessReply // that wait for the next write
}

// An extent is how much a witness's file holds.
type extent struct {
	size    int64
	records uint64 // 0 if it is one sector, without a count
}

type witnessReply struct {
	to    string
	reply *wire.WitnessReply
}

func loadWitness(env Env, folder disk.Folder) *witness {
	w := &witness{env: env, folder: folder}
	text, _ := disk.ReadFile(folder, witnessFile) // without one, it is like a new station
	if saved := lastRecord(text); saved != nil {
		w.record, w.signatures = saved.Record, saved.Signatures
		w.unsaved = true // the process that wrote it may have died before it had synced
	}
	return w
}

// countOfRecords is the start of a witness's file. It is raised only when a new record is safe, and so tells
// a torn append, which nobody was told of, from damage. It is framed like a record.
func countOfRecords(n uint64) []byte {
	count := binary.LittleEndian.AppendUint64(nil, n)
	b := binary.LittleEndian.AppendUint32(nil, uint32(len(count)))
	return append(binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(count)), count...)
}

// lastRecord returns nil if the file is damaged, since an earlier record would hide what the witness has granted since.
// A file without a count has only one record.
func lastRecord(text []byte) (last *wire.WitnessReply) {
	var counted, found uint64
	if len(text) >= len(countOfRecords(0)) {
		n := binary.LittleEndian.Uint64(text[recordHeader:])
		if rest, intact := bytes.CutPrefix(text, countOfRecords(n)); intact {
			counted, text = n, rest
		}
	}
	for m := range records(text) {
		last, _ = m.(*wire.WitnessReply)
		found++
	}
	if found < counted {
		return nil
	}
	return last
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
	file := w.file
	var err error
	w.env.Background(func() { file, err = w.write(text, file) }, func(Now) {
		w.saving = false
		if err == nil {
			w.file = file
			send()
		} else {
			w.file, w.unsaved = extent{}, true
		}
		w.flush()
	})
}

// write durably adds a record to the file if that has room and is as it was left, and otherwise replaces it.
func (w *witness) write(record []byte, left extent) (extent, error) {
	text, fresh := append(countOfRecords(1), record...), extent{records: 1}
	small := len(record) <= sectorBytes
	if small {
		text, fresh = append(record, make([]byte, sectorBytes-len(record))...), extent{}
	}
	fresh.size = int64(len(text))
	if f, err := w.folder.Open(witnessFile); err == nil {
		defer f.Close()
		switch size, err := f.Size(); {
		case err != nil || size != left.size:
		case small && left == fresh:
			return left, writeAndSync(f, text, 0)
		case !small && left.records > 0 && size < maxWitnessBytes:
			grown := extent{size + int64(len(record)), left.records + 1}
			if err := writeAndSync(f, record, size); err != nil {
				return extent{}, err
			}
			return grown, writeAndSync(f, countOfRecords(grown.records), 0)
		}
	}
	return fresh, disk.WriteFile(w.folder, witnessFile, text)
}

func writeAndSync(f disk.File, text []byte, offset int64) error {
	if _, err := f.WriteAt(text, offset); err != nil {
		return err
	}
	return f.Sync()
}
