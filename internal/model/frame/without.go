package frame

// Without returns the share less the readings of an earlier state of it. It reports
// false unless the share has all of those, in the same order.
func (s *Share) Without(part *Share) (rest Share, ok bool) {
	rest = Share{Cell: s.Cell, Slots: s.Slots}
	if n := len(s.Speeds); n == len(part.Speeds) && (n == 0 || &s.Speeds[0] == &part.Speeds[0]) {
		return rest, true
	}
	next := 0
	for i, speed := range s.Speeds {
		if next < len(part.Speeds) && part.Speeds[next] == speed && part.X[next] == s.X[i] && part.Y[next] == s.Y[i] {
			next++
		} else {
			rest.Speeds, rest.X, rest.Y = append(rest.Speeds, speed), append(rest.X, s.X[i]), append(rest.Y, s.Y[i])
		}
	}
	return rest, next == len(part.Speeds)
}
