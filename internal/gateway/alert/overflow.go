package alert

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/labels"
)

// A queue is in memory, and is saved whole at the coordinators, so it must be small. When it grows, the oldest episodes that the
// receiver has not heard of, and that have ended, go on the rule's Shelf. They come back a page at a time, ahead of what is newer.
// What stays in the queue is bounded by the number of queries: the alerts that fire, and the resolutions that the receiver awaits.

// maxPage is the most episodes on a page.
const maxPage = maxBatch

// A shelved is an episode on a page.
type shelved struct {
	Ended
	Query      string            `json:"query"`
	Name       string            `json:"name,omitempty"`
	Labels     map[string]string `json:"labels,omitempty"`
	Raised     State             `json:"raised"`
	At         time.Time         `json:"at"` // when its resolution was queued; its alert gets the same, so that neither is withdrawn alone
	BlindSince time.Time         `json:"blind_since,omitzero"`
}

type episodeID struct {
	query, alert string
	sinceMS      int64
}

func (e *Event) episodeID() episodeID { return episodeID{e.Query, e.alert, e.episode.SinceMS} }

// A queued is a notification that waits.
type queued struct {
	Event
	ticket
	key      uint64        // in a Batcher
	composed *Notification // in a Notifier
	tried    bool          // the receiver may have it
}

// shelve moves up to so many of the oldest episodes whose alert and resolution both wait to the shelf. The lock must be held.
func (c *courier) shelve(most int) {
	raised, heard, moved := map[episodeID]*queued{}, map[episodeID]bool{}, map[episodeID]bool{}
	var all []shelved
	for i := 0; i < len(c.waiting) && len(all) < most; i++ {
		e := c.waiting[i]
		switch id := e.episodeID(); {
		case e.tried || e.done:
			heard[id] = true
		case !e.resolves:
			raised[id] = e
		case raised[id] != nil && !heard[id] && !moved[id]:
			first, end := raised[id], Ended{e.alert, id.sinceMS, e.endMS, e.reason, true, e.state}
			all = append(all, shelved{end, e.Query, e.Name, maps.Collect(e.state.Labels.All()), first.state, e.at, first.blindSince})
			moved[id] = true
		}
	}
	for some := range slices.Chunk(all, maxPage) {
		text, _ := json.Marshal(some)
		c.Shelf.put(compressor().EncodeAll(text, nil))
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(e *queued) bool { return moved[e.episodeID()] })
}

// turnPage takes up the shelf's next page, if nothing is left of the last. Enqueue makes an event ready to wait.
func (c *courier) turnPage(enqueue func(Event) *queued) error {
	c.mu.Lock()
	left := len(c.page)
	if c.mu.Unlock(); left > 0 {
		return nil
	}
	if c.hasPage {
		c.Shelf.removeOldest(false)
	}
	if c.hasPage = false; c.Shelf.Empty() {
		return nil
	}
	text, err := c.Shelf.oldest()
	if err != nil {
		return c.noteUnread(err)
	}
	c.unread = 0
	var all []shelved
	if text, err = decompressor().DecodeAll(text, nil); err != nil || json.Unmarshal(text, &all) != nil {
		c.Shelf.all.log.Error("a file of alerts that waited for their webhook is damaged or gone", "rule", c.rule.ID)
	}
	var page []*queued
	for _, s := range all {
		s.Raised.Labels = labels.SetOf(s.Labels)
		s.State.Labels = s.Raised.Labels
		alert := enqueue(Event{s.Query, s.Name, transition{s.Alert, Episode{s.SinceMS, true}, s.Raised, 0, byTraffic}})
		end := enqueue(Event{s.Query, s.Name, transition{s.Alert, Episode{s.SinceMS, true}, s.State, s.EndMS, s.Reason}})
		alert.at, end.at, alert.blindSince = s.At, s.At, s.BlindSince
		page = append(page, alert, end)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.page, c.hasPage = page, true
	return nil
}

// noteUnread leaves a page to the next process if it cannot be read for long, so that it holds up no newer alert.
func (c *courier) noteUnread(err error) error {
	const tries = 5
	if c.unread++; c.unread < tries {
		return err
	}
	c.Shelf.all.log.Error("some alerts that wait for their webhook cannot be read until a restart", "rule", c.rule.ID, "error", err)
	c.Shelf.removeOldest(true)
	c.unread = 0
	return nil
}

// inTurn returns what may be posted now, in order. The lock must be held.
// While the shelf has pages, that is the oldest, after the earlier episodes of the same alerts.
func (c *courier) inTurn() (turn []*queued) {
	if c.Shelf.Empty() {
		return c.waiting
	}
	first := map[episodeID]int64{}
	for _, e := range slices.Backward(c.page) {
		first[episodeID{query: e.Query, alert: e.alert}] = e.episode.SinceMS
	}
	for _, e := range c.waiting {
		if e.episode.SinceMS < first[episodeID{query: e.Query, alert: e.alert}] {
			turn = append(turn, e)
		}
	}
	return append(turn, c.page...)
}

// dropDone must be called with the lock held.
func (c *courier) dropDone() {
	done := func(e *queued) bool { return e.done }
	c.page, c.waiting = slices.DeleteFunc(c.page, done), slices.DeleteFunc(c.waiting, done)
}

// Idle reports whether nothing waits.
func (c *courier) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.waiting, func(e *queued) bool { return !e.done }) && c.Shelf.Empty()
}
