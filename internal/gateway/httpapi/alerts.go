package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"reflect"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/gateway/alert/ruler"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxRules     = 5000
	maxRuleBytes = 16 << 10
	// maxRuleMemory bounds what large rules take together. A rule of up to smallRuleMemory is never refused for it.
	maxRuleMemory   = 32 << 20
	smallRuleMemory = 4 << 10

	// maxSelectorRules bounds the rules with a selector. maxMatches bounds the sum of their matches, and is checked when a rule is made.
	maxSelectorRules = 100
	maxMatches       = ruler.MaxMatches
)

// alertHandlers save, show and delete alert rules.
type alertHandlers struct {
	backend *backend
	host    *rulerHost
}

func (h *alertHandlers) register(rs *routes) {
	register(rs, operation{
		route: "PUT /v1/alerts/{id}", right: Read | Manage, changes: true, id: "put-rule", summary: "Make an alert rule",
		details:  "The same body again is harmless; another body under the same id is a conflict.",
		refusals: []int{http.StatusNotFound, http.StatusConflict}, maxBody: maxRuleBytes,
		replies: map[string]*huma.Response{"201": content[api.Alert](rs, "The rule is new.", "application/json")},
	}, h.putRule)
	register(rs, operation{
		route: "GET /v1/alerts/{id}", right: Read, id: "get-alert", summary: "Show a rule and its state", refusals: []int{http.StatusNotFound},
	}, h.getAlert)
	register(rs, operation{
		route: "DELETE /v1/alerts/{id}", right: Manage, changes: true, id: "delete-rule", summary: "Remove a rule, and resolve its alerts",
		refusals: []int{http.StatusNotFound, http.StatusConflict},
	}, h.deleteRule)
	register(rs, operation{route: "GET /v1/alerts", right: Read, id: "list-alerts", summary: "List the rules and their states"}, h.listAlerts)
}

// checkSettings checks what needs no more knowledge of the cluster than whether the rule's query is on a network.
func checkSettings(r *api.Rule, onNetwork bool) error {
	if r.Query == "" && r.Selector == "" || r.Query != "" && r.Selector != "" && !onNetwork {
		return invalid("body.query", "give either a query or a selector")
	} else if len(r.Segments) > 0 && !onNetwork {
		return invalid("body.segments", "they go with a query that is on a network")
	} else if r.Bottleneck && !onNetwork {
		return invalid("body.bottleneck", "give a query that is on a network")
	} else if _, err := selectorOf("body.selector", r.Selector, nil); err != nil {
		return err
	}
	if err := cmp.Or(checkNamedIDs(r), checkCondition(r)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.Labels)) {
		if !labels.IsName(name) || slices.Contains([]string{"alertname", "rule", "query", alert.EpisodeLabel}, name) {
			return invalid("body.labels", "%q is not a name that Prometheus allows, or is one that Gridline sets", name)
		}
	}
	return nil
}

// checkNamedIDs checks the ids that a rule names, since nothing looks up those of an idle rule.
func checkNamedIDs(r *api.Rule) (err error) {
	if r.Query != "" {
		err = checkID("body.query", r.Query)
	}
	for _, id := range r.Segments {
		err = cmp.Or(err, checkID("body.segments", id))
	}
	return err
}

