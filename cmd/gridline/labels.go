package main

import (
	"errors"
	"strings"

	"github.com/gridline/gridline/internal/model/labels"
)

type labelFlag struct {
	Label map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"A label to set; repeat the flag for more. An empty value removes one."`
}

type selectorFlag struct {
	Selector selector `short:"l" placeholder:"NAME=VALUE" help:"The queries whose labels match, such as 'road=~primary|trunk,district!=Mitte'."`
}

type selector string

// UnmarshalText refuses an empty selector, which a script's unset variable would turn into every query.
func (s *selector) UnmarshalText(text []byte) error {
	*s = selector(text)
	if *s == "" {
		return errors.New("it is empty")
	}
	_, err := labels.ParseSelector(string(text))
	return err
}

func (s selector) parsed() labels.Selector {
	parsed, _ := labels.ParseSelector(string(s)) // UnmarshalText has checked it
	return parsed
}

func describeLabels(all map[string]string) string {
	var each []string
	for name, value := range labels.SetOf(all).All() {
		each = append(each, name+"="+value)
	}
	return strings.Join(each, ",")
}
