package pairmodel

import "slices"

func (e *explorer) process(s state, i int) {
	p := s.p[i]
	if p.role == gone {
		return
	}
	e.vote(s, i)
	syncs := !s.detached[i] || e.Bug == "a-volume-has-two-writers"
	if syncs && i < 3 && max(s.notes[i], e.Short) < e.Long {
		n := s
		n.notes[i] = max(n.notes[i], e.Short) + 1
		e.next(&n, "syncs a note", i)
	}
	if p.role == writer || p.role == backup {
		e.propose(s, i)
		if syncs && (p.disk != p.mem || p.role == backup && !s.t[p.mem.term].hasAck) {
			n := s
			n.p[i].disk = p.mem
			if p.role == backup {
				n.t[p.mem.term].acknowledge(p.mem)
			}
			e.next(&n, "syncs", i)
		}
	}
	switch t := s.t[p.mem.term]; p.role {
	case writer:
		e.writer(s, i)
	case backup:
		e.backup(s, i)
	case proposer:
		for side, from := range []uint8{t.writer, t.backup} {
			if from == station(i) && t.accepted[side] {
				n := s
				n.p[i].role, n.p[i].mem.term = writer, p.mem.term+1
				e.next(&n, "becomes the writer", i)
			}
		}
	}
}

// batch is what a message between the pair tells of a log: nothing of seals, or of seconds that were sealed before the term.
func (t *term) batch(l log) log {
	return log{term: l.term, n: l.n, has: l.has &^ through(t.inherited), mark: l.mark, end: l.end}
}

func (t *term) acknowledge(l log) { t.acked, t.hasAck = t.batch(l), true }

// durable returns what the writer may know to be on both disks.
func durable(s *state, i int) (log, bool) {
	p := s.p[i]
	t := &s.t[p.mem.term]
	if !t.hasAck || p.disk.term != p.mem.term {
		return log{}, false
	}
	if t.acked.n < p.disk.n {
		return t.acked, true
	}
	return t.batch(p.disk), true
}

func (e *explorer) write(s state, i int, what string, change func(*log)) {
	p := &s.p[i]
	t := &s.t[p.mem.term]
	if at := slices.Index(t.sent[:], log{}); at >= 0 {
		change(&p.mem)
		p.mem.n++
		t.sent[at] = t.batch(p.mem)
		e.next(&s, what, i)
	}
}

// allowed is the highest second that a writer may know it can mark.
func (e *explorer) allowed(s *state, i int) uint8 {
	switch t := s.t[s.p[i].mem.term]; e.Bug {
	case "no-ceiling":
		return e.Seconds
	case "only-the-spare-notes":
		return max(e.Short, s.notes[3-t.writer-t.backup])
	}
	return min(e.Long, max(e.Short, slices.Min(s.notes[:])))
}

func (e *explorer) writer(s state, i int) {
	m := s.p[i].mem
	if m.end == 0 && m.mark < e.allowed(&s, i) {
		e.write(s, i, "raises the mark", func(l *log) { l.mark++ })
	}
	for sec := m.sealed + 1; sec <= m.mark; sec++ {
		if m.has&only(sec) == 0 {
			e.write(s, i, "appends a reading", func(l *log) { l.has |= only(sec) })
		}
	}
	if e.HandOver && m.end == 0 {
		e.write(s, i, "appends the end", func(l *log) { l.end = l.mark + 1 })
	}
	d, ok := durable(&s, i)
	if sec := m.sealed + 1; sec <= e.Seconds && ok {
		marked := sec <= d.mark || e.Bug == "seal-beyond-mark"
		synced := (m.has^d.has)&only(sec) == 0 || e.Bug == "seal-before-sync"
		if marked && synced {
			n := s
			l := &n.p[i].mem
			l.sealed, l.digests = sec, l.digests|l.has&only(sec)
			n.t[l.term].seals = log{sealed: l.sealed, digests: l.digests}
			if e.Bug == "seal-needs-no-backup" {
				e.frame(&n, l.digests, l.sealed)
			}
			e.next(&n, "seals", i)
		}
	}
	if e.Bug == "begin-before-ack" && m.end != 0 {
		d.end, ok = m.end, true
	}
	if ok && (d.has&^s.saved != 0 || d.end != 0 && d.end != s.begunAt) {
		if d.end != 0 && s.begunAt != 0 && d.end != s.begunAt {
			e.fail("the successor begins at two seconds")
		}
		s.saved |= d.has
		s.begunAt = max(s.begunAt, d.end)
		e.next(&s, "says saved, or begin", i)
	}
}

func (e *explorer) backup(s state, i int) {
	k := s.p[i].mem.term
	for _, l := range s.t[k].sent {
		if l != (log{}) && l.n > s.p[i].mem.n {
			n := s
			m := &n.p[i].mem
			m.n, m.has, m.mark, m.end = l.n, m.has|l.has, l.mark, l.end
			if e.Bug == "ack-before-sync" {
				n.t[k].acknowledge(*m)
			}
			e.next(&n, "takes a batch", i)
		}
	}
	if m, seals := &s.p[i].mem, s.t[k].seals; seals.sealed > m.sealed {
		m.sealed++
		m.digests |= seals.digests & only(m.sealed)
		e.frame(&s, m.digests, m.sealed)
		e.next(&s, "takes a seal, in memory", i)
	}
}

// propose has a member of the pair stop, and offer the spare its seals and the entries of its open seconds.
func (e *explorer) propose(s state, i int) {
	p := &s.p[i]
	t, side := &s.t[p.mem.term], p.role-writer
	if p.mem.term >= e.Switches || t.proposed[side] {
		return
	}
	if e.Bug == "switch-forgets-seals" {
		p.mem.sealed, p.mem.digests = p.disk.sealed, p.disk.digests
	}
	t.proposed[side], t.proposal[side] = true, p.mem
	t.proposal[side].has &^= through(p.mem.sealed)
	if e.Bug != "proposer-goes-on" {
		p.role = proposer
	}
	e.next(&s, "stops and proposes", i)
}

// vote has the spare of a term accept one proposal. It keeps what entries it has of the sealed seconds.
func (e *explorer) vote(s state, i int) {
	for k := range e.Switches {
		t := s.t[k]
		fresh := s.p[i].mem.term <= k || e.Bug == "votes-twice" && s.p[i].mem.term == k+1
		if !t.begun || station(i) == t.writer || station(i) == t.backup || !fresh {
			continue
		}
		for side, from := range []uint8{t.writer, t.backup} {
			if !t.proposed[side] || t.accepted[side] {
				continue
			}
			n, l := s, t.proposal[side]
			l.term = k + 1
			if e.Bug != "switch-cuts-the-log" {
				l.has |= s.p[i].mem.has & through(l.sealed)
			}
			n.t[k].accepted[side] = true
			n.t[k+1] = term{begun: true, writer: from, backup: station(i), inherited: l.sealed}
			n.p[i].role, n.p[i].mem = backup, l
			e.frame(&n, l.digests, l.sealed)
			e.next(&n, "accepts a proposal", i)
		}
	}
}
