package reference

import (
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// Commands describes every command of a program, with the flags that reach a cluster listed once.
func Commands(app *kong.Application) string {
	p := newPage("Commands", "the commands' help")
	p.paragraph("`gridline COMMAND --help` prints the same. Flags that many commands share are [at the end](#shared-flags).")

	commands := app.Leaves(true)
	shared := sharedFlags(commands)
	var contents [][]string
	for _, command := range commands {
		name := nameOf(command)
		contents = append(contents, []string{"[" + name + "](#gridline-" + strings.ReplaceAll(name, " ", "-") + ")", plain(command.Help)})
	}
	p.table([]string{"command", "what it does"}, contents)

	for _, command := range commands {
		p.heading(2, "gridline "+nameOf(command))
		p.paragraph(plain(command.Help))
		p.paragraph(command.Detail)
		var rows [][]string
		var common []string
		for _, argument := range command.Positional {
			rows = append(rows, []string{code(argument.Summary()), describe(argument, nil)})
		}
		for _, flag := range flagsOf(command) {
			if row := rowOf(flag); slices.Contains(shared, row) {
				common = append(common, code("--"+flag.Name))
			} else {
				rows = append(rows, row[:])
			}
		}
		p.table([]string{"argument or flag", "meaning"}, rows)
		if len(common) > 0 {
			p.paragraph("[Shared flags](#shared-flags): " + strings.Join(common, ", ") + ".")
		}
	}

	p.heading(2, "Shared flags")
	var rows [][]string
	for _, row := range shared {
		rows = append(rows, row[:])
	}
	p.table([]string{"flag", "meaning"}, rows)
	return p.text()
}

func nameOf(command *kong.Node) string {
	if command.Parent.Parent == nil {
		return command.Name
	}
	return nameOf(command.Parent) + " " + command.Name
}

// flagsOf leaves out the program's own flags, such as --help.
func flagsOf(command *kong.Node) []*kong.Flag {
	if command.Parent == nil {
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(command.Flags), func(flag *kong.Flag) bool { return flag.Hidden })
	return append(flagsOf(command.Parent), own...)
}

// sharedFlags returns the rows of the flags that at least a quarter of the commands have.
func sharedFlags(commands []*kong.Node) (shared [][2]string) {
	uses := map[[2]string]int{}
	for _, command := range commands {
		for _, flag := range flagsOf(command) {
			row := rowOf(flag)
			uses[row]++
			if uses[row] == len(commands)/4+1 {
				shared = append(shared, row)
			}
		}
	}
	return shared
}

func rowOf(flag *kong.Flag) [2]string {
	return [2]string{code(flag.String()), describe(flag.Value, flag.Envs)}
}

func describe(value *kong.Value, variables []string) string {
	text := plain(value.OrigHelp)
	if value.Required && value.Flag != nil {
		text += " Required."
	}
	if value.Flag != nil && value.Flag.PlaceHolder != "" && value.Default != "" { // Without a placeholder, the flag shows its default.
		text += " Default: " + code(value.Default) + "."
	}
	for _, name := range variables {
		text += " Also " + code("$"+name) + "."
	}
	return text
}