// checkMatches refuses a selector for which there is no room, or none of whose matches has what the rule is on.
func (h *alertHandlers) checkMatches(ctx context.Context, id string, r *api.Rule, mayBeIdle bool) error {
	now, err := h.backend.catalogue()
	if err != nil {
		return err
	}
	matching := func(r *api.Rule) (queries []*gateway.Query, places int) {
		selector, _ := labels.ParseSavedSelector(r.Selector) // checkSettings has read it
		return now.matching(r.Query, gateway.Choice{IDs: r.Segments, Selector: selector})
	}
	matches, places := matching(r)
	if !mayBeIdle && len(matches) > 0 && !slices.ContainsFunc(matches, func(q *gateway.Query) bool { return suits(q, r) }) {
		first := *r
		first.Query = matches[0].ID
		return checkAnswered(&first, matches[0])
	}
	if !mayBeIdle && r.BelowShareOfUsual != nil && places > maxUsualPlaces {
		return invalid("body.selector", "that matches %d queries and segments, and a rule on usual speeds may match %d; choose some by their labels", places, maxUsualPlaces)
	} else if !mayBeIdle && r.Bottleneck && len(matches) > 0 && matches[0].MinSpeed > 0 {
		return invalid("body.query", "query %q leaves out slow readings, so it shows no queues", r.Query)
	}
	others := slices.DeleteFunc(h.list(), func(a api.Alert) bool { return a.Matches == nil || a.ID == id })
	principal, all, own, ownRules := access.PrincipalOf(ctx), places, places, 0
	principal.RunExpensive(func() {
		for _, a := range others {
			_, n := matching(&a.Rule)
			all += n
			if a.Owner == principal.Name {
				own, ownRules = own+n, ownRules+1
			}
		}
	})
	if len(others) >= maxSelectorRules || all > maxMatches {
		return refuse(http.StatusTooManyRequests, "body.selector", "there may be %d rules with selectors or on networks, which match %d queries and segments in all", maxSelectorRules, maxMatches)
	} else if principal.Limited() && own > principal.Limits.Followed {
		return principal.Exceeds("followed", principal.Limits.Followed)
	}
	if old, _ := h.find(id); old.Matches == nil && !principal.Has(Administer) && !limits.LeavesEnough(ownRules, len(others), maxSelectorRules) {
		return refuse(http.StatusTooManyRequests, "body.selector",
			"there may be %d rules with selectors or on networks, and a token may have no more of them than it leaves free; an administrator may", maxSelectorRules)
	}
	return nil
}

// checkQueries refuses a rule for which no query has the figure that it watches, unless mayBeIdle. An unchanged rule that exists already
// may always be idle.
func (h *alertHandlers) checkQueries(ctx context.Context, id string, r *api.Rule, mayBeIdle, onNetwork bool) error {
	if a, found := h.find(id); found && access.PrincipalOf(ctx).Owns(a.Owner) && reflect.DeepEqual(&a.Rule, r) {
		mayBeIdle = true
	}
	if onNetwork && !mayBeIdle {
		if err := h.backend.requireSegments(ctx, "body.segments", []string{r.Query}, r.Segments); err != nil {
			return err
		}
	}
	if r.Selector != "" || onNetwork {
		return h.checkMatches(ctx, id, r, mayBeIdle)
	} else if mayBeIdle {
		return nil
	}
	return h.backend.do(func(node.Now) error {
		if q := h.backend.standingQuery(r.Query); q != nil {
			return checkAnswered(r, q)
		}
		return unknownQuery("body.query", r.Query)
	})
}

// checkRule makes all checks of a rule that is to be saved, and sets its OnNetwork.
func (h *alertHandlers) checkRule(ctx context.Context, rule *alert.Rule, mayBeIdle bool) error {
	id, r := rule.ID, &rule.Rule
	narrows := r.Query != "" && (r.Selector != "" || len(r.Segments) > 0 || r.Bottleneck)
	if err := checkSettings(r, narrows); err != nil {
		return err
	}
	if err := h.host.webhooks.Check(r.Webhook); err != nil && r.Webhook != "" {
		return invalid("body.webhook", "%v", err)
	}
	if err := h.backend.catchUpToWrite(ctx); err != nil { // or the rule might be judged by a query that has been changed
		return err
	}
	rule.OnNetwork = r.Query != "" && h.backend.namesNetwork([]string{r.Query}, narrows && mayBeIdle)
	if err := checkSettings(r, rule.OnNetwork); err != nil {
		return err
	}
	if err := h.checkQueries(ctx, id, r, mayBeIdle, rule.OnNetwork); err != nil {
		return err
	}
	var all, own ruler.Usage
	var exists bool
	h.host.inspect(func(rules *ruler.Ruler) {
		all, own = rules.Usage(access.PrincipalOf(ctx).Name)
		_, exists = rules.Alert(id)
	})
	if err := checkRoom(access.PrincipalOf(ctx), r, exists, all, own); err != nil {
		return err
	}
	return h.backend.do(h.backend.Ready)
}

