package load

import (
	"context"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// followEvery is how often the cluster is asked whether a station has moved, or late_s has been raised.
const followEvery = 2 * time.Second

// FollowCity calls f with the city as the cluster describes it, again and again until ctx ends. The options are ones that Discover has taken.
func FollowCity(ctx context.Context, options client.Options, f func(api.City)) {
	apiClient, err := client.New(options)
	if err != nil {
		return
	}
	defer apiClient.Close()
	for SleepUntil(ctx, time.Now().Add(followEvery)) {
		if c, err := apiClient.City(ctx); err == nil {
			f(c)
		}
	}
}

// URLsOf returns the stations' URLs, in the city's order. A station that has not joined has an empty URL.
func URLsOf(c api.City) (urls []string) {
	for _, s := range c.Stations {
		urls = append(urls, s.URL)
	}
	return urls
}

// Joined returns each URL once, and leaves out the empty URLs of stations that have not joined.
func Joined(urls []string) (joined []string) {
	seen := map[string]bool{"": true}
	for _, url := range urls {
		if !seen[url] {
			joined, seen[url] = append(joined, url), true
		}
	}
	return joined
}
