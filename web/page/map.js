// The map, and shapes on it.

import { $, narrow } from "./dom.js";
import { centre, unit, watch } from "./state.js";

export const INK = "#1b2733";

export const boundsOf = ([west, south, east, north]) => L.latLngBounds([south, west], [north, east]);
export const placeOf = ([lon, lat]) => L.latLng(lat, lon);
export const metresPerPixel = (map) => map.containerPointToLatLng([0, 0]).distanceTo(map.containerPointToLatLng([100, 0])) / 100;

// bboxOf is a part of the map as the API takes it.
export const bboxOf = (bounds) => [bounds.getWest(), bounds.getSouth(), bounds.getEast(), bounds.getNorth()].map((degrees) => degrees.toFixed(5)).join();

// partsOf lists the lines or the rings of a GeoJSON area.
export const partsOf = ({ type, coordinates }) => (type === "LineString" ? [coordinates] : type === "MultiPolygon" ? coordinates.flat() : coordinates);
export const isRoad = ({ area }) => area.type.endsWith("LineString");

export function startMap(city) {
  const map = L.map($("map"), { zoomSnap: 0, maxZoom: 20, doubleClickZoom: false, trackResize: false, wheelPxPerZoomLevel: 110 });
  map.attributionControl.setPrefix(false);
  map.fitBounds(boundsOf(city.bbox), { paddingTopLeft: [12, 12], paddingBottomRight: [narrow.matches ? 12 : 270, 12] });
  const told = () => [map.getCenter().lat.toFixed(5), map.getCenter().lng.toFixed(5), map.getZoom().toFixed(2)].join();
  let shown;
  watch([centre], () => {
    const [lat, lon, zoom] = centre.value?.split(",").map(Number) ?? [];
    if (centre.value !== shown && Math.abs(lat) < 90 && Math.abs(lon) < 360 && zoom >= 0) map.setView([lat, lon], zoom, { animate: false });
  });
  map.on("moveend", () => centre.set((shown = told())));
  let scale;
  watch([unit], () => {
    scale?.remove();
    scale = L.control.scale({ position: "bottomright", metric: unit.value !== "mph", imperial: unit.value === "mph" }).addTo(map);
  });
  new ResizeObserver(() => $("map").clientHeight > 0 && map.invalidateSize()).observe($("map"));
  // For a keyboard, Enter is a click in the middle, where a cross is shown.
  $("map").addEventListener("keydown", ({ key, target }) => key === "Enter" && target === $("map") && map.fire("click", { latlng: map.getCenter() }));
  for (const type of ["keydown", "pointerdown"]) addEventListener(type, () => $("map").classList.toggle("keyboard", type === "keydown"), { capture: true });
  return map;
}

// shapeOf makes a layer of a GeoJSON area. A line is a road of some width.
export function shapeOf({ type, coordinates, geometries }, widthM, style) {
  if (type === "GeometryCollection") return L.featureGroup(geometries.map((member) => shapeOf(member, widthM, style)));
  const places = L.GeoJSON.coordsToLatLngs(coordinates, { LineString: 0, MultiLineString: 1, Polygon: 1, MultiPolygon: 2 }[type]);
  return type.endsWith("LineString") ? new Road(places, { ...style, opacity: 0.3, widthM }) : L.polygon(places, style);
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

export function extentOf(...queries) {
  const bounds = L.latLngBounds([]);
  for (const { area } of queries) for (const point of partsOf(area).flat()) bounds.extend(placeOf(point));
  return bounds;
}

// reveal moves the map only if a place is out of sight, or too small to see.
export function reveal(map, bounds) {
  const across = map.latLngToContainerPoint(bounds.getNorthWest()).distanceTo(map.latLngToContainerPoint(bounds.getSouthEast()));
  if (across < 24 || !map.getBounds().contains(bounds.getCenter())) map.fitBounds(bounds.pad(0.3), { maxZoom: 17 });
}
