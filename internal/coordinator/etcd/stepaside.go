package etcd

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Raft keeps a leader for as long as its heartbeats are answered, and heartbeats are small. A leader whose link loses
// large packets stays leader, but can neither commit nor be sent requests. Nor can it hand over, which needs a follower
// with its whole log. So it falls silent until the other members have elected a new leader.

const (
	echoPath  = "/gridline/echo"
	echoBytes = 10_000 // more than a jumbo frame holds
	// silentElections is for how many election timeouts a leader that steps aside is silent. A follower stands for election
	// within two.
	silentElections = 3
)

var errNoEcho = errors.New("large packets do not pass between this member and a majority")

// stepAsideIfStalled is called when a term has ended or could not begin. If the failure was a timeout and this member still leads
// etcd, it pauses the member's Raft messages, so that another is elected.
func (e *Embedded) stepAsideIfStalled(ctx context.Context, member *running, failure error) {
	stalled := errors.Is(failure, errNoEcho) || errors.Is(failure, context.DeadlineExceeded) ||
		errors.Is(failure, rpctypes.ErrTimeout) || errors.Is(failure, rpctypes.ErrTimeoutDueToConnectionLost)
	if !stalled || ctx.Err() != nil || len(e.config.Peers) == 1 || member.Server.Leader() != member.Server.MemberID() {
		return
	}
	e.config.Log.Warn("this coordinator cannot do a leader's work, so it lets another lead", "reason", failure)
	member.Server.PauseSending()
	time.AfterFunc(silentElections*e.config.Election, member.Server.ResumeSending)
}

// watchPaths ends a term once large packets have not passed to a majority and back for stallLimit.
// It counts tries, so a leader that was paused does not take that for a loss.
func (e *Embedded) watchPaths(term *Term) {
	for failed := time.Duration(0); failed <= stallLimit; {
		limit := max(e.config.Election, time.Second)
		try, cancel := context.WithTimeout(term.ctx, limit)
		failed += limit
		if e.echoesFromMajority(try) {
			failed = 0
		}
		<-try.Done()
		cancel()
		if term.ctx.Err() != nil {
			return
		}
	}
	term.cancel(errNoEcho)
}

func (e *Embedded) echoesFromMajority(ctx context.Context) bool {
	peers := slices.DeleteFunc(slices.Clone(e.status().Voters), func(name string) bool { return name == e.config.Name })
	echoed := make(chan bool, len(peers))
	for _, peer := range peers {
		go func() { echoed <- e.echoes(ctx, peer) }()
	}
	reached := 1
	for range peers {
		if <-echoed {
			reached++
		}
	}
	return 2*reached > 1+len(peers)
}

func (e *Embedded) echoes(ctx context.Context, peer string) bool {
	body, err := e.request(ctx, http.MethodPost, peer, echoPath, bytes.NewReader(make([]byte, echoBytes)))
	if err != nil {
		return false
	}
	defer body.Close()
	_, err = io.CopyN(io.Discard, body, echoBytes)
	return err == nil
}

func serveEcho(w http.ResponseWriter, r *http.Request) {
	if _, err := io.CopyN(io.Discard, r.Body, echoBytes); err == nil {
		w.Write(make([]byte, echoBytes))
	}
}
