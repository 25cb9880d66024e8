package importer

import (
	"fmt"
	"os"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
)

// mostInMemory is how many rows wait in memory. Then they all go to a temporary file.
const mostInMemory = 2 << 20

// A spool holds lists of rows, in bounded memory. Lists can be read concurrently, once nothing more is added.
type spool struct {
	most     int
	inMemory int
	unsaved  []*list // the lists with rows in memory
	file     *os.File
	size     int64
}

// A list is some rows of a spool. The zero list is empty.
type list struct {
	length int
	runs   []stretch
	last   []reading.Reading // not in the file
}

type stretch struct {
	offset int64
	rows   int
}

func (s *spool) add(l *list, r reading.Reading) {
	if len(l.last) == 0 {
		s.unsaved = append(s.unsaved, l)
	}
	l.last, l.length, s.inMemory = append(l.last, r), l.length+1, s.inMemory+1
}

// clear empties a list. What it has in the file stays there, unused.
func (s *spool) clear(l *list) {
	s.inMemory -= len(l.last)
	*l = list{}
}

func (s *spool) saveIfFull() (err error) {
	if s.inMemory < s.most {
		return nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "gridline-import-"); err == nil {
			err = os.Remove(s.file.Name()) // so that it goes with the process, however that ends
		}
	}
	for i := 0; err == nil && i < len(s.unsaved); i++ {
		l, n := s.unsaved[i], 0
		n, err = s.file.Write(bytesOf(l.last))
		l.runs, l.last, s.size = append(l.runs, stretch{s.size, len(l.last)}), nil, s.size+int64(n)
	}
	s.unsaved, s.inMemory = nil, 0
	if err != nil {
		return fmt.Errorf("the rows must wait in a temporary file, so set TMPDIR to a folder with room for %d bytes each: %w", rowBytes, err)
	}
	return nil
}

// read returns a copy of a list.
func (s *spool) read(l *list) ([]reading.Reading, error) {
	rows := make([]reading.Reading, l.length)
	rest := rows[copy(rows, l.last):]
	for _, r := range l.runs {
		if _, err := s.file.ReadAt(bytesOf(rest[:r.rows]), r.offset); err != nil {
			return nil, err
		}
		rest = rest[r.rows:]
	}
	return rows, nil
}

const rowBytes = int(unsafe.Sizeof(reading.Reading{}))

// bytesOf returns the memory of some rows. They have no pointers, and only this process reads them back.
func bytesOf(rows []reading.Reading) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*rowBytes)
}
