package oldlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
)

// This file converts a station's folders when it starts. It splits the shared write-ahead log of the Raft releases into a file for each
// copy, and rewrites the files of frames that have format 1. Each step writes the new files before it removes the old, so a crash loses
// nothing, and the next start goes on.

// A logCopy is a station's copy of one old log: a snapshot and all the entries after it. Each copy has a file of its own, so that it can be
// sent and deleted by itself. The file holds the copy in CBOR, and then a CRC-32C. Format1 says that the log has folder format 1.
type logCopy struct {
	record
	Format1 bool `cbor:"40,keyasint"`
}

const copySuffix = ".raft"

func (c *logCopy) name() string {
	return fmt.Sprintf("%d-%d-%d-%d%s", c.Group, c.Number, c.last().Term, c.last().Index, copySuffix)
}

func (c *logCopy) encode() []byte {
	b, _ := cbor.Marshal(c) // It has only numbers and bytes.
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// decodeCopy returns nil for bytes that are damaged.
func decodeCopy(b []byte) *logCopy {
	c, end := &logCopy{}, len(b)-4
	if end < 0 || le.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) || decoding.Unmarshal(b[:end], c) != nil || c.Base == nil || c.Base.Snapshot == nil {
		return nil
	}
	return c
}

func withSuffix(names []string, suffix string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// splitMark names a file that exists from when every copy has its own file until all segments of the write-ahead log are removed. Without
// it, a restart in between would take the remaining segments for the whole log, and make copies that lack entries.
const splitMark = "wal-is-split"

// splitWAL replaces the write-ahead log in a folder by a file for each copy. It does nothing if the folder has no such log.
func splitWAL(folder disk.Folder, station city.StationID) error {
	names, err := folder.List()
	segments, split := withSuffix(names, walSuffix), slices.Contains(names, splitMark)
	if err != nil || len(segments) == 0 && !split {
		return err
	}
	if !split {
		copies, err := readWAL(folder, segments, station)
		for _, c := range copies {
			err = errors.Join(err, disk.WriteFile(folder, c.name(), c.encode()))
		}
		if err != nil {
			return err
		}
	}
	if err := disk.WriteFile(folder, splitMark, nil); err != nil {
		return err
	}
	if err := remove(folder, append(segments, withSuffix(names, walSuffix+".new")...)...); err != nil {
		return err
	}
	return remove(folder, splitMark)
}

// remove removes files, and syncs the folder so that they stay removed.
func remove(folder disk.Folder, names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, folder.Remove(name))
	}
	if len(names) > 0 {
		err = errors.Join(err, folder.Sync())
	}
	return err
}

// readCopies returns the intact copies in a folder, and removes the files of damaged and half-written ones.
//
// If an operator has marked the folder as restored from a backup, its copies may lack committed entries. readCopies then sets Short in each
// copy's file, because the station is about to remove the operator's mark, and the coordinators must not trust those copies later.
func readCopies(folder disk.Folder) (copies []*logCopy, _ error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	useless := withSuffix(names, copySuffix+".new")
	for _, name := range withSuffix(names, copySuffix) {
		b, err := disk.ReadFile(folder, name)
		c := decodeCopy(b)
		if c != nil && slices.Contains(names, folderid.RestoredFile) {
			c.Base.Short = true
			err = disk.WriteFile(folder, name, c.encode())
		}
		switch {
		case err != nil:
			return nil, err
		case c == nil:
			useless = append(useless, name)
		default:
			copies = append(copies, c)
		}
	}
	if len(copies) > 0 { // The process that wrote a copy may have died before it had synced the folder.
		err = folder.Sync()
	}
	return copies, errors.Join(err, remove(folder, useless...))
}

// convertFrames rewrites the files of frames that have format 1 in format 2, which compresses the frames and gives them flags. In an old
// file each frame follows its size (u32) and its xxHash (u64). Frames that fail the hash are dropped, and so is any footer, which the frame
// store can do without.
func convertFrames(folder disk.Folder) error {
	const oldSuffix, prefixSize = ".frames1", 12
	names, err := folder.List()
	if err != nil {
		return err
	}
	for _, name := range withSuffix(names, oldSuffix) {
		old, err := disk.ReadFile(folder, name)
		if err != nil {
			return err
		}
		var converted []byte
		for len(old) > prefixSize && int(le.Uint32(old)) <= len(old)-prefixSize {
			b, sum := old[prefixSize:][:le.Uint32(old)], le.Uint64(old[4:])
			old = old[prefixSize+len(b):]
			if len(b) > 0 && xxhash.Sum64(b) == sum {
				converted = appendConverted(converted, b)
			}
		}
		if err := disk.WriteFile(folder, strings.TrimSuffix(name, oldSuffix)+".frames2", converted); err != nil {
			return err
		}
		if err := remove(folder, name); err != nil {
			return err
		}
	}
	return nil
}

// appendConverted appends a frame of format 1 to a file of format 2, unless the frame is malformed. It overwrites the first byte of old.
func appendConverted(file, old []byte) []byte {
	old[0] = 2 // The version is all that differs.
	f, err := frame.Decode(old)
	if err != nil {
		return file
	}
	f.Unobserved = isEmpty(&f)
	encoded := f.Encode()
	compressed, _ := frame.Compress(nil, encoded)
	return append(le.AppendUint64(le.AppendUint32(file, uint32(len(compressed))), xxhash.Sum64(encoded)), compressed...)
}

// isEmpty reports whether a frame has no readings. Format 1 could not tell an outage from an empty road, so its empty frames become
// Unobserved.
func isEmpty(f *frame.Frame) bool {
	return !slices.ContainsFunc(f.Shares, func(s frame.Share) bool { return len(s.Speeds) > 0 })
}
