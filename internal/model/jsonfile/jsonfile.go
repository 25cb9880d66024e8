// Package jsonfile takes JSON and GeoJSON files as editors and GIS programs save them.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// otherFormats are what a GIS saves unless it is told otherwise, by how their files begin.
var otherFormats = map[string]string{
	"SQLite format 3\x00": "a GeoPackage", "\x00\x00\x27\x0a": "a shapefile", "PK\x03\x04": "a zip file, such as a KMZ or a zipped shapefile",
	"<": "XML, such as KML or GML", "PAR1": "Parquet", "fgb": "FlatGeobuf",
}

// Text returns a file's JSON as UTF-8 without a byte order mark, or an error that says what is wrong with it and where.
func Text(file []byte) ([]byte, error) {
	for start, format := range otherFormats {
		if bytes.HasPrefix(file, []byte(start)) {
			return nil, fmt.Errorf(`it is %s, and not JSON; a GIS can export it as GeoJSON, as can "ogr2ogr -t_srs EPSG:4326 out.geojson FILE"`, format)
		}
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	switch {
	case err != nil:
		return nil, err
	case len(bytes.TrimSpace(text)) == 0:
		return nil, errors.New("the file is empty")
	case !utf8.Valid(text):
		return nil, errors.New("its text is not UTF-8; save it as that")
	case json.Valid(text):
		return text, nil
	}
	err = json.Unmarshal(text, new(any))
	if malformed, ok := errors.AsType[*json.SyntaxError](err); ok {
		err = fmt.Errorf("not valid JSON at line %d: %w", 1+bytes.Count(text[:max(malformed.Offset-1, 0)], []byte("\n")), err)
	}
	return nil, err
}
