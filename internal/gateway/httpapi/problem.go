package httpapi

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/validation"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/platform/access"
)

// maxErrors is how many of a request's errors a problem lists.
const maxErrors = 10

// refuse returns an RFC 9457 problem about one field, such as "body.window_s".
func refuse(status int, field, format string, args ...any) error {
	return huma.NewError(status, "", &huma.ErrorDetail{Location: field, Message: fmt.Sprintf(format, args...)})
}

func invalid(field, format string, args ...any) error {
	return refuse(http.StatusUnprocessableEntity, field, format, args...)
}

// asProblem gives any error a status. An error without a status of its own is the cluster's fault, and worth trying again.
func asProblem(err error) error {
	if err == nil {
		return nil
	}
	if problem, ok := errors.AsType[huma.StatusError](err); ok {
		return problem
	}
	if refusal, ok := errors.AsType[*access.Refusal](err); ok {
		return huma.ErrorWithHeaders(huma.NewError(refusal.Status, refusal.Detail), refusal.Header())
	}
	if failure, ok := errors.AsType[*control.Failure](err); ok {
		return huma.NewError(failure.Status, failure.Detail)
	}
	return huma.Error503ServiceUnavailable(err.Error())
}

// explainUnknownKeys says what was probably meant by each key that a request's body may not have.
func (rs *routes) explainUnknownKeys(ctx huma.Context, _ string, body any) (any, error) {
	problem, ok := body.(*huma.ErrorModel)
	if !ok {
		return body, nil
	}
	for _, e := range problem.Errors[:min(len(problem.Errors), maxErrors)] {
		if e != nil && e.Message == validation.MsgUnexpectedProperty {
			known, key := rs.allowedKeys(ctx.Operation().RequestBody.Content["application/json"].Schema, strings.TrimPrefix(e.Location, "body."))
			e.Message = "unknown key; " + mistake.Name(key, known)
		}
	}
	return problem, nil
}

// allowedKeys follows a path such as "limits.rules" as far as a schema knows it. It returns the keys that are allowed there, and
// the rest of the path.
func (rs *routes) allowedKeys(schema *huma.Schema, path string) (known []string, rest string) {
	if schema.Ref != "" {
		schema = rs.huma.OpenAPI().Components.Schemas.SchemaFromRef(schema.Ref)
	}
	if key, inner, nested := strings.Cut(path, "."); nested && schema.Properties[key] != nil {
		return rs.allowedKeys(schema.Properties[key], inner)
	}
	return slices.Sorted(maps.Keys(schema.Properties)), path
}

// tidyProblem makes a problem's detail name the fields at fault, and keeps it from echoing megabytes of the request.
func tidyProblem(_ huma.Context, _ string, body any) (any, error) {
	problem, ok := body.(*huma.ErrorModel)
	if !ok {
		return body, nil
	}
	problem.Type = "about:blank"
	problem.Errors = slices.DeleteFunc(problem.Errors, func(e *huma.ErrorDetail) bool { return e == nil })
	problem.Errors = problem.Errors[:min(len(problem.Errors), maxErrors)]
	var messages []string
	for _, e := range problem.Errors {
		e.Value = nil
		e.Location = fmt.Sprintf("%.300s", e.Location)
		e.Message = fmt.Sprintf("%.600s", e.Message)
		if _, field, nested := strings.Cut(e.Location, "."); nested {
			messages = append(messages, field+": "+e.Message)
		} else {
			messages = append(messages, strings.TrimPrefix(e.Location+": "+e.Message, ": "))
		}
	}
	if len(messages) > 0 {
		problem.Detail = strings.Join(messages, "; ")
	}
	return problem, nil
}

// refusals answers unknown paths and methods with problems too.
func (rs *routes) refusals() http.Handler {
	mux := http.NewServeMux()
	for path, methods := range rs.methods {
		allowed := strings.Join(methods, ", ")
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Allow", allowed)
			writeProblem(w, http.StatusMethodNotAllowed, "this path takes only "+allowed)
		})
	}
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		detail := "there is no such path; /openapi.yaml lists them all"
		if r.URL.Path == "/v1/readings" {
			detail = "readings go to a station, not to a gateway; /v1/city gives the stations' URLs"
		}
		writeProblem(w, http.StatusNotFound, detail)
	})
	return mux
}

func writeProblem(w http.ResponseWriter, status int, detail string) {
	(&access.Refusal{Status: status, Detail: detail}).Write(w)
}
