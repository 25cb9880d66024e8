package pairmodel

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// A Result is what an exploration found.
type Result struct {
	States    int
	Closes    int      // states in which an epoch with a saved reading is closed
	Violation string   // of an invariant, if any
	Trace     []string // a shortest way to it
}

// An origin is how a state was first reached.
type origin struct {
	parent uint64
	what   uint8
	who    int8
}

type explorer struct {
	Config
	Result
	seed   maphash.Seed
	seen   map[uint64]origin // by a state's hash. With ten million states, two share one in about one run of 400,000.
	names  []string
	queue  []state
	parent uint64
	done   bool
}

// Explore visits every state, breadth first, until one breaks an invariant.
func Explore(c Config) Result {
	c.Long = cmp.Or(c.Long, c.Seconds)
	var start state
	start.p[0].role, start.p[1].role, start.p[3].role = writer, backup, gone
	start.t[0] = term{begun: true, writer: 0, backup: 1, hasAck: true}
	e := &explorer{Config: c, seed: maphash.MakeSeed()}
	e.seen = map[uint64]origin{maphash.Comparable(e.seed, start): {}}
	for level := []state{start}; len(level) > 0 && !e.done; level, e.queue = e.queue, level[:0] {
		for _, s := range level {
			e.parent = maphash.Comparable(e.seed, s)
			e.steps(s)
		}
	}
	e.States = len(e.seen)
	return e.Result
}

func (e *explorer) steps(s state) {
	for i := range s.p {
		e.process(s, i)
	}
	for i := range 3 {
		if !s.copied[i] && count(s.copied, true) < e.Old && s.replies[i] == silent {
			n := s
			n.copied[i], n.copies[i], n.noteCopies[i] = true, s.p[i].disk, s.notes[i]
			e.next(&n, "has its disk copied", i)
		}
	}
	if e.Image && !s.imaged && s.p[0].role == writer {
		n := s
		n.imaged, n.p[3] = true, s.p[0]
		e.next(&n, "has its memory copied", 0)
	}
	if !s.closed {
		e.coordinator(s)
	}
}

// next takes a state that one step has led to. Who is a process, or -1 for the coordinator.
func (e *explorer) next(s *state, what string, who int) {
	if e.done {
		return
	}
	e.check(s)
	e.tidy(s)
	hash := maphash.Comparable(e.seed, *s)
	if _, ok := e.seen[hash]; ok && e.Violation == "" {
		return
	}
	name := slices.Index(e.names, what)
	if name < 0 {
		name, e.names = len(e.names), append(e.names, what)
	}
	o := origin{e.parent, uint8(name), int8(who)}
	e.done = e.Violation != ""
	if e.done {
		for ; o != (origin{}); o = e.seen[o.parent] {
			e.Trace = append(e.Trace, []string{"the coordinator", "A", "B", "C", "A's image"}[o.who+1]+" "+e.names[o.what])
		}
		slices.Reverse(e.Trace)
		return
	}
	if s.closed && s.saved != 0 {
		e.Closes++
	}
	e.seen[hash], e.queue = o, append(e.queue, *s)
}

func (e *explorer) fail(why string) { e.Violation = cmp.Or(e.Violation, why) }

// frame gives out the frames of the seconds through last. A reading that its frame lacks is `late`.
func (e *explorer) frame(s *state, has set, last uint8) {
	given := through(last)
	if (s.frames^has)&s.framed&given != 0 {
		e.fail("two frames for one second")
	}
	s.frames |= has & given &^ s.framed
	s.framed |= given
}

func (e *explorer) check(s *state) {
	if s.saved&s.framed&^s.frames != 0 {
		e.fail("a saved reading is missing from its frame")
	}
	for _, first := range []uint8{s.first, s.begunAt} {
		if first != 0 && (s.saved|s.framed)&^through(first-1) != 0 {
			e.fail("two epochs use one second")
		}
	}
	// A close may add readings that were not saved, which it copies first.
	kept := s.saved
	if !s.closed {
		kept |= s.frames
	}
	a, b, c := s.p[0].disk.has, s.p[1].disk.has, s.p[2].disk.has
	if s.badDisks == 0 && kept&^(a&b|a&c|b&c) != 0 || s.badDisks == 1 && kept&^(a|b|c) != 0 {
		if !s.imaged {
			e.fail("a frame can be rebuilt from too few disks")
		}
	}
}

// tidy forgets what can have no further effect, so that equivalent states are equal.
func (e *explorer) tidy(s *state) {
	for k := range s.t {
		t := &s.t[k]
		if !t.begun {
			continue
		}
		b := s.p[t.backup]
		listens := b.role == backup && int(b.mem.term) == k
		var sent [inFlight]log
		copy(sent[:], slices.DeleteFunc(t.sent[:], func(l log) bool { return !listens || l.n <= b.mem.n }))
		t.sent = sent
		if !listens || t.seals.sealed <= b.mem.sealed {
			t.seals = log{}
		}
		s.everMarked = max(s.everMarked, t.acked.mark)
		if e.Bug != "" || e.Image {
			continue
		}
		w := s.p[t.writer]
		if !(w.role == writer && int(w.mem.term) == k || w.role == proposer && int(w.mem.term) == k-1) {
			t.acked, t.hasAck = log{}, true
		}
		if c := s.p[3-t.writer-t.backup]; c.role == gone || int(c.mem.term) > k {
			t.proposal, t.proposed = [2]log{}, [2]bool{}
		}
	}
}