// checkRoom refuses a rule while there are too many, counting those that are gone and still owe alerts, or if large rules would hold too much memory.
func checkRoom(principal *access.Principal, r *api.Rule, exists bool, all, own ruler.Usage) error {
	switch memory := ruler.MemoryOf(r); {
	case !exists && all.Standing >= maxRules:
		return huma.Error429TooManyRequests("there are as many rules as gateways can evaluate; delete some first")
	case !exists && principal.Limited() && own.Standing >= principal.Limits.Rules:
		return principal.Exceeds("rules", principal.Limits.Rules)
	case all.Retired >= maxRules || principal.Limited() && own.Retired >= principal.Limits.Rules:
		return huma.Error429TooManyRequests("too many deleted or replaced rules still owe alerts; each stays until its webhook takes those, or for a day")
	case all.Memory+memory > maxRuleMemory && memory > smallRuleMemory:
		return huma.Error429TooManyRequests("the gateways have no memory for another large rule; use fewer or shorter labels")
	}
	return nil
}

// redact hides a webhook from all but its owner and administrators: its URL is often a secret.
func redact(ctx context.Context, a api.Alert) api.Alert {
	if a.Webhook != "" && !access.PrincipalOf(ctx).Owns(a.Owner) {
		a.Webhook = api.Hidden
		if a.DeliveryError != "" {
			a.DeliveryError = api.Hidden
		}
	}
	return a
}

func (h *alertHandlers) putRule(ctx context.Context, in *struct {
	Named
	Replace  bool  `query:"replace" doc:"Change the rule if it exists with another body. Its alerts are resolved, and it starts afresh."`
	Idle     bool  `query:"idle" doc:"Accept the rule even if its query is gone, or lacks what it is on, as when a backup is restored."`
	BackupMS int64 `query:"backup_ms" minimum:"0" doc:"When the backup was taken from which the rule is restored. Its webhook is told that earlier alerts will get no resolution."`
	Body     api.Rule
}) (*putReply[api.Alert], error) {
	if len(in.Body.Labels) == 0 {
		in.Body.Labels = nil
	}
	if len(in.Body.Segments) == 0 {
		in.Body.Segments = nil
	}
	rule := alert.Rule{ID: in.ID, Owner: access.PrincipalOf(ctx).Name, Rule: in.Body, BackupMS: in.BackupMS}
	err := h.checkRule(ctx, &rule, in.Idle)
	if err == nil {
		rule.CreatedMS, err = inspect(h.backend, h.backend.Millis)
	}
	if err != nil {
		return nil, err
	}
	err = h.save(ctx, nil, rule, in.Idle)
	fresh := err == nil
	if errors.Is(err, control.ErrConflict) {
		rule, err = h.sameRule(ctx, rule, in.Replace, in.Idle)
	}
	if err != nil {
		return nil, err
	}
	shown := api.Alert{ID: rule.ID, CreatedMS: rule.CreatedMS, Owner: rule.Owner, Rule: rule.Rule, State: api.Normal}
	if rule.WatchesMany() {
		shown.State, shown.Matches = api.NoData, &api.Matches{}
	}
	if a, found := h.find(in.ID); found && a.CreatedMS == rule.CreatedMS {
		shown = a
	}
	return &putReply[api.Alert]{putStatus(fresh), shown}, nil
}

// save writes a rule in the place of an old record, or of none.
func (h *alertHandlers) save(ctx context.Context, old []byte, rule alert.Rule, mayBeIdle bool) error {
	record, _ := json.Marshal(rule)
	write := &control.RecordWrite{Key: control.RulePrefix + rule.ID, Value: record, Swap: true, Old: old, NeedsQuery: !mayBeIdle}
	_, err := h.backend.control.Call(ctx, &control.Request{WriteRecord: write})
	return err
}

