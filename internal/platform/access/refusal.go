package access

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"
)

// A Refusal says why a client may not do something, or not now.
type Refusal struct {
	Status     int // the HTTP status that says the same
	Detail     string
	RetryAfter time.Duration
}

func refuse(status int, format string, args ...any) *Refusal {
	return &Refusal{Status: status, Detail: fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Detail }

// Header returns the fields that go with the status.
func (r *Refusal) Header() http.Header {
	switch r.Status {
	case http.StatusUnauthorized:
		return http.Header{"Www-Authenticate": {`Bearer realm="gridline"`}}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return http.Header{"Retry-After": {fmt.Sprint(1 + int(r.RetryAfter.Seconds()))}}
	}
	return nil
}

// Write answers a request with an RFC 9457 problem.
func (r *Refusal) Write(w http.ResponseWriter) {
	maps.Copy(w.Header(), r.Header())
	w.Header().Set("Content-Type", "application/problem+json")
	text, _ := json.Marshal(struct {
		Type   string `json:"type"`
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{"about:blank", http.StatusText(r.Status), r.Status, r.Detail})
	text = append(text, '\n')
	w.Header().Set("Content-Length", strconv.Itoa(len(text))) // so that it is whole before its handler returns
	w.WriteHeader(r.Status)
	_, _ = w.Write(text)
}
