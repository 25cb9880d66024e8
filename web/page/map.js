// The map, and the outlines of the queries on it.

import { $, h } from "./dom.js";
import { chosen, chosenID, listed, queries, unit, view, watch } from "./state.js";

export const INK = "#1b2733";

export const boundsOf = ([west, south, east, north]) => L.latLngBounds([south, west], [north, east]);
export const placeOf = ([lon, lat]) => L.latLng(lat, lon);
export const metresPerPixel = (map) => map.containerPointToLatLng([0, 0]).distanceTo(map.containerPointToLatLng([100, 0])) / 100;

export function startMap(city, { demo }) {
  const map = L.map($("map"), { zoomSnap: 0, maxZoom: 20, doubleClickZoom: false });
  map.attributionControl.setPrefix(false);
  map.fitBounds(boundsOf(city.bbox), { paddingTopLeft: [12, 12], paddingBottomRight: [demo && innerWidth > 900 ? 236 : 12, 12] });
  let scale;
  watch([unit], () => {
    scale?.remove();
    scale = L.control.scale({ position: "bottomright", metric: unit.value !== "mph", imperial: unit.value === "mph" }).addTo(map);
  });
  new ResizeObserver(() => map.invalidateSize()).observe($("map"));

  const outlines = L.layerGroup().addTo(map);
  watch([listed, queries, chosenID, view], () => {
    outlines.clearLayers();
    const others = view.value === "traffic" ? listed.value.filter(({ id, direction }) => id !== chosenID.value && !direction) : [];
    for (const query of others) outlines.addLayer(outline(query));
    if (chosen()) outlines.addLayer(highlight(chosen()));
  });
  return map;
}

// shapeOf makes a layer of a GeoJSON area. A LineString is a road of some width.
export function shapeOf({ type, coordinates }, widthM, style) {
  const places = L.GeoJSON.coordsToLatLngs(coordinates, { LineString: 0, Polygon: 1, MultiPolygon: 2 }[type]);
  return type === "LineString" ? new Road(places, { ...style, opacity: 0.3, widthM }) : L.polygon(places, style);
}

// A Road is a line that is as many metres wide at every zoom.
const Road = L.Polyline.extend({
  getEvents() {
    return { zoomend: this.widen };
  },
  onAdd(map) {
    L.Polyline.prototype.onAdd.call(this, map);
    this.map = map;
    this.widen();
  },
  widen() {
    this.setStyle({ weight: Math.max(3, this.options.widthM / metresPerPixel(this.map)) });
  },
});

function outline(query) {
  return shapeOf(query.area, query.width_m, { color: INK, weight: 1.5, opacity: 0.55, fill: false })
    .bindTooltip(h("span", query.id), { sticky: true })
    .on("click", () => chosenID.set(query.id));
}

function highlight(query) {
  const shape = shapeOf(query.area, query.width_m, { color: INK, weight: 3, fill: false, interactive: false });
  const top = shape.getLatLngs().flat(2).reduce((a, b) => (b.lat > a.lat ? b : a));
  const label = L.tooltip(top, { content: h("span", query.id), permanent: true, direction: "top", pane: "shadowPane", className: "label", offset: [0, 2] });
  const centreLine = query.width_m ? [L.polyline(shape.getLatLngs(), { color: INK, weight: 2, interactive: false })] : [];
  return L.layerGroup([shape, ...centreLine, label]);
}

export const extentOf = (query) => shapeOf(query.area, query.width_m).getBounds();

// reveal moves the map only if a place is out of sight, or too small to see.
export function reveal(map, bounds) {
  const across = map.latLngToContainerPoint(bounds.getNorthWest()).distanceTo(map.latLngToContainerPoint(bounds.getSouthEast()));
  if (across < 24 || !map.getBounds().contains(bounds.getCenter())) map.fitBounds(bounds.pad(1), { maxZoom: 17 });
}
