package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/limits"
)

// appendReading writes a reading as a device would, but for its heading and class.
func appendReading(b []byte, r client.Reading) []byte {
	b = strconv.AppendUint(append(b, `{"vehicle":"`...), r.Vehicle, 10)
	b = strconv.AppendInt(append(b, `","time_ms":`...), r.Time, 10)
	b = strconv.AppendFloat(append(b, `,"lon":`...), float64(r.Position.X)/1e7, 'f', -1, 64)
	b = strconv.AppendFloat(append(b, `,"lat":`...), float64(r.Position.Y)/1e7, 'f', -1, 64)
	b = strconv.AppendFloat(append(b, `,"speed_mps":`...), float64(r.Speed)/100, 'f', -1, 64)
	return append(b, '}')
}

func appendList(b []byte, readings []client.Reading) []byte {
	b = append(b, `{"readings":[`...)
	for _, r := range readings {
		b = append(appendReading(b, r), ',')
	}
	return append(b[:len(b)-1], "]}"...)
}

// statusesOf reads the reply to a request, or a refusal in MQTT.
func statusesOf(reply []byte, readings int) []client.ReadingStatus {
	var result struct {
		Saved  int
		Others []struct {
			Index  int
			Status string
		}
	}
	if json.Unmarshal(reply, &result) != nil || result.Saved+len(result.Others) != readings {
		return nil
	}
	statuses := all(client.Saved, readings)
	for _, other := range result.Others {
		statuses[other.Index] = statusNamed(other.Status)
	}
	return statuses
}

func statusNamed(name string) client.ReadingStatus {
	for _, status := range []client.ReadingStatus{client.Shed, client.Late, client.Early, client.Invalid, client.Expired} {
		if status.String() == name {
			return status
		}
	}
	return client.Unknown
}

// A poster sends over HTTP, which takes a further connection for each request that is not yet answered.
type poster struct {
	client     http.Client
	url, token string
	unanswered atomic.Int32
}

func newPoster(f *Fleet, url string, number int) *poster {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialer(address, number).DialContext(ctx, network, address)
	}
	transport := &http.Transport{DialContext: dial, TLSClientConfig: f.TLS, MaxIdleConnsPerHost: mostUnanswered}
	return &poster{client: http.Client{Transport: transport, Timeout: limits.AckTimeout}, url: url + "/v1/readings", token: f.Token}
}

func (p *poster) send(readings []client.Reading, settled func([]client.ReadingStatus)) {
	go func() {
		defer p.unanswered.Add(-1)
		if p.unanswered.Add(1) > mostUnanswered {
			settled(all(client.Shed, len(readings)))
		} else {
			settled(p.post(readings))
		}
	}()
}

func (p *poster) post(readings []client.Reading) []client.ReadingStatus {
	request, _ := http.NewRequest(http.MethodPost, p.url, bytes.NewReader(appendList(make([]byte, 0, 128*len(readings)), readings)))
	request.Header.Set("Authorization", "Bearer "+p.token)
	if response, err := p.client.Do(request); err == nil {
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body)
		if response.StatusCode == http.StatusServiceUnavailable {
			return all(client.Shed, len(readings))
		} else if statuses := statusesOf(reply, len(readings)); statuses != nil {
			return statuses
		}
	}
	return all(client.Unknown, len(readings))
}

func (p *poster) Close() error {
	p.client.CloseIdleConnections()
	return nil
}
