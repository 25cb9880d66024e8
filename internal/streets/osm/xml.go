package osm

import (
	"context"
	"encoding/xml"
	"io"
	"strconv"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/gridline/gridline/internal/model/grid"
)

// scanXML reads what openstreetmap.org, Overpass, osmium and JOSM write.
func scanXML(ctx context.Context, file io.Reader, v visitor) error {
	d := xml.NewDecoder(file)
	d.CharsetReader = func(name string, text io.Reader) (io.Reader, error) {
		if e, err := htmlindex.Get(name); err == nil && name != "UTF-16" && name != "utf-16" { // which its byte order mark has had decoded
			return e.NewDecoder().Reader(text), nil
		}
		return text, nil
	}
	var w way
	var n node
	var open tags // of the way or node that is being read, if any
	for began := false; ctx.Err() == nil; {
		token, err := d.Token()
		if !began && err != nil {
			return errNoExtract
		} else if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		switch e := token.(type) {
		case xml.StartElement:
			switch name := e.Name.Local; {
			case !began && name == "osmChange":
				return unusable("it is a file of changes, and not an extract")
			case !began && name != "osm":
				return errNoExtract
			case name == "remark":
				var remark string
				_ = d.DecodeElement(&remark, &e)
				return unusable("the server that made it did not finish, and says: " + strconv.Quote(remark))
			case name == "node" && v.node != nil:
				n, open = nodeOf(e, "id"), tags{}
			case name == "way" && v.way != nil:
				w, open = way{id: nodeOf(e, "id").id, isRoad: attribute(e, "action") != "delete" && attribute(e, "visible") != "false"}, tags{}
			case name == "nd" && open != nil:
				w.nodes = append(w.nodes, nodeOf(e, "ref"))
			case name == "tag" && open != nil:
				open[attribute(e, "k")] = attribute(e, "v")
			}
			began = true
		case xml.EndElement:
			if e.Name.Local == "way" && open != nil && v.way != nil {
				if w.isRoad {
					w.road, w.isRoad = roadOf(open)
				}
				if w.isRoad {
					w.use = useOf(open)
				}
				v.way(w)
				open = nil
			} else if e.Name.Local == "node" && open != nil && v.node != nil {
				n.barred, open = barredBy(open), nil
				v.node(n)
			}
		}
	}
	return nil
}

func attribute(e xml.StartElement, name string) string {
	for _, a := range e.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

func nodeOf(e xml.StartElement, idAttribute string) (n node) {
	n.id, _ = strconv.ParseInt(attribute(e, idAttribute), 10, 64)
	lon, lonErr := strconv.ParseFloat(attribute(e, "lon"), 64)
	lat, latErr := strconv.ParseFloat(attribute(e, "lat"), 64)
	if lonErr == nil && latErr == nil {
		n.at, n.placed = grid.PointAt(lon, lat)
	}
	return n
}
