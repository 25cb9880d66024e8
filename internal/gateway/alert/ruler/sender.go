package ruler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/platform/node"
)

// A rule has one post in flight, and makes the next only once the success of that one is committed. A post has at most one notification of
// each alert. So after any fault only an alert's newest notification is repeated, and none is overtaken.

const (
	maxList      = 1000
	maxListBytes = 1 << 20 // each notification repeats its labels, and all rules may post at once
	digestEvery  = time.Second

	firstRetry, longestRetry = 500 * time.Millisecond, 30 * time.Second

	// Alertmanager ends an alert at its endsAt. So each that fires is posted again every repeatEvery, with an end of lastsFor later.
	repeatEvery, lastsFor = time.Minute, 4 * time.Minute
	// The other gateways repeat the firing alerts too, once they have seen no checkpoint for ownerlessAfter.
	ownerlessAfter = 90 * time.Second
	// catchUpTime is how long a gateway needs after a pause to judge the windows that it has missed.
	catchUpTime = 10 * time.Second

	noLeaderAfter = 15 * time.Second
	// A notice of what was missed waits until no more has been added for missedSettles. A rule that goes on missing windows
	// posts one in each noticeEvery.
	missedSettles, noticeEvery = 3 * time.Second, time.Minute
	// A rule posts only after the rule that it replaced has finished posting, or after predecessorWait.
	predecessorWait = 90 * time.Second

	maxFailureBytes = 300
)

// sending is the state of a rule's webhook.
type sending struct {
	format                         string
	sent                           []int64 // as in progress
	failure                        string
	progressChanged, progressSaved int

	posting    bool
	nextPost   time.Duration
	pause      time.Duration // after the last failure
	nextRepeat time.Duration
	repeats    []*match // whose speed alerts have yet to be repeated
	warns      bool     // of all rules with its webhook, it is the one to say that no coordinator leads
	noLeader   bool     // that notice is yet to be posted

	noticeAt, noticeBy time.Duration // when the notice of what was missed is due, and how far that can be put off
	nextNotice         time.Duration
}

// An alertName tells the alerts of one rule apart. Each has one episode after another.
type alertName struct{ alert, query string }

func (w *rule) nameOf(e *entry) alertName {
	if e.Queries > 0 {
		return alertName{alert: e.Alert}
	}
	return alertName{e.Alert, e.Key()}
}

func (w *rule) startSending() {
	w.format, w.sent = w.Format(), make([]int64, len(w.shards))
}

func (w *rule) applyProgress(p *progress) {
	copy(w.sent, p.Sent)
	w.failure = p.Failure
	if w.retiredMS != 0 {
		w.retiredMS = cmp.Or(p.RetiredMS, w.retiredMS)
	}
	for i, s := range w.shards {
		s.tail, s.lastSeq = after(s.tail, w.sent[i]), max(s.lastSeq, w.sent[i])
	}
}

func (w *rule) owes() bool { return slices.ContainsFunc(w.shards, (*shard).owes) }

func (w *rule) busy() bool {
	return w.posting || w.removing || slices.ContainsFunc(w.shards, func(s *shard) bool { return s.paging })
}

// digests reports whether each post is one message for people, of which the receiver takes one a second.
func (w *rule) digests() bool { return w.format == api.SlackFormat && w.WatchesMany() }

// send starts a rule's next post, if it has one. It returns when to try again, unless a tick or a reply will do.
func (r *Ruler) send(now node.Now, w *rule) (wake time.Duration) {
	switch {
	case w.Webhook == "" || w.posting:
	case now.Mono < w.nextPost:
		return w.nextPost
	case w.noLeader && r.toldOfNoLeader:
		notice := w.NoLeaderNotice(r.Config.Gateway, r.noLeaderSinceMS)
		r.post(w, []*alert.Notification{notice}, func(node.Now) { w.noLeader = false }, nil)
	case r.mayDeliver(now, w) && (r.postMissed(now, w) || r.postEntries(now, w)):
	case w.format == api.AlertmanagerFormat:
		r.repeat(now, w)
	case w.failure != "" && !w.owes(): // What failed was a notice, which is no longer due.
		w.setFailure("")
	}
	return never
}

