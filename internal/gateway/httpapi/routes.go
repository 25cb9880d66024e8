package httpapi

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/klauspost/compress/gzhttp"

	"github.com/gridline/gridline/internal/platform/access"
)

// encoding/json fills a field from a member of any casing, so "Refresh_S": 0 after a valid
// "refresh_s" would get past a validator that is lenient about casing too.
func init() { huma.ValidateStrictCasing = true }

// routes holds the API's operations, and the OpenAPI document that is generated from them.
type routes struct {
	mux        *http.ServeMux
	huma       huma.API
	methods    map[string][]string // by path
	operations []operation
	memory     requestMemory
}

func newRoutes(queryMemory *int) *routes {
	rs := &routes{mux: http.NewServeMux(), methods: map[string][]string{}}
	rs.memory.queries, rs.memory.byToken = queryMemory, map[*access.Principal]int{}
	rs.memory.writingSince = map[*rootReply]time.Time{}
	config := huma.DefaultConfig("Gridline", "1")
	config.Info.Description = "Standing percentile queries over live vehicle speeds, with guaranteed bounds."
	config.DocsPath = ""
	config.SchemasPath = ""
	config.CreateHooks = nil
	config.Transformers = []huma.Transformer{rs.explainUnknownKeys, tidyProblem, endTurnBeforeReply}
	format := huma.Format{Marshal: marshal, Unmarshal: unmarshal}
	config.Formats = map[string]huma.Format{"application/json": format, "json": format}
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	rs.huma = humago.New(slashMux{rs.mux}, config)
	return rs
}

func (rs *routes) mount(mux *access.Router, b *backend) {
	for _, o := range rs.operations {
		serve := rs.serve
		if o.compress {
			serve = gzhttp.GzipHandler(http.HandlerFunc(rs.serve))
		}
		if o.changes {
			serve = b.withRevision(serve)
		}
		mux.HandleFunc(o.route, o.right, func(w http.ResponseWriter, r *http.Request) {
			if o.longRunning {
				serve(w, r)
			} else {
				access.PrincipalOf(r.Context()).LimitConcurrency(r.Context(), func() { serve(w, r) })
			}
		}, o.parameters...)
	}
	mux.Handle("/v1/", access.AnyToken, routeSlash(mux, rs.refusals()), access.AnyParameter)
	mux.HandleFunc("GET /openapi.json", access.Public, rs.serve)
	mux.HandleFunc("GET /openapi.yaml", access.Public, rs.serve)
}

func (rs *routes) serve(w http.ResponseWriter, r *http.Request) {
	// curl labels every body as a form unless told otherwise. A page of another site can POST a form, but
	// cannot PUT or PATCH one, so only PUT and PATCH bodies are read as JSON whatever their label.
	if r.Method == http.MethodPut || r.Method == http.MethodPatch {
		r.Header.Set("Content-Type", "application/json")
	}
	p := access.PrincipalOf(r.Context())
	if p == nil {
		rs.mux.ServeHTTP(w, r)
		return
	}
	held := &reservation{pool: &rs.memory, principal: p}
	defer held.release()
	r = r.WithContext(context.WithValue(r.Context(), reservationKey{}, held))
	if err := reserveBody(r, p); err != nil {
		writeProblem(w, http.StatusTooManyRequests, err.Error())
		return
	}
	if held.ofRoot() {
		w = &rootReply{w, held}
	}
	if r.ContentLength != 0 && p.Limited() {
		body, err := newBodyInTurn(r, p, &rs.memory.decoding)
		if err != nil {
			writeProblem(w, http.StatusTooManyRequests, err.Error())
			return
		}
		late := &lateRefusal{ResponseWriter: w}
		w = late
		defer late.send()
		defer body.decoded()
		body.limitValues(*rs.memory.queries, !slices.ContainsFunc(rs.operations, func(o operation) bool { return o.unchecked && o.route == r.Pattern }))
		r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body))
		r.Body = body
	}
	rs.mux.ServeHTTP(w, r)
}

// The rights that operations need. An operation that shows what an answer says needs Read, whatever else it needs.
const Read, Manage, Administer = access.Read, access.Manage, access.Administer

// An operation is one method on one path.
type operation struct {
	route       string // such as "GET /v1/queries"
	right       access.Rights
	changes     bool // it changes what the coordinators keep, and so may name a revision
	longRunning bool // it has a limit of its own, and does not count against its token's concurrent requests
	compress    bool // its replies can be long, so they are compressed for a client that accepts that
	status      int  // of success, if not the default
	id          string
	summary     string
	details     string
	refusals    []int // statuses besides the ones that any operation can give
	maxBody     int64
	unchecked   bool                      // its body is too large to check against the schema, so the handler must check it
	streamed    *huma.Response            // describes the body of a PUT, if the handler reads that by itself
	replies     map[string]*huma.Response // those that the handler's type does not show

	parameters []string // the names that its URLs may have; register fills them in
}

// register is the only way by which an operation is served.
func register[I, O any](rs *routes, o operation, handler func(context.Context, *I) (*O, error)) {
	method, path, _ := strings.Cut(o.route, " ")
	rs.methods[path] = append(rs.methods[path], method)
	refusals := append(o.refusals, http.StatusUnauthorized, http.StatusForbidden, http.StatusTooManyRequests, http.StatusServiceUnavailable)
	if o.maxBody > 0 {
		refusals = append(refusals, http.StatusBadRequest, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType)
	}
	o.parameters = urlParameters(reflect.TypeFor[I]())
	var further []*huma.Param
	if o.changes {
		further, o.parameters = append(further, &revisionParameter), append(o.parameters, revisionParameter.Name)
		refusals = append(refusals, http.StatusConflict)
	}
	replies := map[string]*huma.Response{"431": {Description: "The URL and the headers together are over 16 KiB. The reply is plain text."}}
	maps.Copy(replies, o.replies)
	huma.Register(rs.huma, huma.Operation{
		Method: method, Path: path, OperationID: o.id, Summary: o.summary, Description: o.details, Parameters: further,
		Errors: refusals, Responses: replies, MaxBodyBytes: o.maxBody, BodyReadTimeout: 30 * time.Second,
		DefaultStatus: o.status, SkipValidateBody: o.unchecked, Security: []map[string][]string{{"token": o.right.Names()}},
	}, func(ctx context.Context, in *I) (*O, error) {
		err := reserve(ctx, heapBytes(reflect.ValueOf(in).Elem().FieldByName("Body")))
		endTurn(ctx)
		if err != nil {
			return nil, err
		}
		out, err := handler(ctx, in)
		return out, asProblem(explainStale(ctx, err))
	})
	if item := rs.huma.OpenAPI().Paths[path]; o.streamed != nil { // in a copy, or huma would read the body
		item.Put = new(*item.Put)
		item.Put.RequestBody = &huma.RequestBody{Required: true, Content: o.streamed.Content}
	}
	rs.operations = append(rs.operations, o)
}

// urlParameters lists the parameters that huma fills a request's fields from.
func urlParameters(request reflect.Type) (names []string) {
	for _, field := range reflect.VisibleFields(request) {
		if name := strings.Replace(field.Tag.Get("query"), ",explode", access.Repeatable, 1); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// A reply has only a body.
type reply[T any] struct{ Body T }

// content describes a reply whose body is a T.
func content[T any](rs *routes, description string, mediaTypes ...string) *huma.Response {
	r := &huma.Response{Description: description, Content: map[string]*huma.MediaType{}}
	for _, mediaType := range mediaTypes {
		r.Content[mediaType] = &huma.MediaType{Schema: rs.huma.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")}
	}
	return r
}
