package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxRules     = 5000
	maxRuleBytes = 16 << 10
)

func (s *Server) registerAlerts() {
	register(s, operation{
		route: "PUT /v1/alerts/{id}", right: Read | Manage, id: "put-rule", summary: "Make an alert rule",
		details:  "The same body again is harmless; another body under the same id is a conflict.",
		refusals: []int{http.StatusNotFound, http.StatusConflict}, maxBody: maxRuleBytes,
		replies: map[string]*huma.Response{"201": content[api.Alert](s, "The rule is new.", "application/json")},
	}, s.putRule)
	register(s, operation{
		route: "GET /v1/alerts/{id}", right: Read, id: "get-alert", summary: "Show a rule and its state", refusals: []int{http.StatusNotFound},
	}, s.getAlert)
	register(s, operation{
		route: "DELETE /v1/alerts/{id}", right: Manage, id: "delete-rule", summary: "Remove a rule, and resolve its alerts", refusals: []int{http.StatusNotFound},
	}, s.deleteRule)
	register(s, operation{route: "GET /v1/alerts", right: Read, id: "list-alerts", summary: "List the rules and their states"}, s.listAlerts)
}

var labelName = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]*$`)

func (s *Server) checkRule(ctx context.Context, id string, r *api.Rule) error {
	if (r.BelowMPS == nil) == (r.AboveMPS == nil) {
		return invalid("body.below_mps", "give either below_mps or above_mps")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Labels)) {
		if !labelName.MatchString(name) || slices.Contains([]string{"alertname", "rule", "query"}, name) {
			return invalid("body.labels", "%q is not a name that Prometheus allows, or is one that Gridline sets", name)
		}
	}
	if err := s.options.Webhooks.Check(r.Webhook); err != nil && r.Webhook != "" {
		return invalid("body.webhook", "%v", err)
	}
	if err := s.know(ctx, "body.query", r.Query); err != nil {
		return err
	}
	return s.do(func(now node.Now) error {
		if q := s.standing(r.Query); q != nil && !slices.Contains(q.Quantiles, r.Quantile) {
			return invalid("body.quantile", "query %q answers for the quantiles %v only", r.Query, q.Quantiles)
		}
		if len(s.monitors) >= maxRules && s.monitors[id] == nil {
			return huma.Error429TooManyRequests("there are as many rules as gateways can judge; delete some first")
		}
		if pass := access.PrincipalOf(ctx); pass.Limited() && s.monitors[id] == nil && s.rulesOf(pass.Name) >= pass.Limits.Rules {
			return pass.Exceeds("rules", pass.Limits.Rules)
		}
		return s.Ready(now)
	})
}

// rulesOf is called within the logic.
func (s *Server) rulesOf(owner string) (n int) {
	for _, m := range s.monitors {
		if m.rule.Owner == owner {
			n++
		}
	}
	return n
}

// shownTo hides a webhook from all but its owner and administrators: its URL is often a secret.
func shownTo(ctx context.Context, a api.Alert) api.Alert {
	if a.Webhook != "" && !access.PrincipalOf(ctx).Owns(a.Owner) {
		if a.Webhook = api.Hidden; a.DeliveryError != "" {
			a.DeliveryError = api.Hidden
		}
	}
	return a
}

func (s *Server) putRule(ctx context.Context, in *struct {
	Named
	Body api.Rule
}) (*putReply[api.Alert], error) {
	if len(in.Body.Labels) == 0 {
		in.Body.Labels = nil
	}
	if err := s.checkRule(ctx, in.ID, &in.Body); err != nil {
		return nil, err
	}
	created, err := inspect(s, s.Millis)
	if err != nil {
		return nil, err
	}
	rule := alert.Rule{ID: in.ID, CreatedMS: created, Owner: access.PrincipalOf(ctx).Name, Rule: in.Body}
	record, _ := json.Marshal(rule)
	err = s.Control.SwapRecord(ctx, ruleRecord+in.ID, nil, record)
	fresh := err == nil
	if errors.Is(err, control.ErrConflict) {
		rule, err = s.sameRule(ctx, rule)
	}
	if err != nil {
		return nil, err
	}
	shown := api.Alert{ID: rule.ID, CreatedMS: rule.CreatedMS, Owner: rule.Owner, Rule: rule.Rule, State: api.Normal}
	if m, _ := s.monitor(in.ID); m != nil && m.rule.CreatedMS == rule.CreatedMS {
		shown = m.describe()
	}
	return &putReply[api.Alert]{putStatus(fresh), shown}, nil
}

// sameRule returns the rule that is saved under wanted's id, if it asks the same.
func (s *Server) sameRule(ctx context.Context, wanted alert.Rule) (saved alert.Rule, err error) {
	record, err := s.Control.GetRecord(ctx, ruleRecord+wanted.ID)
	if err != nil {
		return saved, err
	}
	if json.Unmarshal(record, &saved) != nil || !access.PrincipalOf(ctx).Owns(saved.Owner) || !reflect.DeepEqual(saved.Rule, wanted.Rule) {
		return saved, refuse(http.StatusConflict, "path.id", "%q is another rule's; delete that first, or choose another id", wanted.ID)
	}
	return saved, nil
}

func (s *Server) monitor(id string) (*monitor, error) {
	return inspect(s, func(node.Now) *monitor { return s.monitors[id] })
}

func unknownRule(id string) error {
	return refuse(http.StatusNotFound, "path.id", "there is no rule %q", id)
}

func (s *Server) getAlert(ctx context.Context, in *Named) (*reply[api.Alert], error) {
	stale := s.catchUp(ctx)
	m, err := s.monitor(in.ID)
	switch {
	case err != nil:
		return nil, err
	case m == nil && stale != nil:
		return nil, stale
	case m == nil:
		return nil, unknownRule(in.ID)
	}
	return &reply[api.Alert]{shownTo(ctx, m.describe())}, nil
}

func (s *Server) deleteRule(ctx context.Context, in *Named) (*struct{}, error) {
	record, err := s.Control.GetRecord(ctx, ruleRecord+in.ID)
	if errors.Is(err, control.ErrNotFound) {
		return nil, unknownRule(in.ID)
	} else if err != nil {
		return nil, err
	}
	var rule alert.Rule
	if _ = json.Unmarshal(record, &rule); !access.PrincipalOf(ctx).Owns(rule.Owner) {
		return nil, anothers(in.ID)
	}
	// A conflict means that the rule is gone already, and that a newer one has its id.
	if err = s.Control.SwapRecord(ctx, ruleRecord+in.ID, record, nil); errors.Is(err, control.ErrConflict) {
		err = nil
	}
	return nil, err
}

func (s *Server) listAlerts(ctx context.Context, _ *struct{}) (*reply[api.AlertList], error) {
	_ = s.catchUp(ctx) // without a leader the rules that are known are still judged
	alerts, err := s.alerts()
	for i, a := range alerts {
		alerts[i] = shownTo(ctx, a)
	}
	return &reply[api.AlertList]{api.AlertList{Alerts: alerts}}, err
}

func (s *Server) alerts() ([]api.Alert, error) {
	monitors, err := inspect(s, func(node.Now) []*monitor { return slices.Collect(maps.Values(s.monitors)) })
	alerts := make([]api.Alert, len(monitors))
	for i, m := range monitors {
		alerts[i] = m.describe()
	}
	slices.SortFunc(alerts, func(a, b api.Alert) int { return strings.Compare(a.ID, b.ID) })
	return alerts, err
}
