package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
)

// AskPeriod answers a question that has a Period from the cluster's archive, with an answer for each step.
// While that takes long, it calls progress, unless that is nil, about once a second with the share that is done.
//
// When the context ends, the work is cancelled. If the gateway fails, another begins it again.
func (c *Client) AskPeriod(ctx context.Context, q api.Question, progress func(float64)) (answers []api.Answer, _ error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	} else if q.ToMS == 0 && q.Network == "" {
		return nil, errors.New("the question has no period: give ToMS, or use Ask")
	}
	err = c.anyGateway(ctx, func(gatewayURL string) (err error) {
		answers, err = c.askOneGateway(ctx, gatewayURL+"/v1/ask", body, progress)
		return err
	})
	return answers, err
}

func (c *Client) askOneGateway(ctx context.Context, url string, body []byte, progress func(float64)) ([]api.Answer, error) {
	const untilJob, cancelTimeout = 5 * time.Second, 2 * time.Second
	var reply struct {
		api.Job
		api.History
	}
	err := c.callOnce(ctx, c.options.Timeout+untilJob, http.MethodPost, url, body, &reply)
	if reply.ID == "" {
		return reply.Answers, err
	}
	url += "/" + segment(reply.ID)
	defer c.callOnce(context.WithoutCancel(ctx), cancelTimeout, http.MethodDelete, url, nil, nil) // which also frees the answers of one that is done
	for err == nil && reply.Answers == nil {
		if progress != nil {
			progress(reply.Progress)
		}
		err = c.callOnce(ctx, c.options.Timeout+untilJob, http.MethodGet, url, nil, &reply)
	}
	if StatusOf(err) == http.StatusNotFound {
		err = errors.New(err.Error()) // The gateway may have restarted, so this is no refusal of the question.
	}
	return reply.Answers, err
}
