package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/disk"
)

// An inbox is a webhook that keeps what it gets, by query.
type inbox struct {
	url     string
	allowed Allowlist

	mu  sync.Mutex
	got map[string][]string
}

func newInbox(t *testing.T) *inbox {
	in := &inbox{got: map[string][]string{}}
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []Notification
		json.NewDecoder(r.Body).Decode(&list)
		in.mu.Lock()
		defer in.mu.Unlock()
		in.add(list...)
	}))
	t.Cleanup(hook.Close)
	in.url = hook.URL
	in.allowed, _ = Allow([]string{hook.URL})
	return in
}

func (in *inbox) add(list ...Notification) {
	for _, n := range list {
		text, _ := json.Marshal(n)
		in.got[n.Labels["query"]] = append(in.got[n.Labels["query"]], string(text))
	}
}

func (in *inbox) expect(t *testing.T, all []Notification) {
	t.Helper()
	want := inbox{got: map[string][]string{}}
	want.add(all...)
	in.mu.Lock()
	defer in.mu.Unlock()
	for query, list := range want.got {
		if !slices.Equal(in.got[query], list) {
			t.Errorf("%s: %d of %d notifications came, or not as they were raised", query, len(in.got[query]), len(list))
		}
	}
}

// flap sends so many episodes and the start of another. The receiver may have had the first alert.
func flap(c *Notifier, episodes int) (all []Notification, last State) {
	for i, kind := range strings.Repeat("BC", episodes) + "B" {
		next := c.rule.step(last, window(kind, i+1))
		changes := c.rule.Changes(last, next)
		c.Send(changes)
		c.next()
		all, last = append(all, changes...), next
	}
	return all, last
}

func shelfIn(folder disk.Folder) *Shelf {
	return OpenShelves(folder, slog.New(slog.DiscardHandler)).Of([]byte("{}"))
}

// A fullFolder takes no file.
type fullFolder struct{ disk.Folder }

func (fullFolder) Create(string) (disk.File, error) { return nil, disk.ErrFull }

func TestEveryEpisodeWaitsForAWebhookThatIsDown(t *testing.T) {
	for _, fault := range []string{"none", "a restart", "a full disk"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			in := newInbox(t)
			folder, _ := memdisk.New(1).Sub("owed")
			if fault == "a full disk" {
				folder = fullFolder{folder}
			}
			rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: in.url}}
			c := NewNotifier(&rule, in.allowed, nil)
			c.Shelf = shelfIn(folder)
			all, state := flap(c, 10_000)
			if len(c.waiting) > maxWaiting {
				t.Errorf("%d wait in memory", len(c.waiting))
			}
			if fault == "a restart" {
				for c.Shelf.nextDirty() != nil {
					c.Shelf.Flush()
				}
				owed := rule.Owed(Saved{state, c.Debt()})
				c = NewNotifier(&rule, in.allowed, nil)
				c.Shelf = shelfIn(folder)
				c.Send(owed)
			}
			if err := c.deliver(t.Context()); err != nil {
				t.Fatal(err)
			}
			in.expect(t, all)
			if files, _ := folder.List(); len(files) > 0 || !c.Idle() || c.Shelf.all.unwritten.Load() != 0 {
				t.Errorf("%d files and %d bytes are left", len(files), c.Shelf.all.unwritten.Load())
			}
		})
	}
}

func TestEveryEpisodeOutlastsARestartWithAFullDisk(t *testing.T) {
	known.Bug(t, "a-full-queue-drops-alerts")
	in := newInbox(t)
	folder, _ := memdisk.New(1).Sub("owed")
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: in.url}}
	c, restarted := NewNotifier(&rule, in.allowed, nil), NewNotifier(&rule, in.allowed, nil)
	c.Shelf = shelfIn(fullFolder{folder})
	all, state := flap(c, maxWaiting)
	c.Shelf.Flush()
	restarted.Shelf = shelfIn(folder)
	restarted.Send(rule.Owed(Saved{state, c.Debt()}))
	if err := restarted.deliver(t.Context()); err != nil {
		t.Fatal(err)
	}
	in.expect(t, all)
}

// A gateway assumes what the saved record owes, also if it has saved that itself.
func TestTheFirstEpisodeOfALongOutageKeepsItsTurn(t *testing.T) {
	in := newInbox(t)
	c := NewNotifier(&Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: in.url}}, in.allowed, nil)
	all, state := flap(c, 3*maxWaiting)
	c.Assume(c.rule.OwedBeside(state, Saved{state, c.Debt()}))
	if c.shelve(maxWaiting); c.deliver(t.Context()) != nil {
		t.Fatal(c.Failure())
	}
	in.expect(t, all)
}

