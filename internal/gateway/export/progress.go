package export

import (
	"bytes"
	"io"
	"os"
	"strings"

	"github.com/gridline/gridline/api"
)

// Progress is how far a recording had come, and so where a stream must start to carry it on.
type Progress struct {
	FirstEndMS int64            // of its earliest window; 0 if it has none
	LastEndMS  map[string]int64 // by query

	completeBytes int64 // of the log, up to the end of its last complete answer
}

// readProgress scans a log. A power cut may have left its last answer without some rows, or with a partial row. Such an answer is
// left out, so that it is fetched again.
func readProgress(log *os.File) (Progress, error) {
	p := Progress{LastEndMS: map[string]int64{}}
	size, err := log.Seek(0, io.SeekEnd)
	if err == nil {
		p.completeBytes, err = endOfLastLine(log, size)
	}
	if err != nil {
		return p, err
	}
	var last struct {
		query  string
		ok     bool
		endMS  int64
		offset int64
		rows   int
	}
	expectedRows := map[string]int{} // in an ok answer, by query
	accept := func() {
		if last.rows == 0 {
			return
		}
		if p.LastEndMS[last.query] = last.endMS; last.ok {
			expectedRows[last.query] = last.rows
		}
	}
	err = readCSV(io.NewSectionReader(log, 0, p.completeBytes), func(r *cells, offset int64) error {
		query, end := r[queryAt].text, int64(r[endAt].number)
		if p.FirstEndMS == 0 || end < p.FirstEndMS {
			p.FirstEndMS = end
		}
		if query != last.query || end != last.endMS {
			accept()
			last.query, last.ok, last.endMS, last.offset, last.rows = strings.Clone(query), r[statusAt].text == api.OK, end, offset, 0
		}
		last.rows++
		return nil
	})
	expected, known := expectedRows[last.query]
	if last.ok && (last.rows < expected || !known && p.completeBytes < size) {
		p.completeBytes = last.offset
	} else {
		accept()
	}
	return p, err
}

// endOfLastLine returns the offset after a file's last newline, or 0.
func endOfLastLine(file io.ReaderAt, size int64) (int64, error) {
	block := make([]byte, 4096)
	for end := size; end > 0; {
		start := max(0, end-int64(len(block)))
		if _, err := file.ReadAt(block[:end-start], start); err != nil {
			return 0, err
		}
		if i := bytes.LastIndexByte(block[:end-start], '\n'); i >= 0 {
			return start + int64(i) + 1, nil
		}
		end = start
	}
	return 0, nil
}
