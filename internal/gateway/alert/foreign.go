package alert

// Gateways that got different answers during a fault have different episodes, and a receiver has heard of them all.
// So each gateway adopts the episodes that another has saved, and resolves them like its own, in case that one is gone by then.

// Foreign is what a state knows of other gateways' episodes of one alert.
type Foreign struct {
	Episode          // that fires beside this gateway's own, or without one
	ResolvedMS int64 `json:"resolved_ms,omitempty"` // when the newest episode that this gateway has resolved began
}

// A Lapse is a gap in a gateway's answers since the newest breach of a speed alert that fires. The alert may have ended in it.
type Lapse struct {
	AfterMS int64 `json:"after_ms"`        // the end of the last window before it
	Ended   bool  `json:"ended,omitempty"` // another gateway has saved a later state, without the alert
}

// learnOfEnd notes that another gateway had no speed alert at some time.
func (l *Lapse) learnOfEnd(atMS int64) { l.Ended = l.Ended || l.AfterMS != 0 && atMS > l.AfterMS }

// A track points to the parts of a state that are about one alert.
type track struct {
	own     *Episode
	foreign *Foreign
}

// alertNames are in the order of tracks.
var alertNames = [...]string{SpeedAlert, NoDataAlert}

func (s *State) tracks() [2]track {
	return [...]track{{&s.Speed, &s.ForeignSpeed}, {&s.Data, &s.ForeignData}}
}

// firing returns the episodes that fire, the older first. The rest are zero.
func (t track) firing() (both [2]Episode) {
	for i, e := range [...]Episode{*t.own, t.foreign.Episode} {
		if e.Firing {
			both[i] = e
		}
	}
	if both[0].SinceMS > both[1].SinceMS {
		both[0], both[1] = both[1], both[0]
	}
	return both
}

// after notes which episodes have been resolved since an earlier state, so that they are not adopted again.
func (s State) after(earlier State) State {
	now := s.tracks()
	for i, was := range earlier.tracks() {
		resolved, firing := was.foreign.ResolvedMS, now[i].firing()
		for _, e := range was.firing() {
			if e != firing[0] && e != firing[1] {
				resolved = max(resolved, e.SinceMS)
			}
		}
		now[i].foreign.ResolvedMS = resolved
	}
	if !s.speedFires() {
		s.Lapse = Lapse{}
	}
	return s
}

// adopt takes over the episodes of a saved state that is no newer. It resolves at once those that it knows to be over.
func (r *Rule) adopt(s, saved State) (State, []transition) {
	if saved.EndMS > s.EndMS || saved.FirstKey != s.FirstKey {
		return s, nil
	}
	if saved.Lapse.Ended {
		saved.Speed, saved.ForeignSpeed = Episode{}, Foreign{}
	}
	_, below := r.limit()
	mayHideJam := below && s.Last.lacksReadings()
	if r.Repeats() { // Its receiver goes by labels and not by ids, so only a jam that this gateway cannot see matters.
		if s.speedFires() || !mayHideJam && s.Last != Missing {
			return s, nil
		}
		saved.Data, saved.ForeignData = Episode{}, Foreign{}
	}
	with := s
	mine := with.tracks()
	for i, theirs := range saved.tracks() {
		for _, e := range theirs.firing() {
			switch t := mine[i]; {
			case e.SinceMS <= t.foreign.ResolvedMS || e == *t.own || t.foreign.Firing:
			case t.own.SinceMS != 0 && !t.own.Firing: // which then never fires under an id of its own
				*t.own = e
			default:
				t.foreign.Episode = e
			}
		}
	}
	if s.Speed.SinceMS == 0 && with.ForeignSpeed != s.ForeignSpeed {
		with.takeBreach(&saved)
	}
	if with.ForeignSpeed != s.ForeignSpeed {
		with.Lapse = Lapse{} // What has ended was another episode.
	}
	settled := with
	settled.endForeign(s.Last == Clear, s.Last != Missing && !(mayHideJam && with.speedFires()))
	return settled.after(with), append(transitions(s, with), transitions(with, settled)...)
}

