package ledger

import "errors"

// A frame names no vehicles, so two logs of a second may give the same frame and yet have saved different readings: those of a writer
// that was replaced before its last entries were durable, and of its successor. So each writer but an epoch's first logs its term
// before it adds readings to a second, and the digest covers the newest such term. Two logs with one digest then have their last readings
// from one writer, so the readings of one are the beginning of the other's. Since they count alike, the rest are repeats.
//
// With a late_s, the digest covers all entries anyway.

// NoteTerm must succeed before a writer adds readings to the second. It reports false if the log has no room.
func (s *Second) NoteTerm(term uint32, log Log) bool {
	if term == s.term || len(s.group.later) > 0 {
		return true
	}
	ok := s.log(log, le.AppendUint32([]byte{termEntry}, term))
	if ok {
		s.term = term
	}
	return ok
}

func (s *Second) replayTerm(body []byte) error {
	if len(body) != 4 {
		return errors.New("its term is malformed")
	}
	s.term = le.Uint32(body)
	return nil
}
