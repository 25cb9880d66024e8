package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

var web = &http.Transport{MaxIdleConnsPerHost: 1000}

func (f *foe) call(method, url, token string, body []byte, read func(io.Reader)) any {
	request, _ := http.NewRequestWithContext(f.ctx, method, url, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response, err := web.RoundTrip(request)
	if err != nil {
		time.Sleep(100 * time.Millisecond)
		return "no reply"
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && read != nil {
		read(response.Body)
	} else {
		io.Copy(io.Discard, response.Body)
	}
	return response.StatusCode
}

func (f *foe) gateway(i int) string { return f.API[i%len(f.API)] }
func (f *foe) station() string      { return f.city.Stations[0].URL }

// strangers hold silent connections, and guess tokens.
func (f *foe) strangers() {
	for _, target := range []string{f.gateway(0), f.station()} {
		u, _ := url.Parse(target)
		f.swarm("silent connections", 2500, func(int) any {
			conn, err := net.Dial("tcp", u.Host)
			if err == nil {
				defer context.AfterFunc(f.ctx, func() { conn.Close() })()
				conn.Read(make([]byte, 1))
				conn.Close()
			}
			time.Sleep(time.Second)
			return "closed"
		})
		f.swarm("guesses", 100, func(i int) any { return f.call("POST", target+"/v1/readings", fmt.Sprint("gl_", i), nil, nil) })
	}
}

// requests are for whatever costs a gateway or the leader most.
func (f *foe) requests() {
	paths := []string{"/v1/queries", "/v1/metrics", "/v1/status", "/v1/cells", "/v1/export?format=parquet", "/v1/plan", "/v1/export"}
	f.swarm("requests", 150, func(i int) any { return f.call("GET", f.gateway(i)+paths[rand.IntN(len(paths))], f.Token, nil, nil) })
}

// subscribers want every answer that is kept. Half of them read nothing, and the others soon start again.
func (f *foe) subscribers() {
	f.swarm("subscribers", 240, func(i int) any {
		return f.call("GET", f.gateway(i)+"/v1/answers?after_ms=1", f.Token, nil, func(r io.Reader) {
			if i%4 < 2 {
				<-f.ctx.Done()
			}
			io.CopyN(io.Discard, r, 8<<20)
		})
	})
}

// star is a polygon whose vertices lie in turn on two circles, as parts of the city's width.
func (f *foe) star(vertices int, inner, outer float64) api.Geometry {
	at, width := f.city.Stations[0], f.city.BBox[2]-f.city.BBox[0]
	ring := make([][2]float64, vertices+1)
	for i := range ring {
		sin, cos := math.Sincos(2 * math.Pi * float64(i%vertices) / float64(vertices))
		radius := width * []float64{inner, outer}[i%2]
		ring[i] = [2]float64{at.Lon + radius*cos, at.Lat + radius*sin}
	}
	return api.Polygon(ring)
}

// costly returns queries that each make the most of one kind of cost.
func (f *foe) costly() (bodies [][]byte) {
	everywhere := api.Box(-180, -90, 180, 90)
	for _, q := range []api.Query{
		{Area: f.star(9000, 0.001, 0.004), WindowS: 1, Epsilon: 0.5}, // thousands of edges over one cell's readings
		{Area: f.star(2000, 0.01, 0.5), WindowS: 1, Epsilon: 0.5},    // every cell on the border
		{Area: everywhere, WindowS: 3600},                            // memory, and history
		{Area: everywhere, WindowS: 1},                               // a whole exact pane each second
	} {
		q.Quantiles, q.RefreshS = []float64{0.5}, 1
		body, _ := json.Marshal(q)
		bodies = append(bodies, body)
	}
	return bodies
}

// queries are made until there are 2,000, and then made anew, so that history is read again and again.
func (f *foe) queries() {
	bodies := f.costly()
	if *kind >= 0 {
		bodies = bodies[*kind:][:1]
	}
	f.swarm("queries", 16, func(i int) any {
		url := fmt.Sprint(f.gateway(i/4), "/v1/queries/hostile-", i%2000)
		if i >= 2000 {
			f.call("DELETE", url, f.Token, nil, nil)
		}
		return f.call("PUT", url, f.Token, bodies[i%len(bodies)], nil)
	})
}

func (f *foe) questions() {
	body, _ := json.Marshal(api.Question{Area: api.Box(-180, -90, 180, 90), Quantiles: []float64{0.5}, WindowS: 600})
	f.swarm("questions", 40, func(i int) any { return f.call("POST", f.gateway(i)+"/v1/ask", f.Token, body, nil) })
}

// bodies go to one station: JSON that is costly to read, and JSON that is costly to refuse.
func (f *foe) bodies() {
	const old = `{"vehicle":"1","time_ms":1,"lon":0,"lat":0,"speed_mps":1},`
	kinds := [][]byte{[]byte(`{"readings":[` + strings.Repeat(old, 60_000) + `1]}`), []byte(`{"readings":[` + strings.Repeat("1,", 100_000) + `1]}`)}
	f.swarm("bodies", 100, func(i int) any { return f.call("POST", f.station()+"/v1/readings", f.Token, kinds[i%2], nil) })
}

// streams carry readings that are just too late, so that each is looked up and none is counted.
func (f *foe) streams() { f.pour("streams", 3*time.Second) }

// crowding carries new readings, all for one cell.
func (f *foe) crowding() { f.pour("crowding", 0) }

func (f *foe) pour(name string, age time.Duration) {
	at := f.city.Stations[0]
	f.swarm(name, 50, func(int) any {
		stream, err := client.DialStream(f.ctx, f.station(), client.SendOptions{Token: f.Token, Backlog: 1 << 15})
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			return "refused"
		}
		defer stream.Close()
		one, _ := client.NewReading("1", time.Now(), at.Lon, at.Lat, 10)
		readings := make([]client.Reading, 4096)
		for f.ctx.Err() == nil && stream.Err() == nil {
			for i := range readings {
				readings[i] = one
				readings[i].Vehicle, readings[i].Time = rand.Uint64(), time.Now().Add(-age).UnixMilli()
			}
			if stream.Send(readings, func(v []client.ReadingStatus) { f.count(fmt.Sprint(name, ": readings ", v[0]), len(v)) }) != nil {
				time.Sleep(20 * time.Millisecond)
			}
		}
		return "broken"
	})
}
