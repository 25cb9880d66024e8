package kafka

import "sync"

// assignment is the partitions that the group has given to a source, and how well it keeps up with each. It is safe for concurrent use.
type assignment struct {
	mu         sync.Mutex
	partitions map[topicPartition]*progress
	bad        map[string]int // of each topic, the messages since the last that had a reading
}

// After so many bad messages in a row, a topic cannot be read. Fewer may be strays, which must not mark a quiet one for good.
const badInARow = 10

// progress is that of the live reader in one partition.
type progress struct {
	known      bool  // there has been a fetch or a look
	reached    int64 // an offset
	owed       int64 // the end at an earlier look
	passedOver bool  // since then, it has moved on without sending
}

func (a *assignment) set(partitions map[string][]int32, has bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.partitions == nil {
		a.partitions = map[topicPartition]*progress{}
	}
	for topic, numbers := range partitions {
		for _, number := range numbers {
			if of := (topicPartition{topic, number}); has {
				a.partitions[of] = &progress{}
			} else {
				delete(a.partitions, of)
				delete(a.bad, topic) // They may have been that partition's.
			}
		}
	}
}

func (a *assignment) has(of topicPartition) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.partitions[of] != nil
}

// reach notes where a fetch has brought the live reader.
func (a *assignment) reach(of topicPartition, offset int64, passedOver bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.partitions[of]; p != nil {
		p.known, p.reached, p.passedOver = true, offset, p.passedOver || passedOver
	}
}

// noteMessages takes how many of a fetch's messages had readings, and how many had only errors.
func (a *assignment) noteMessages(topic string, good, bad int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bad == nil {
		a.bad = map[string]int{}
	}
	if a.bad[topic] += bad; good > 0 {
		a.bad[topic] = 0
	}
}

// keepsUp takes a partition's present end, and reports whether the live reader has read its way to an earlier one.
func (a *assignment) keepsUp(of topicPartition, end int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.partitions[of]
	if p == nil {
		return false
	}
	if !p.known { // A reader that starts at the end of a quiet partition gets no fetch.
		p.known, p.reached = true, end
	}
	if p.reached < min(p.owed, end) {
		return false
	}
	read := !p.passedOver && a.bad[of.topic] < badInARow
	p.owed, p.passedOver = end, false
	return read
}
