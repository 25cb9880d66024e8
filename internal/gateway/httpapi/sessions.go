package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/signin"
	"github.com/gridline/gridline/internal/platform/access"
)

// A session is a token that a gateway makes for a person who has signed in. Each tab has its own.
const maxSessions, sessionsPerPerson = 20_000, 20

var errCrowded = errors.New("too many are signing in at once; try again shortly")

// MountSignIn serves the two steps by which the page signs its user in, and starts the checks of sessions.
// The steps need no token, so what they ask of the provider has a limit of its own.
func (s *Server) MountSignIn(mux *access.Router, provider *signin.Provider, log *slog.Logger) {
	limit, web, logged := signin.NewLimiter(), signin.NewClient(http.DefaultTransport), rate.NewLimiter(20, 200)
	s.checks.Start(provider, sessionRecords{s.backend}, web, string(mux.Keyring().Root()), log)
	step := func(route string, take func(ctx context.Context, a signin.Attempt, caller string) (any, error)) {
		mux.HandleFunc(route, access.Public, func(w http.ResponseWriter, r *http.Request) {
			var attempt signin.Attempt
			if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 16<<10)).Decode(&attempt); err != nil {
				writeProblem(w, http.StatusBadRequest, err.Error())
				return
			}
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(signin.Timeout)) // the router's would end the request's context
			ctx, cancel := context.WithTimeout(oidc.ClientContext(r.Context(), web), signin.Timeout)
			defer cancel()
			result, err := take(ctx, attempt, provider.Caller(r))
			if err != nil {
				if err != errCrowded && logged.Allow() {
					log.Warn("a sign-in failed", "error", err)
				}
				writeProblem(w, statusOfSignIn(err), err.Error())
				return
			}
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Cache-Control", "no-store")
			_ = json.NewEncoder(w).Encode(result)
		})
	}
	step("POST /sign-in/begin", func(ctx context.Context, a signin.Attempt, _ string) (any, error) { return provider.Begin(ctx, a.Page) })
	step("POST /sign-in/finish", func(ctx context.Context, a signin.Attempt, caller string) (any, error) {
		if a.Voucher == "" {
			if !limit.Allow(caller) {
				return nil, errCrowded
			}
		} else if account, err := provider.Vouched(ctx, a); err != nil {
			return nil, err
		} else if !limit.AllowVouched(account) {
			return nil, errCrowded
		}
		person, renewal, err := provider.Finish(ctx, a)
		if err != nil {
			return nil, err
		}
		lasts := time.Duration(provider.SessionMinutes) * time.Minute
		if renewal == nil {
			log.Warn("the provider gave no refresh token, so the session is short: add the scope offline_access", "person", person.Name)
			return s.tokens.openSession(ctx, person, min(lasts, signin.LongestUnconfirmed))
		}
		session, err := s.tokens.openSession(ctx, person, lasts)
		if err != nil {
			return nil, err
		}
		return session, s.checks.Add(ctx, string(access.DigestOf(session.Secret)), *renewal)
	})
}

func statusOfSignIn(err error) int {
	if errors.Is(err, signin.ErrRefused) {
		return http.StatusForbidden
	} else if err == errCrowded {
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

func (h *tokenHandlers) openSession(ctx context.Context, person signin.Person, lasts time.Duration) (api.Token, error) {
	now := time.Now()
	token := api.Token{
		Name: access.PersonPrefix + person.Name, CreatedMS: now.UnixMilli(),
		Grant: api.Grant{Rights: person.Rights, ExpiresMS: now.Add(lasts).UnixMilli()},
	}
	ctx = inNameOf(ctx, token.Name)
	if err := h.makeRoomFor(ctx, token); err != nil {
		return api.Token{}, err
	}
	return h.save(ctx, token)
}

// makeRoomFor removes some sessions that expired over an hour ago, and the person's oldest sessions beyond sessionsPerPerson.
func (h *tokenHandlers) makeRoomFor(ctx context.Context, session api.Token) error {
	sessions, err := h.records(access.SessionPrefix)
	var removals errgroup.Group
	own, removed := 0, 0
	for _, old := range slices.Backward(sessions) {
		mine := old.Name == session.Name
		if mine {
			own++
		}
		if mine && own >= sessionsPerPerson || removed < 100 && old.Expired(session.CreatedMS-hourMS) {
			removed++
			removals.Go(func() error { return h.backend.control.SwapRecord(ctx, old.key, old.text, nil) })
		}
	}
	if len(sessions)-removed >= maxSessions {
		err = errors.New("there are as many sessions as the gateways can hold")
	}
	return errors.Join(err, removals.Wait())
}

func (h *tokenHandlers) showOwn(ctx context.Context, _ *struct{}) (*reply[api.Token], error) {
	return &reply[api.Token]{access.PrincipalOf(ctx).Token}, nil
}

func (h *tokenHandlers) signOut(ctx context.Context, _ *struct{}) (*struct{}, error) {
	sessions, err := h.records(access.SessionPrefix + string(access.PrincipalOf(ctx).Digest()))
	if err != nil {
		return nil, err
	} else if len(sessions) == 0 || !access.PrincipalOf(ctx).Limited() {
		return nil, huma.Error409Conflict("this token is not from signing in, so it can only be revoked")
	}
	return nil, h.remove(ctx, sessions...)
}