// mayDeliver reports whether a rule owes notifications that this gateway may post now: it is the owner, the last post's progress is
// committed, and no earlier rule with the same id and webhook has yet to finish.
func (r *Ruler) mayDeliver(now node.Now, w *rule) bool {
	waitsFor := func(old *rule) bool {
		return old.CreatedMS < w.CreatedMS && old.Webhook == w.Webhook && old.owes() && r.seen.millis-old.retiredMS < predecessorWait.Milliseconds()
	}
	return r.term != 0 && w.progressSaved == w.progressChanged && w.owes() && now.Mono >= r.settlesAt && !slices.ContainsFunc(r.byID[w.ID], waitsFor)
}

// post calls the webhook. The shards' first entries are left alone meanwhile.
func (r *Ruler) post(w *rule, list []*alert.Notification, taken func(node.Now), shards []*shard) {
	w.posting = true
	for _, s := range shards {
		s.posting = true
	}
	expires := time.UnixMilli(max(r.seen.millis, r.lastRun.Wall)).Add(lastsFor)
	r.env.Post(w.Webhook, webhook.Encode(w.format, list, expires), func(now node.Now, err error) {
		if r.byKey[w.key] != w {
			return // of an earlier term
		}
		w.posting = false
		for _, s := range shards {
			s.posting = false
		}
		failure := ""
		if err != nil {
			w.pause = min(max(2*w.pause, firstRetry), longestRetry)
			w.nextPost, failure = now.Mono+w.pause, fmt.Sprintf("%.*s", maxFailureBytes, err)
		} else {
			w.pause = 0
			taken(now)
		}
		if w.digests() {
			w.nextPost = max(w.nextPost, now.Mono+digestEvery)
		}
		w.setFailure(failure)
	})
}

func (w *rule) setFailure(failure string) {
	if w.ruler.term != 0 && failure != w.failure {
		w.failure = failure
		w.progressChanged++
	}
}

// postEntries posts the oldest entries that are committed. It reports whether there are any.
func (r *Ruler) postEntries(now node.Now, w *rule) bool {
	r.readPages(now, w)
	ready := slices.DeleteFunc(slices.Clone(w.shards), func(s *shard) bool {
		return len(s.first()) == 0 || s.first()[0].Seq > s.savedSeq || s.savedVersion < s.droppedVersion || s.paging
	})
	if len(ready) == 0 || !r.confirmed(now) {
		return len(ready) > 0 && r.unanswered < noLeaderAfter
	}
	var list []*alert.Notification
	posted, taken, named := slices.Clone(ready), make([]int, len(w.shards)), map[alertName]bool{}
	next := func(s *shard) *entry { return s.first()[taken[s.index]] }
	sent := slices.Clone(w.sent)
	for bytes := 0; len(ready) > 0 && len(list) < maxList && bytes < maxListBytes; {
		s := slices.MinFunc(ready, func(a, b *shard) int { return cmp.Compare(next(a).TimeMS(), next(b).TimeMS()) })
		e := next(s)
		n := w.Notification(&e.Event)
		list, bytes = append(list, n), bytes+n.Size()
		named[w.nameOf(e)], sent[s.index] = true, e.Seq
		taken[s.index]++
		if taken[s.index] == len(s.first()) || next(s).Seq > s.savedSeq || named[w.nameOf(next(s))] && !w.digests() {
			ready = slices.DeleteFunc(ready, func(other *shard) bool { return other == s })
		}
	}
	r.post(w, list, func(now node.Now) {
		w.sent = sent
		w.progressChanged++
		for _, s := range posted {
			if taken[s.index] > 0 {
				s.forgetSent(now)
			}
		}
	}, posted)
	return true
}

// readPages reads the pages that are next. While the webhook fails or memory is short, one will do.
func (r *Ruler) readPages(now node.Now, w *rule) {
	hasOne := slices.ContainsFunc(w.shards, func(s *shard) bool { return s.head != nil || s.paging })
	for _, s := range w.shards {
		if len(s.pages) == 0 || s.head != nil || now.Mono < s.readAt {
			continue
		}
		if from := r.placeOfPage(s); r.mayCallStore(now, s, from, from.reads) && (!hasOne || w.failure == "" && r.queued < r.room()/2) {
			r.readPage(s)
			hasOne = true
		}
	}
}

