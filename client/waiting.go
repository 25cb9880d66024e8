package client

import (
	"cmp"
	"slices"
	"time"
)

// A waitingList is a route's attempts that wait for a station, for their pause to end, for room in a window, or for the budget.
// It is long just when the cluster is short of time, and it is looked at many times a second. So a look does next to nothing for an attempt that cannot go.
type waitingList struct {
	attempts []*attempt
	ordered  int // how many of the first have their priority, and are in order
}

// compare orders the attempts that wait. A resend keeps its submission's place, since behind a backlog it could wait until it is given up.
func (a *attempt) compare(other *attempt) int {
	if a.priority != other.priority {
		return cmp.Compare(a.priority, other.priority)
	}
	return cmp.Or(a.began.Compare(other.began), cmp.Compare(min(other.tries, 1), min(a.tries, 1)))
}

func (w *waitingList) add(a *attempt) { w.attempts = append(w.attempts, a) }

// order gives the new attempts their priorities, and merges them with the others.
func (w *waitingList) order(priority func(*attempt) int64) {
	added := slices.Clone(w.attempts[w.ordered:])
	for _, a := range added {
		a.priority = priority(a)
	}
	slices.SortStableFunc(added, (*attempt).compare)
	end := w.ordered
	for i, a := range slices.Backward(added) {
		at, _ := slices.BinarySearchFunc(w.attempts[:end], a, func(old, a *attempt) int { return cmp.Or(old.compare(a), -1) })
		copy(w.attempts[at+i+1:], w.attempts[at:end])
		w.attempts[at+i], end = a, at
	}
	w.ordered = len(w.attempts)
}

// lookAtAll renews every priority, offers every attempt to send in that order, and removes those that it takes.
func (w *waitingList) lookAtAll(priority func(*attempt) int64, send func(*attempt) bool) {
	w.ordered = 0
	w.order(priority)
	w.remove(send)
}

// look is a cheaper lookAtAll, which keeps the priorities. It does not offer the attempts that are pausing. Once an attempt has been
// refused, it does not offer those that go like it (see goesLike) and are at least as large, since they would be refused too.
func (w *waitingList) look(now time.Time, priority func(*attempt) int64, send func(*attempt) bool) {
	w.order(priority)
	var refused []*attempt // the smallest of each kind
	w.remove(func(a *attempt) bool {
		kind := slices.IndexFunc(refused, a.goesLike)
		switch {
		case kind >= 0 && len(a.indexes) >= len(refused[kind].indexes), now.Before(a.notBefore):
		case send(a):
			return true
		case kind >= 0:
			refused[kind] = a
		default:
			refused = append(refused, a)
		}
		return false
	})
}

func (w *waitingList) remove(sent func(*attempt) bool) {
	w.attempts = slices.DeleteFunc(w.attempts, sent)
	w.ordered = len(w.attempts)
}

// goesLike reports whether two attempts go to the same station, under the same limits.
func (a *attempt) goesLike(other *attempt) bool {
	return a.notAt == other.notAt && a.scouts == other.scouts && a.charged == other.charged && (a.priority == 0) == (other.priority == 0)
}
