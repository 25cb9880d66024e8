package packed

import "github.com/gridline/gridline/internal/model/bitpack"

// appendTags appends the column of some rows' tags, if they have any. They are not in the dictionaries, which would grow for every feed.
func appendTags(dst, rows []byte, size int) []byte {
	if !isTagged(size) {
		return dst
	}
	tags := make([]uint64, len(rows)/size)
	for i := range tags {
		tags[i] = le.Uint64(rows[size*(i+1)-tagSize:])
	}
	return bitpack.AppendDistinct(dst, tags)
}

// readTags is the inverse of appendTags.
func readTags(r *bitpack.Reader, rows []byte, size int) {
	if !isTagged(size) {
		return
	}
	tags := make([]uint64, len(rows)/size)
	bitpack.ReadDistinct(r, tags)
	for i, tag := range tags {
		le.PutUint64(rows[size*(i+1)-tagSize:], tag)
	}
}
