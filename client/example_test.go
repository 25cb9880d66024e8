package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// Register a standing query, send readings, and receive the answer for the window that they are in.
func Example() {
	ctx := context.Background()
	gateways, token := exampleCluster() // the "api" and "token" of a cluster's cluster.json
	c, err := client.New(client.Options{API: gateways, Token: token})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	query, err := c.PutQuery(ctx, "harbor", api.Query{
		Area:      api.Box(5.10, 52.00, 5.12, 52.02),
		Quantiles: []float64{0.5},
		WindowS:   60,
		RefreshS:  1,
		Epsilon:   0.01,
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.DeleteQuery(ctx, query.ID)

	// Readings go to stations, not to gateways.
	city, err := c.City(ctx)
	if err != nil {
		log.Fatal(err)
	}
	sender, err := client.NewSender([]string{city.Stations[0].URL, city.Stations[1].URL}, client.SendOptions{Token: token})
	if err != nil {
		log.Fatal(err)
	}
	defer sender.Close()

	now := time.Now()
	var readings []client.Reading
	for i, speedMPS := range []float64{8, 12.5, 20} {
		r, err := client.NewReading(fmt.Sprint("bus-", i), now, 5.11, 52.01, speedMPS)
		if err != nil {
			log.Fatal(err)
		}
		readings = append(readings, r)
	}
	statuses, err := sender.Send(ctx, readings)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(statuses)

	answers, err := c.Watch(ctx, client.WatchOptions{Queries: []string{query.ID}, AfterMS: now.UnixMilli()})
	if err != nil {
		log.Fatal(err)
	}
	defer answers.Close()
	answer, err := answers.Next()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer.Status, answer.Count, "readings")
	for _, v := range answer.Values {
		fmt.Printf("p%v is %v m/s\n", 100*v.Quantile, v.SpeedMPS)
	}
	// Output:
	// [saved saved saved]
	// ok 3 readings
	// p50 is 12.5 m/s
}

// Ask once about the last minute, in an area that has had no traffic.
func ExampleClient_Ask() {
	gateways, token := exampleCluster()
	c, err := client.New(client.Options{API: gateways, Token: token})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	answer, err := c.Ask(context.Background(), api.Question{
		Area:      api.Box(5.17, 52.07, 5.19, 52.09),
		Quantiles: []float64{0.85},
		WindowS:   60,
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer.Status, answer.Count, "readings")
	// Output: empty 0 readings
}

// A request that a gateway refuses returns an *api.Problem, which names the field at fault.
func ExampleStatusOf() {
	gateways, token := exampleCluster()
	c, err := client.New(client.Options{API: gateways, Token: token})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	_, err = c.PutQuery(context.Background(), "mistaken", api.Query{
		Area:      api.Box(5.10, 52.00, 5.12, 52.02),
		Quantiles: []float64{85},
		WindowS:   60,
		RefreshS:  1,
	})
	fmt.Println(client.StatusOf(err), err)
	// Output: 422 quantiles[0]: 85 is not from 0 to 1 (the 85th percentile is 0.85)
}
