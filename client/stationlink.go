package client

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"
)

const (
	// redialPause is the least time between attempts to reach a station.
	redialPause = 250 * time.Millisecond
	// A station that takes longer than this to accept a connection does not keep the next one from being dialled.
	dialPatience = time.Second
	// A station that falls silent or answers Unknown is avoided for this long, or until it gives a better answer.
	avoidSpan = 10 * time.Second
	// For this long after a station has shed a part of a batch, it is taken to be busy rather than broken. Another station
	// would have to forward the same readings to the same groups, which costs more just when there is no room.
	busySpan = 5 * time.Second
	// For this long after a station has saved a reading, what it leaves Unknown of a resend is taken to be the trouble of that reading's group.
	savingSpan = 5 * time.Second
	// A reading that is not live is sent so many times to a writer that saves others. Then the sender doubts that it knows the writer.
	triesAtWriter = 8
	// Once mostAvoided stations are avoided, they probably share one trouble, so a scout is tried instead of the next station.
	mostAvoided = 3
	// A token counts as invalid once mostRefusals stations have refused it, unless some station has accepted it.
	mostRefusals = 5
)

// A stationLink is a route's stream to one station. The sender's lock guards it.
type stationLink struct {
	url        string
	stream     *Stream
	uplink     *uplink // of that stream
	unacked    map[*attempt]bool
	window     backlogWindow
	avoidUntil time.Time
	busyUntil  time.Time
	savedAt    time.Time // when it last saved a reading
	dismissed  bool      // it was the scout, and has not been needed since
	silences   int       // how many times SendOptions.Silence has passed since the last ack

	dialling  bool
	dialledAt time.Time
	failure   error // of the last dial
}

func (l *stationLink) isConnected() bool { return l.stream != nil && l.stream.Err() == nil }

func (l *stationLink) isSaving(now time.Time) bool { return now.Sub(l.savedAt) < savingSpan }

// noteAck updates what is known of the station from a batch's ack. live says that the batch was a first try of readings that could still be
// saved. A station that leaves a whole batch Unknown is avoided. But if the batch was not live and the station is busy or is saving other
// readings, it is not, since that says nothing of how it does with live readings.
func (l *stationLink) noteAck(now time.Time, statuses []ReadingStatus, live bool) {
	l.silences = 0
	if live && slices.Contains(statuses, Shed) && slices.Contains(statuses, Saved) {
		l.busyUntil = now.Add(busySpan)
	}
	if slices.ContainsFunc(statuses, func(s ReadingStatus) bool { return s.Plain() == Saved }) {
		l.savedAt = now
	}
	if slices.ContainsFunc(statuses, func(s ReadingStatus) bool { return s != Unknown }) {
		l.avoidUntil = time.Time{}
	} else if live || now.After(l.busyUntil) && !l.isSaving(now) {
		l.avoidUntil = now.Add(avoidSpan)
	}
}

// pick returns the first station that works, or failing that the first that is connected, or nil. It returns notAt only if
// there is no other. It keeps one more station connected than it needs, so that no dial delays a change of station.
func (r *route) pick(now time.Time, notAt *stationLink) *stationLink {
	var working, avoided, last *stationLink
	candidates, avoidedCount := 0, 0
	for _, l := range r.links {
		l.dismissed = false
		switch {
		case !l.isConnected():
			r.dial(now, l)
			if l.dialling && l.failure == nil && now.Sub(l.dialledAt) < dialPatience {
				candidates++
			}
		case l == notAt:
			last = l
			candidates++
		case now.Before(l.avoidUntil):
			avoided = cmp.Or(avoided, l)
			avoidedCount++
		default:
			working = cmp.Or(working, l)
			candidates++
		}
		if candidates == 2 || avoidedCount == mostAvoided {
			break
		}
	}
	if working == nil && avoidedCount == mostAvoided {
		working = r.pickScout(now, notAt)
	}
	picked := cmp.Or(working, avoided, last)
	if picked != nil && picked.stream == nil { // It was the scout, which has just been replaced.
		return r.pick(now, notAt)
	}
	return picked
}

// staysAtWriter reports whether a resend should go to the same station that has just failed it. It should if it is not live, and the
// station is its group's writer and is saving other readings: any other station would only forward it there. After triesAtWriter tries it
// goes elsewhere, in case the writer has changed.
func (r *route) staysAtWriter(now time.Time, next *attempt, link *stationLink) bool {
	return r != r.own && len(r.links) > 0 && link == r.links[0] && link.isSaving(now) && next.newest < r.liveFrom(now) && next.tries < triesAtWriter
}

// pickFor is pick for an attempt. An attempt that keeps failing tries the scout too, since stations that save other readings are not
// avoided. While a writer's route has no station that is connected, it borrows the stations of the sender's own route.
func (r *route) pickFor(now time.Time, a *attempt) *stationLink {
	if a.scouts {
		if l := r.pickScout(now, a.notAt); l != nil {
			return l
		}
	}
	if l := r.pick(now, a.notAt); l != nil || r == r.own {
		return l
	}
	return r.own.pickFor(now, a)
}

// dial starts to connect, unless that was just tried.
func (r *route) dial(now time.Time, l *stationLink) {
	if l.dialling || now.Sub(l.dialledAt) < redialPause || r.fatal != nil {
		return
	}
	l.dialling = true
	l.dialledAt = now
	options := r.options
	options.cluster = r.cluster
	go func() {
		stream, err := dialStream(r.ctx, l.url, options, func() { r.hedge(l) })
		r.lock()
		defer r.unlock()
		l.dialling = false
		l.stream, l.uplink, l.failure = stream, new(uplink), err
		l.avoidUntil = time.Time{}
		if stream != nil {
			r.learnGraces(stream.header)
			l.uplink.roundTrip = min(stream.handshake, longestRoundTrip)
		}
		r.cause = cmp.Or(err, r.cause)
		if RefusesToken(err) {
			r.cause = errors.New(err.Error()) // so that a caller does not take it for the whole cluster's word
		}
		switch {
		case RefusesToken(err) && r == r.own && r.tokenIsRefused():
			r.fail(err)
		case stream != nil && r.fatal != nil:
			stream.fail(r.fatal)
		case stream != nil && !slices.Contains(r.links, l):
			stream.fail(net.ErrClosed)
		case stream != nil && r != r.own && r.places.Load() == nil:
			r.beginRouting()
		case len(r.waiting.attempts) > 0 && r.pick(time.Now(), nil) != nil:
			r.sendWaiting()
		}
		r.hangUpIfDismissed(l)
	}()
}

// tokenIsRefused reports whether the cluster refuses the token. One station's word is not enough, since it may not have heard of a new token.
func (r *route) tokenIsRefused() bool {
	refusals := 0
	for _, l := range r.links {
		if l.isConnected() {
			return false
		}
		if RefusesToken(l.failure) {
			refusals++
		}
	}
	return refusals >= min(len(r.links), mostRefusals)
}

// RefusesToken reports whether an error of a Stream or a Sender means that its token is unknown, or may not send.
func RefusesToken(err error) bool {
	refusal, ok := errors.AsType[*StreamRefusal](err)
	return ok && (refusal.Code == http.StatusUnauthorized || refusal.Code == http.StatusForbidden)
}
