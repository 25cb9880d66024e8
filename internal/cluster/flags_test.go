package cluster

import (
	"strings"
	"testing"
)

func TestFurtherFlagsTakeThePlaceOfTheLaunchersOwn(t *testing.T) {
	got := WithFlags(strings.Fields("gridline station --zone=a --advertise x --insecure-network --id 1"), strings.Fields("--advertise=y --zone b"))
	if want := "gridline station --insecure-network --id 1 --advertise=y --zone b"; strings.Join(got, " ") != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
