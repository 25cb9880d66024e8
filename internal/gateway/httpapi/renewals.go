package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/gateway/signin"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

func (s *Server) noteRenewals(u *view.Update) {
	note := func(key string, record []byte) {
		if id, found := strings.CutPrefix(key, access.RenewalPrefix); found {
			s.checks.Changed(s.ctx, id, record)
		} else if id, found := strings.CutPrefix(key, access.SessionPrefix); found {
			s.requireRenewal(id, record)
		}
	}
	for _, key := range u.Records.Drop {
		note(key, nil)
	}
	for key, record := range u.Records.Put {
		note(key, record)
	}
}

// requireRenewal ends a session that would outlast signin.LongestUnconfirmed with no renewal, since no check would ever end it.
func (s *Server) requireRenewal(id string, record []byte) {
	var session access.Record
	err := json.Unmarshal(record, &session)
	due := time.UnixMilli(session.CreatedMS).Add(signin.LongestUnconfirmed)
	if err != nil || session.ExpiresMS <= due.UnixMilli() {
		return
	}
	unchecked := func() bool {
		return s.ctx.Err() == nil && s.record(access.RenewalPrefix+id) == nil && s.record(access.SessionPrefix+id) != nil
	}
	time.AfterFunc(time.Until(due), func() {
		for ; unchecked(); time.Sleep(time.Second) {
			if s.catchUp(s.ctx) == nil && unchecked() {
				_ = sessionRecords{s.backend}.End(s.ctx, id) // it is tried again
			}
		}
	})
}

// sessionRecords implements signin.Sessions.
type sessionRecords struct{ backend *backend }

func (s sessionRecords) Person(id string) (signin.Person, bool) {
	var session access.Record
	err := json.Unmarshal(s.backend.record(access.SessionPrefix+id), &session)
	person := signin.Person{Name: strings.TrimPrefix(session.Name, access.PersonPrefix), Rights: session.Rights}
	return person, err == nil && !session.Expired(time.Now().UnixMilli()-hourMS)
}

func (s sessionRecords) End(ctx context.Context, id string) error {
	_, err := s.backend.control.Call(inNameOf(ctx, "(provider)"), &control.Request{WriteRecord: &control.RecordWrite{Key: access.SessionPrefix + id}})
	return err
}

func (s sessionRecords) SwapRenewal(ctx context.Context, id string, old, next []byte) error {
	err := s.backend.control.SwapRecord(ctx, access.RenewalPrefix+id, old, next)
	if errors.Is(err, control.ErrConflict) {
		return signin.ErrChanged
	}
	return err
}
