package pairmodel

// hear has a station reply to the fence, in each way that it can.
func (e *explorer) hear(s state, i int) {
	tell := func(kind reply, l log, note uint8, what string, then func(n *state)) {
		n := s
		n.replies[i], n.mark, n.note = kind, max(s.mark, l.mark), max(s.note, note)
		n.copies[i], n.noteCopies[i] = log{}, 0
		if l.after(s.best) || !s.best.after(l) && count(s.replies, live, fromDisk) == 0 {
			n.best = l
		}
		then(&n)
		e.next(&n, what, i)
	}
	goesOn := func(*state) {}
	stops := func(disk log, bad int8) func(*state) {
		return func(n *state) { n.p[i], n.badDisks = process{role: gone, disk: log{has: disk.has}}, n.badDisks+bad }
	}
	p := s.p[i]
	tell(live, p.mem, s.notes[i], "stops for the coordinator", stops(p.disk, 0))
	tell(fromDisk, p.disk, s.notes[i], "crashes, restarts and reports", stops(p.disk, 0))
	if s.copied[i] {
		tell(fromDisk, s.copies[i], s.noteCopies[i], "crashes, restarts from the old copy and reports", stops(s.copies[i], 1))
	}
	if count(s.replies, emptied, stranger) < e.Blank {
		tell(emptied, log{}, 0, "crashes, restarts empty and reports", stops(log{}, 1))
		tell(stranger, log{}, 0, "has a copy on another machine, which reports", goesOn)
	}
	if count([3]bool(s.detached[:]), true) < e.Moved {
		detaches := func(n *state) { n.detached[i] = true }
		tell(fromDisk, p.disk, s.notes[i], "goes on without its volume, which reports from another machine", detaches)
		if s.copied[i] && e.Bug == "a-snapshot-passes-for-the-volume" {
			tell(fromDisk, s.copies[i], s.noteCopies[i], "has a snapshot on another machine, which is believed", goesOn)
		}
	}
	if e.Bug == "believes-a-copy" {
		tell(fromDisk, p.disk, s.notes[i], "has a copy on another machine, which is believed", goesOn)
	}
}

// covered reports whether some reply surely has all that a pair of stations made durable.
func (e *explorer) covered(a, b reply) bool {
	if e.Bug == "trusts-one-disk" {
		return a == live || b == live || a == fromDisk || b == fromDisk
	}
	return a == live || b == live || a != silent && b != silent && (a == fromDisk || b == fromDisk)
}

func (e *explorer) coordinator(s state) {
	for i := range 3 {
		if s.replies[i] == silent {
			e.hear(s, i)
		}
	}
	r := s.replies
	fenced := count(r, live, fromDisk, emptied)
	whole := e.covered(r[0], r[1]) && e.covered(r[0], r[2]) && e.covered(r[1], r[2])
	if s.first == 0 {
		e.open(s, fenced, whole)
	}
	if whole {
		e.close(s)
	}
}

func (e *explorer) open(s state, fenced int, whole bool) {
	at := func(first uint8, what string) {
		n := s
		n.first = first
		e.next(&n, what, -1)
	}
	if e.Long < e.Seconds { // otherwise nothing could come of it
		at(e.Long+1, "opens the next epoch above the long ceiling")
	}
	if fenced >= 1 || e.Bug == "stranger-fences" && count(s.replies, stranger) > 0 {
		past := max(e.Short, s.note, s.mark)
		for i, r := range s.replies {
			if (r == fromDisk || r == emptied) && !e.Behind && e.Bug != "far-notes" { // a right clock is near a member's notes
				past = max(past, s.notes[i])
			}
		}
		at(past+1, "opens the next epoch after one fence")
	}
	if fenced >= 2 || e.Bug == "one-fence-stops-all" && fenced == 1 {
		past := s.mark
		if !whole && !e.Behind {
			past = max(past, s.everMarked)
		}
		if e.Bug == "short-ceiling-caps-report" {
			past = min(past, e.Short)
		}
		at(past+1, "opens the next epoch after two fences")
	}
}

// close takes the newest log as it stands. It need not wait for a successor, but the next must then start after it.
func (e *explorer) close(s state) {
	s.closed = true
	if s.begunAt != 0 && s.best.end != s.begunAt {
		e.fail("the close misses a successor that has begun")
	}
	last := e.Seconds
	for _, first := range []uint8{s.first, s.best.end} {
		if first != 0 {
			last = min(last, first-1)
		}
	}
	frames := s.best.frames()
	if e.Bug == "close-rebuilds-sealed-seconds" {
		frames = s.best.has
	}
	e.frame(&s, frames, last)
	e.next(&s, "closes: the tail as it stands, then empty seconds", -1)
}