// sameRule returns the rule that is saved under wanted's id, if the caller owns it and its settings are equal. Otherwise it
// replaces it if asked to, or reports a conflict.
func (h *alertHandlers) sameRule(ctx context.Context, wanted alert.Rule, replace, mayBeIdle bool) (saved alert.Rule, err error) {
	record, err := h.backend.control.GetRecord(ctx, control.RulePrefix+wanted.ID)
	if err != nil {
		return saved, err
	}
	switch owned := json.Unmarshal(record, &saved) == nil && access.PrincipalOf(ctx).Owns(saved.Owner); {
	case owned && reflect.DeepEqual(saved.Rule, wanted.Rule) && (saved.OnNetwork || !wanted.OnNetwork):
		return saved, nil
	case owned && replace:
		wanted.Owner, wanted.CreatedMS = saved.Owner, max(wanted.CreatedMS, saved.CreatedMS+1) // which tells their states apart
		return wanted, h.save(ctx, record, wanted, mayBeIdle)
	}
	return saved, refuse(http.StatusConflict, "path.id", "%q is another rule's; replace or delete that, or choose another id", wanted.ID)
}

func (h *alertHandlers) find(id string) (a api.Alert, found bool) {
	h.host.inspect(func(rules *ruler.Ruler) { a, found = rules.Alert(id) })
	return a, found
}

func unknownRule(id string) error {
	return refuse(http.StatusNotFound, "path.id", "there is no rule %q", id)
}

func (h *alertHandlers) getAlert(ctx context.Context, in *struct {
	Named
	Limit int `query:"limit" minimum:"1" maximum:"100000" default:"1000" doc:"With a selector: list at most so many queries."`
}) (*reply[api.Alert], error) {
	stale := h.backend.catchUp(ctx)
	a, found := h.find(in.ID)
	switch {
	case !found && stale != nil:
		return nil, stale
	case !found:
		return nil, unknownRule(in.ID)
	}
	a = redact(ctx, a)
	if a.Matches == nil {
		return &reply[api.Alert]{a}, nil
	}
	const perQuery = 500
	access.PrincipalOf(ctx).RunExpensive(func() {
		h.host.inspect(func(rules *ruler.Ruler) { a.Queries = rules.Troubled(in.ID, in.Limit) })
	})
	return &reply[api.Alert]{a}, reserve(ctx, perQuery*len(a.Queries))
}

func (h *alertHandlers) deleteRule(ctx context.Context, in *Named) (*struct{}, error) {
	record, err := h.backend.control.GetRecord(ctx, control.RulePrefix+in.ID)
	if errors.Is(err, control.ErrNotFound) {
		return nil, unknownRule(in.ID)
	} else if err != nil {
		return nil, err
	}
	var rule alert.Rule
	_ = json.Unmarshal(record, &rule)
	if !access.PrincipalOf(ctx).Owns(rule.Owner) {
		return nil, notOwner(in.ID)
	}
	// After a conflict, another has either replaced the rule, or made a new one after a first try had deleted it. Only the user can say.
	write := &control.RecordWrite{Key: control.RulePrefix + in.ID, Swap: true, Old: record}
	if _, err = h.backend.control.Call(ctx, &control.Request{WriteRecord: write}); errors.Is(err, control.ErrConflict) {
		err = refuse(http.StatusConflict, "path.id", "rule %q was replaced meanwhile, and is still there; delete it again", in.ID)
	}
	return nil, err
}

func (h *alertHandlers) listAlerts(ctx context.Context, _ *struct{}) (*reply[api.AlertList], error) {
	_ = h.backend.catchUp(ctx) // If no coordinator leads, list the rules that this gateway knows, since it still evaluates them.
	alerts := h.list()
	for i, a := range alerts {
		alerts[i] = redact(ctx, a)
	}
	return &reply[api.AlertList]{api.AlertList{Alerts: alerts}}, nil
}

func (h *alertHandlers) list() (alerts []api.Alert) {
	h.host.inspect(func(rules *ruler.Ruler) { alerts = rules.Alerts() })
	return alerts
}
