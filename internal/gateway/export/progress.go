package export

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/resume"
)

// Progress is how far a recording had come, and so where a stream must start to carry it on.
type Progress struct {
	FirstEndMS int64            // of its earliest window; 0 if it has none
	LastEndMS  map[string]int64 // by query
	EmptyAt    time.Time        // when a file with no window was last written

	doubtful      doubts
	completeBytes int64 // of the log, up to the end of its last complete row
}

// A doubtful answer is one of which the log may have only the first rows. On a network, the window's later segments may be missing too.
type doubtful struct {
	endMS int64
	rows  int

	version  string // of the network
	rowsLeft int
	segments map[string]bool // those that have the window, if they are known; on another version only their ids tell them apart
}

// doubts has the doubtful answers by query. Their windows are fetched again.
type doubts map[string]doubtful

// ProgressAfter returns the progress of a recording which has only whole answers, given each query's last answer.
func ProgressAfter(last []api.Answer) Progress {
	p := Progress{LastEndMS: map[string]int64{}, doubtful: doubts{}}
	for _, a := range last {
		p.LastEndMS[a.Query] = a.EndMS
		if a.RowsLeft != nil && *a.RowsLeft > 0 {
			p.doubtful[a.Query], p.LastEndMS[a.Query] = doubtful{endMS: a.EndMS, version: a.NetworkVersion, rowsLeft: *a.RowsLeft}, cmp.Or(a.FirstEndMS, a.EndMS)-1000
		}
	}
	return p
}

// Rest returns a resumed stream's next answers, without the windows and rows that the recording has already.
func (p *Progress) Rest(answers []api.Answer) []api.Answer {
	all := p.doubtful
	if len(all) == 0 {
		return answers
	}
	kept := make([]api.Answer, 0, len(answers))
	for _, a := range answers {
		if all.cut(&a) {
			kept = append(kept, a)
		}
	}
	return kept
}

// cut removes from an answer what the recording has already, and reports whether anything is left.
func (all doubts) cut(a *api.Answer) bool {
	had, isDoubtful := all[a.Query]
	left := *cmp.Or(a.RowsLeft, new(int))
	sameRows := a.NetworkVersion == had.version
	if isDoubtful && sameRows && left > had.rowsLeft {
		return resume.Trim(a, had.endMS)
	}
	if left == 0 || sameRows || had.segments == nil {
		delete(all, a.Query)
	}
	switch {
	case !sameRows && had.segments[a.Segment]:
	case !isDoubtful || !sameRows && had.rowsLeft > 0 || left < had.rowsLeft:
		return true
	case a.EndMS == had.endMS && len(a.Values)+len(a.Above) > had.rows && had.rows > 0:
		values := min(had.rows, len(a.Values))
		a.Values, a.Above = a.Values[values:], a.Above[had.rows-values:]
		return true
	}
	return resume.Trim(a, had.endMS)
}

// readProgress scans a log. A power cut may have left the last answer without some rows, or with a partial row. But a short answer may also be
// whole, if its query was changed to fewer percentiles. So the answer's whole rows stay, and the answer is fetched again.
func readProgress(log *os.File) (Progress, error) {
	p := Progress{LastEndMS: map[string]int64{}, doubtful: doubts{}}
	size, err := log.Seek(0, io.SeekEnd)
	if err == nil {
		p.completeBytes, err = endOfLastLine(log, size)
	}
	if err != nil {
		return p, err
	}
	type tail struct {
		doubtful   // the query's last answer
		query      string
		ids        []byte // of the segments of its last window, each with a newline
		firstEndMS int64  // of a gap
		ok         bool
		expected   int // how many rows the query's previous ok answer had
	}
	tails, last := map[string]*tail{}, new(tail)
	err = readCSV(io.NewSectionReader(log, 0, p.completeBytes), func(r *cells) error {
		query, end := r[queryAt].text, int64(r[endAt].number)
		if p.FirstEndMS == 0 || end < p.FirstEndMS {
			p.FirstEndMS = end
		}
		last = tails[query]
		if last == nil {
			last = &tail{query: strings.Clone(query)}
			tails[last.query] = last
		}
		if left := int(r[rowsLeftAt].number); end != last.endMS || left != last.rowsLeft {
			if end != last.endMS {
				last.ids = last.ids[:0]
			}
			last.ids = append(append(last.ids, r[segmentAt].text...), '\n')
			last.rowsLeft, last.version, last.firstEndMS = left, r[networkVersionAt].text, int64(r[gapFromAt].number)
			if last.ok {
				last.expected = last.rows
			}
			last.endMS, last.rows, p.LastEndMS[last.query] = end, 0, end
		}
		last.ok = r[statusAt].text == api.OK
		if last.ok {
			last.rows++
		}
		return nil
	})
	for _, t := range tails {
		if t.rowsLeft > 0 {
			t.segments = map[string]bool{}
			for id := range strings.SplitSeq(string(t.ids[:len(t.ids)-1]), "\n") {
				t.segments[id] = true
			}
		}
		if t.rowsLeft > 0 || t == last && t.ok && (t.rows < t.expected || p.completeBytes < size || t.version != "") {
			p.doubtful[t.query], p.LastEndMS[t.query] = t.doubtful, cmp.Or(t.firstEndMS, t.endMS)-1000
		}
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