// putOffNotice has the notice of what was missed wait for more.
func (w *rule) putOffNotice(now node.Now) {
	w.noticeBy = cmp.Or(w.noticeBy, now.Mono+noticeEvery)
	w.noticeAt = min(now.Mono+missedSettles, w.noticeBy)
}

// postMissed posts one notice of all that the rule's shards have missed, once that is committed. It reports whether one is due.
func (r *Ruler) postMissed(now node.Now, w *rule) bool {
	if now.Mono < w.noticeAt || now.Mono < w.nextNotice && w.retiredMS == 0 { // The rule that has replaced a retired one waits for it.
		return false
	}
	var all alert.Missed
	parts := make([]alert.Missed, len(w.shards))
	for i, s := range w.shards {
		if s.missedVersion > s.savedVersion {
			return false
		}
		all, parts[i] = all.With(s.missed), s.missed
	}
	if all == (alert.Missed{}) || !r.confirmed(now) {
		return false
	}
	r.post(w, []*alert.Notification{w.MissedNotice(all)}, func(now node.Now) {
		w.noticeBy, w.nextNotice = 0, now.Mono+noticeEvery
		for i, s := range w.shards {
			if parts[i] != (alert.Missed{}) {
				s.missed, s.missedVersion = s.missed.Without(parts[i]), s.saveWithin(now, 0)
			}
		}
	}, nil)
	return true
}

// warnOfNoLeader has each webhook told once that new alerts wait. Alertmanager is told again with each repeat.
func (r *Ruler) warnOfNoLeader() {
	if r.unanswered < noLeaderAfter || r.toldOfNoLeader {
		return
	}
	r.Log.Warn("new alerts wait, since no coordinator answers")
	r.toldOfNoLeader, r.noLeaderSinceMS = true, r.seen.millis-r.unanswered.Milliseconds()
	told := map[[2]string]bool{}
	for _, w := range r.rules {
		receiver := [2]string{w.Webhook, w.format}
		w.warns = !told[receiver] && w.retiredMS == 0
		w.noLeader, told[receiver] = w.warns, told[receiver] || w.warns
	}
}

// repeat posts Alertmanager the alerts that are committed as firing, and that still fire by this gateway's own judgement.
func (r *Ruler) repeat(now node.Now, w *rule) {
	if len(w.repeats) == 0 && now.Mono < w.nextRepeat || w.retiredMS != 0 || !r.mayRepeat(now) {
		return
	}
	var list []*alert.Notification
	if len(w.repeats) == 0 {
		for _, s := range w.shards {
			w.repeats = append(w.repeats, s.sorted(func(x *match) bool { return x.Speed.Firing })...)
		}
		for _, o := range w.outages.Open {
			if (o.raising == nil || o.raising.Seq <= w.shards[0].savedSeq) && w.counts[api.NoData] > 0 {
				list = append(list, w.Notification(&o.Event))
			}
		}
	}
	n := 0
	for bytes := 0; n < len(w.repeats) && len(list) < maxList && bytes < maxListBytes; n++ {
		if x := w.repeats[n]; x.Speed.Firing && x.raisedSeq <= w.shardOf(x.Key()).savedSeq {
			list = append(list, w.Notification(new(x.Raising(alert.SpeedAlert, x.Subject))))
			bytes += list[len(list)-1].Size()
		}
	}
	rest := w.repeats[n:]
	w.repeats, w.nextRepeat = nil, 0 // so that it starts again after a failure
	taken := func(now node.Now) {
		w.repeats, w.nextRepeat, w.noLeader = rest, now.Mono+repeatEvery, w.warns && len(rest) == 0
	}
	if len(list) == 0 {
		taken(now)
		if !w.owes() {
			w.setFailure("")
		}
		return
	}
	r.post(w, list, taken, nil)
}

// mayRepeat reports whether this gateway knows what fires: as the owner, or from fresh answers while no owner is heard of.
func (r *Ruler) mayRepeat(now node.Now) bool {
	current := !r.seen.isolated && now.Mono-r.awakeSince > catchUpTime
	if r.term == 0 {
		return current && now.Mono-r.checkpointAt > ownerlessAfter
	}
	return r.confirmed(now) || current && r.unanswered > noLeaderAfter
}
