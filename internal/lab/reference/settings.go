package reference

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"regexp"
	"strings"

	"github.com/gridline/gridline/internal/model/city"
)

var (
	goName      = regexp.MustCompile(`\b[A-Z]\w+`)
	journalFile = regexp.MustCompile(`\((journal/[\w/-]+\.md)\)`)
)

// Settings describes the city file, from the Go file that declares city.File.
func Settings(source string) (string, error) {
	parsed, err := parser.ParseFile(token.NewFileSet(), source, nil, parser.ParseComments)
	if err != nil {
		return "", err
	}
	comments := map[string]string{}
	for node := range ast.Preorder(parsed) {
		if spec, ok := node.(*ast.TypeSpec); ok && spec.Name.Name == "File" {
			for _, field := range spec.Type.(*ast.StructType).Fields.List {
				comments[field.Names[0].Name] = field.Doc.Text()
			}
		}
	}
	keys := map[string]string{}
	for field := range reflect.TypeFor[city.File]().Fields() {
		keys[field.Name], _, _ = strings.Cut(field.Tag.Get("json"), ",")
	}
	numbers := map[string]city.Number{}
	for _, n := range new(city.File).Numbers() {
		numbers[n.Name] = n
	}

	var rows [][]string
	for field := range reflect.TypeFor[city.File]().Fields() {
		if comments[field.Name] == "" {
			return "", fmt.Errorf("city.File.%s has no comment above it", field.Name)
		}
		meaning := goName.ReplaceAllStringFunc(plain(comments[field.Name]), func(word string) string {
			if key, ok := keys[word]; ok {
				return code(key)
			}
			return word
		})
		row := []string{journalFile.ReplaceAllString(meaning, "([why](../../$1))"), "", "", "no"}
		if n, ok := numbers[keys[field.Name]]; ok {
			row[1], row[2] = fmt.Sprint(n.Default), fmt.Sprintf("%d to %d", n.Least, n.Most)
		}
		if mayChange(field) {
			row[3] = "yes"
		}
		rows = append(rows, row)
	}
	p := newPage("The city file", "the comments of city.File")
	p.paragraph("The city file is JSON, and an unknown key is refused. A number that is left out, or is 0, takes its default. " +
		"To change a setting that can change, edit the coordinators' copies of the file, and restart the coordinators in turn.")
	p.table([]string{"setting", "default", "range", "can change"}, rows)
	return p.text(), nil
}

// mayChange reports whether city.File.Fixed leaves a field out.
func mayChange(field reflect.StructField) bool {
	var f city.File
	switch value := reflect.ValueOf(&f).Elem().FieldByIndex(field.Index); value.Kind() {
	case reflect.Slice:
		value.Set(reflect.MakeSlice(field.Type, 1, 1))
	case reflect.String:
		value.SetString("UTC")
	default:
		value.Set(reflect.ValueOf(1).Convert(field.Type))
	}
	return reflect.ValueOf(f.Fixed()).FieldByIndex(field.Index).IsZero()
}
