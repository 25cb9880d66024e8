package kafka

import (
	"math"
	"sync"
	"time"
)

// assignment is the partitions that the group has given to a source, and how well it keeps up with each. It is safe for concurrent use.
type assignment struct {
	mu         sync.Mutex
	partitions map[topicPartition]*progress
	quality    map[string]quality // by topic
}

// quality counts a topic's recent readings, and the bad ones among them.
type quality struct {
	all, bad float64
	at       time.Time
}

// Readings count as recent for about recentFor, and the last recentReadings always do.
const recentFor, recentReadings = 5 * time.Second, 100

func (q quality) with(good, bad int, now time.Time) quality {
	added := float64(good + bad)
	kept := min(1, max(math.Exp(-now.Sub(q.at).Seconds()/recentFor.Seconds()), (recentReadings-added)/max(q.all, 1)))
	return quality{kept*q.all + added, kept*q.bad + float64(bad), now}
}

// isPoor reports whether at least a tenth of the recent readings are bad, counting no fewer than recentReadings in all. So a few bad
// messages cannot mark a quiet topic as poor for good.
func (q quality) isPoor() bool { return 10*q.bad >= max(q.all, recentReadings) }

// progress is how far the live reader has come in one partition.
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
				delete(a.quality, topic) // They may have been that partition's.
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

// noteReadings takes how many readings a fetch had, and how many were bad.
func (a *assignment) noteReadings(topic string, good, bad int, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.quality == nil {
		a.quality = map[string]quality{}
	}
	a.quality[topic] = a.quality[topic].with(good, bad, now)
}

// keepsUp is called at each look with a partition's present end, and reports whether its lease may be renewed. That needs the live reader
// to have reached the end that an earlier look found, without passing over any messages, and the topic not to be poor.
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
	read := !p.passedOver && !a.quality[of.topic].isPoor()
	p.owed, p.passedOver = end, false
	return read
}
