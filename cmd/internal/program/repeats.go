package program

import (
	"encoding"
	"fmt"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// RefuseRepeats refuses a second value for a flag that holds one, or for a name in a flag of NAME=VALUE pairs. Kong would drop the first.
func RefuseRepeats() kong.Option {
	return kong.PostBuild(func(k *kong.Kong) error {
		return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
			if flag, ok := node.(*kong.Flag); ok && !isList(flag) {
				flag.Mapper = &oneValue{Mapper: flag.Mapper, isBool: flag.IsBool()}
			}
			return next(nil)
		})
	})
}

// isList reports whether each value of a flag is added to the earlier ones.
func isList(flag *kong.Flag) bool {
	_, readsItself := flag.Target.Addr().Interface().(encoding.TextUnmarshaler)
	return flag.IsSlice() && !readsItself && flag.Tag.Type != "filecontent"
}

// oneValue remembers what a flag has been given.
type oneValue struct {
	kong.Mapper
	isBool bool
	source *kong.Scanner
	given  map[string]string // by that source
}

func (o *oneValue) IsBool() bool { return o.isBool }

func (o *oneValue) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	token := ctx.Scan.Peek()
	text := fmt.Sprint(token.Value)
	if o.isBool && token.Type != kong.FlagValueToken {
		text = "true"
	}
	if o.source != ctx.Scan { // The command line overrides a variable or a default.
		o.source, o.given = ctx.Scan, map[string]string{}
	}
	values := []string{text}
	if ctx.Value.IsMap() {
		values = kong.SplitEscaped(text, ctx.Value.Tag.MapSep)
	}
	for _, value := range values {
		name := "it"
		if ctx.Value.IsMap() {
			name, _, _ = strings.Cut(value, "=")
		}
		if earlier, twice := o.given[name]; twice && earlier != value {
			return fmt.Errorf("%s is given twice, and takes one value", name)
		}
		o.given[name] = value
	}
	return o.Mapper.Decode(ctx, target)
}
