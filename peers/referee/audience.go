package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// An answer is what a peer said about one window.
type answer struct {
	came   bool
	wait   time.Duration // from the window's end
	count  uint64
	speeds [4]reading.Speed
}

// An audience keeps the answers to all windows that end in a run.
type audience struct {
	*workload
	start reading.Second

	mu      sync.Mutex
	answers [][]answer // by seconds from the start to the window's end, and by query
	owed    int
	strays  int // answers that came twice, or that nobody asked for
}

func newAudience(w *workload, start reading.Second) *audience {
	a := &audience{workload: w, start: start, answers: make([][]answer, w.Seconds+1)}
	for offset := range a.answers {
		a.answers[offset] = make([]answer, w.Queries)
		for query := range w.Queries {
			if a.due(offset, query) {
				a.owed++
			}
		}
	}
	return a
}

func (a *audience) due(offset, query int) bool {
	return 0 < offset && offset <= a.Seconds && query < a.Queries && (int(a.start)+offset)%a.queries[query].Refresh == 0
}

func (a *audience) complete() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owed == 0
}

// listen takes answers from any number of connections, until the listener is closed.
func (a *audience) listen(l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			var record [24]byte
			for in := bufio.NewReaderSize(conn, 1<<16); ; a.take(record[:]) {
				if _, err := io.ReadFull(in, record[:]); err != nil {
					return
				}
			}
		}()
	}
}

func (a *audience) take(record []byte) {
	query, end := int(binary.LittleEndian.Uint32(record)), reading.Second(binary.LittleEndian.Uint32(record[4:]))
	got := answer{came: true, wait: time.Since(instant(end)), count: binary.LittleEndian.Uint64(record[8:])}
	for i := range got.speeds {
		got.speeds[i] = reading.Speed(binary.LittleEndian.Uint16(record[16+2*i:]))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if offset := int(end - a.start); a.due(offset, query) && !a.answers[offset][query].came {
		a.answers[offset][query] = got
		a.owed--
	} else {
		a.strays++
	}
}
