package ledger

import "errors"

// A frame names no vehicles, so two logs of a second may give the same frame and yet have saved different readings: the log of a
// writer that was replaced before its last entries were durable, and its successor's. A lookup in the wrong log would call a
// saved reading late, or the reverse.
//
// So each writer but an epoch's first logs its term before it adds readings to a second, and the digest covers the newest such
// term. Two logs with one digest then have their last readings from one writer, so the readings of one are a prefix of the
// other's. Since both give the same frame, the longer log's further readings are all repeats.
//
// With a late_s, the digest covers all entries anyway.

// NoteTerm logs the writer's term in the second, if that is needed. It must succeed before the writer adds readings, and reports
// false if the log has no room.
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