// takeBreach copies what another state says of its newest breach.
func (s *State) takeBreach(other *State) {
	s.Value, s.Standstill, s.LimitMPS = other.Value, other.Standstill, other.LimitMPS
	s.CutoffMS, s.Final = other.CutoffMS, other.Final
}

func (s *State) endForeign(speed, data bool) {
	if speed {
		s.ForeignSpeed.Episode = Episode{}
	}
	if data {
		s.ForeignData.Episode = Episode{}
	}
}

// NoteEnd returns the state with another gateway's word, if any, that its speed alert has ended. It raises and resolves nothing.
func (r *Rule) NoteEnd(s, saved State) State {
	if saved.FirstKey == s.FirstKey && !saved.speedFires() {
		s.Lapse.learnOfEnd(saved.EndMS)
	}
	return r.noteNext(s, saved)
}

// noteNext puts the jam that another gateway has saved in the place of one that is known to have ended, if the receiver goes by labels.
// That has had the end from the other, and would now take it for the end of the later jam.
func (r *Rule) noteNext(s, saved State) State {
	next := saved.tracks()[0].firing()[1]
	if s.Lapse.Ended && !saved.Lapse.Ended && saved.FirstKey == s.FirstKey && next.SinceMS > s.Lapse.AfterMS && r.Repeats() {
		s.Speed, s.ForeignSpeed.Episode, s.Lapse = next, Episode{}, Lapse{AfterMS: saved.EndMS}
		s.takeBreach(&saved)
	}
	return s
}

// Adopt returns the state with the episodes that another gateway has saved, and the notifications that lead there.
func (r *Rule) Adopt(s, saved State) (State, []Notification) {
	s, changes := r.adopt(r.NoteEnd(s, saved), saved)
	return s, r.notificationsOf(changes)
}

// NoteEnds is like NoteEnd, for each match of a shard.
func (m *Matches) NoteEnds(i int, record []byte) {
	progress, states := decodeShard(record, true)
	m.noteEnds(&m.shards[i], progress, states)
}

func (m *Matches) noteEnds(s *shard, progress Progress, states map[string]Saved) (done bool) {
	done = true
	for id, x := range s.matches {
		if saved := states[id]; x.speedFires() && !saved.speedFires() {
			atMS := max(saved.EndMS, progress.ThroughMS)
			x.Lapse.learnOfEnd(atMS)
			done = done && atMS <= x.EndMS
		} else if x.Lapse.Ended {
			m.count(x, -1)
			x.State = m.rule.noteNext(x.State, saved.State)
			m.count(x, 1)
		}
	}
	return done
}

// Adopt takes over the episodes in a shard's record. It reports false if the record tells of windows that it has yet to evaluate.
func (m *Matches) Adopt(i int, record []byte) (events []Event, done bool) {
	s := &m.shards[i]
	progress, states := decodeShard(record, true)
	done, s.trails = m.noteEnds(s, progress, states), false
	for id, saved := range states {
		x := s.matches[id]
		if x == nil {
			continue
		}
		s.trails = s.trails || saved.EndMS > x.EndMS && (len(saved.Ended) > 0 || len(transitions(x.State, saved.State)) > 0)
		var changes []transition
		m.count(x, -1)
		if x.State, changes = m.rule.adopt(x.State, saved.State); len(changes) > 0 {
			x.stirredMS, s.ChangedMS = x.EndMS, max(s.ChangedMS, x.EndMS)
		}
		m.count(x, 1)
		events, done = x.events(events, id, changes), done && saved.EndMS <= x.EndMS
	}
	return events, done
}

// Trails reports whether the record that was last given to Adopt has news of windows that are still to be evaluated.
func (m *Matches) Trails(i int) bool { return m.shards[i].trails }