// Alertmanager would show an alert without its resolution for five minutes.
func TestAShelvedEpisodeIsWithdrawnWholeOrNotAtAll(t *testing.T) {
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: "http://ops/api/v2/alerts"}}
	c, jam, began := NewNotifier(&rule, nil, nil), rule.step(State{}, window('B', 1)), time.Now()
	c.Keeper = cutSince(began.Add(time.Hour))
	c.Send(append(rule.Firing(jam), rule.Changes(jam, rule.step(jam, window('C', 2)))...))
	c.waiting[1].at = began.Add(2 * time.Minute)
	c.shelve(1)
	if err := c.turnPage(func(e Event) *queued { return c.enqueue(rule.notificationOf(&e)) }); err != nil {
		t.Fatal(err)
	}
	if c.Withdraw(began.Add(time.Minute)); c.page[0].done != c.page[1].done {
		t.Errorf("the alert is withdrawn: %v, and its resolution: %v", c.page[0].done, c.page[1].done)
	}
}

func drain(ctx context.Context, b *Batcher) (err error) {
	for !b.Idle() && err == nil {
		_, err = b.deliver(ctx)
	}
	return err
}

func TestEveryEpisodeOfEveryMatchWaitsForAWebhookThatIsDown(t *testing.T) {
	in, rule := newInbox(t), anyJam
	rule.Webhook = in.url
	b, m := NewBatcher(&rule, in.allowed, nil, &Backlog{Memory: new(4_000_000)}), newReceiver(rule, 0).matches
	var all []Notification
	for second := int64(1); second <= 200; second++ {
		for i := range int64(100) {
			events := m.Step(nil, roadWithLimit(fmt.Sprint("q", i), 20), medianAt(second, float64(1+second/(1+i%7)%2*18)), answer.Flow{})
			b.Send(events)
			for _, e := range events {
				all = append(all, *rule.notificationOf(&e))
			}
		}
		if second == 3 {
			b.nextBatch() // which fails
		}
	}
	if len(b.waiting) > b.backlog.limit()*9/8 || len(all) < 4*len(b.waiting) {
		t.Errorf("%d of %d wait in memory", len(b.waiting), len(all))
	}
	if err := drain(t.Context(), b); err != nil {
		t.Fatal(err)
	}
	in.expect(t, all)
}

// Until it is through, Alertmanager shows jams that are over. But a resolution that waits for its windows must not use up its tries.
func TestABacklogGoesOnAtOnceAfterResolutionsThatAreAllLeftOut(t *testing.T) {
	for _, oneWaits := range []bool{false, true} {
		in, rule := newInbox(t), anyJam
		rule.Webhook, rule.WebhookFormat = in.url, api.AlertmanagerFormat
		b, m := NewBatcher(&rule, in.allowed, nil, &Backlog{Memory: new(0)}), newReceiver(rule, 0).matches
		b.Keeper, b.Pace = cutSince{}, heldUp{}
		for i, speed := range []float64{1, 19, 1} {
			b.Send(m.Step(nil, roadWithLimit("jammed", 20), medianAt(int64(i+1), speed), answer.Flow{}))
			if oneWaits && i < 2 {
				b.Send(m.Step(nil, roadWithLimit("free", 20), medianAt(int64(i+1), speed), answer.Flow{}))
			}
		}
		if _, err := b.deliver(t.Context()); err != nil {
			t.Fatal(err)
		}
		if atOnce, err := b.deliver(t.Context()); atOnce == oneWaits || err != nil {
			t.Errorf("one waits: %v, and it goes on at once: %v (error: %v)", oneWaits, atOnce, err)
		}
	}
}

// heldUp is the pace of a gateway that has a minute's windows to evaluate.
type heldUp struct{}

func (heldUp) NowMS() int64               { return 64_000 }
func (heldUp) GraceMS() int64             { return 0 }
func (heldUp) DueMS(string) (int64, bool) { return 4000, true }

func TestADamagedPageCostsOnlyItsOwnEpisodes(t *testing.T) {
	in := newInbox(t)
	folder, _ := memdisk.New(1).Sub("owed")
	c := NewNotifier(&Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: in.url}}, in.allowed, nil)
	c.Shelf = shelfIn(folder)
	all, _ := flap(c, 100)
	for c.Shelf.nextDirty() != nil {
		c.Shelf.Flush()
	}
	files, _ := folder.List()
	disk.WriteFile(folder, files[1], []byte("{}\nnonsense"))
	if err := c.deliver(t.Context()); err != nil {
		t.Fatal(err)
	}
	const onAPage = maxWaiting / 2
	in.expect(t, slices.Delete(all, 2+onAPage, 2+2*onAPage))
}
