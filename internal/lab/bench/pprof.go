package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

// takeProfiles writes a CPU profile of the steady part and a heap profile for every node, and a CPU
// profile of the benchmark itself. A station gives few samples: hand all of theirs to pprof together.
func takeProfiles(ctx context.Context, dir string, runner *Runner, start reading.Second) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	own, err := os.Create(filepath.Join(dir, "bench.cpu"))
	if err != nil {
		return err
	}
	defer own.Close()
	p := runner.Profile
	load.SleepUntil(ctx, time.UnixMilli((start + reading.Second(p.steadyFrom())).Millis()))
	if err := pprof.StartCPUProfile(own); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: runner.Cluster.TLS, DisableKeepAlives: true}}
	var fetching errgroup.Group
	for _, n := range runner.Nodes {
		fetch := func(path, ending string) error {
			response, err := get(ctx, web, n.HTTP+"/debug/pprof/"+path, runner.Cluster.Token)
			if err != nil {
				return err
			}
			defer response.Close()
			profile, err := io.ReadAll(response)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(dir, n.Name+ending), profile, 0o644)
		}
		fetching.Go(func() error {
			return errors.Join(fetch(fmt.Sprint("profile?seconds=", p.Seconds-p.steadyFrom()+1), ".cpu"), fetch("heap", ".heap"))
		})
	}
	return fetching.Wait()
}

func get(ctx context.Context, web *http.Client, url, token string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return response.Body, nil
}
