package oldlog

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file copies an old log from one station to another. The copy that the coordinators choose may be on one disk only, and the log is
// not settled until another voter has fetched it. The chosen copy also answers resends, so a voter that lacks it still fetches it
// afterwards, until the resend horizon has passed.

const (
	chunkBytes = 64 << 10
	// A request is repeated once a second. After triesEach tries the next voter is asked, from the start, since its file may differ.
	triesEach = 3
)

// A fetch is the state of copying an old log from another station.
type fetch struct {
	wire.OldLogRequest
	from  city.StationID
	turn  int
	tries int
	data  []byte
	done  bool // it is being written
}

func (l *Logs) find(id logID, last view.OldPosition) *held {
	if i := slices.IndexFunc(l.copies, func(c *held) bool { return c.id() == id && c.last() == last }); i >= 0 {
		return l.copies[i]
	}
	return nil
}

// fetchChosen asks for each chosen copy that this station needs and lacks, and drops the other fetches. It also updates l.unsettled.
func (l *Logs) fetchChosen(horizon reading.Second) {
	l.unsettled = false
	for _, group := range slices.Sorted(maps.Keys(l.view.Groups)) {
		past := l.view.Groups[group].Inherited
		if past == nil || !slices.Contains(past.Keepers, l.Station) {
			continue
		}
		for _, log := range past.Logs {
			id := logID{group, log.Number}
			l.unsettled = l.unsettled || !log.Settled
			needed := !log.Settled || log.Handover == 0 || log.Handover > horizon
			if needed && log.Chosen != nil && slices.Contains(log.Voters, l.Station) && l.find(id, *log.Chosen) == nil {
				l.ask(id, log)
			} else {
				delete(l.fetches, id)
			}
		}
	}
}

// ask sends or repeats the request for the next chunk of a chosen copy, and turns to another voter if the present one does not reply.
func (l *Logs) ask(id logID, log view.OldLog) {
	f := l.fetches[id]
	if f != nil && f.done {
		return
	}
	if f == nil || f.Last != *log.Chosen || f.tries >= triesEach || f.Offset == 0 && f.turn < len(log.Voters) {
		others := slices.DeleteFunc(slices.Clone(log.Voters), func(id city.StationID) bool { return id == l.Station })
		next := &fetch{OldLogRequest: wire.OldLogRequest{Group: id.group, Number: id.number, Last: *log.Chosen}}
		if f != nil {
			next.turn = f.turn + 1
		}
		next.from = others[next.turn%len(others)]
		f, l.fetches[id] = next, next
	}
	f.tries++
	l.Env.Send(f.from.Name(), &f.OldLogRequest)
}

// Receive handles m, and reports true, if it is about an old log.
func (l *Logs) Receive(from string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.OldLogRequest:
		l.serve(from, m)
	case *wire.OldLogReply:
		if f := l.fetches[logID{m.Group, m.Number}]; f != nil && !f.done && f.from.Name() == from && f.OldLogRequest == m.OldLogRequest {
			l.take(f, m.Data)
		}
	default:
		return false
	}
	return true
}

// serve sends one chunk of a copy. It answers only the log's voters, since a log has vehicles' ids. An empty chunk marks the end.
func (l *Logs) serve(to string, m *wire.OldLogRequest) {
	id := logID{m.Group, m.Number}
	c, log := l.find(id, m.Last), l.rowOf(id)
	if asker, ok := city.StationNamed(to); !ok || c == nil || log == nil || !slices.Contains(log.Voters, asker) {
		return
	}
	if c.file == nil {
		c.file = c.encode()
	}
	if 0 <= m.Offset && m.Offset <= len(c.file) {
		l.Env.Send(to, &wire.OldLogReply{OldLogRequest: *m, Data: c.file[m.Offset:min(m.Offset+chunkBytes, len(c.file))]})
	}
}

// take adds a chunk to a fetch and asks for the next. After the last chunk it checks the copy and writes it to the disk. Only then does the
// station hold the copy, and report it.
func (l *Logs) take(f *fetch, chunk []byte) {
	if len(chunk) > 0 {
		f.data = append(f.data, chunk...)
		f.Offset, f.tries = len(f.data), 0
		l.Env.Send(f.from.Name(), &f.OldLogRequest)
		return
	}
	id, c := logID{f.Group, f.Number}, decodeCopy(f.data)
	if c == nil || c.id() != id || c.last() != f.Last {
		f.tries = triesEach
		return
	}
	// The sender's copy may begin with a later snapshot than this station's own. This disk may then be the only one with the readings before
	// that snapshot, so the own copy's entries are put in front.
	for _, own := range l.copies {
		earlier := own.record
		earlier.Entries = slices.Clone(own.Entries)
		if own.id() == id && c.join(&earlier) {
			c.Base.Snapshot = own.Base.Snapshot
		}
	}
	c.Base.Short, f.done = false, true // It was chosen on whole evidence.
	var err error
	l.Env.Background(func() { err = disk.WriteFile(l.Logs, c.name(), c.encode()) }, func(node.Now) {
		delete(l.fetches, id)
		if err != nil {
			l.Log.Error("a log from before the upgrade cannot be copied to this disk", "file", c.name(), "error", err)
		} else if l.find(id, f.Last) == nil {
			l.copies, l.dueAt = append(l.copies, &held{logCopy: c}), 0
		}
	})
}
