// The place that a new query is about: an area or a road being drawn, or districts from a file.
// Both kinds have `kind`, `redraw(widthM)` and `discard()`.

import { shapeOf } from "./map.js";
import { view } from "./state.js";

const STYLE = { color: "#1f66b3", weight: 2.5, fillOpacity: 0.15, interactive: false };

// A Drawing gains a point with each click on the map. Points can be dragged.
export class Drawing {
  points = [];

  constructor(map, kind) {
    Object.assign(this, { map, kind, layers: L.layerGroup().addTo(map) });
    map.getContainer().classList.add("drawing");
    map.on("click", this.add, this);
  }

  add({ latlng }) {
    if (view.value !== "traffic") return; // the other tabs hide its form
    const point = L.marker(latlng, { draggable: true, keyboard: false, icon: L.divIcon({ className: "vertex", iconSize: [13, 13] }) });
    this.points.push(point.on("drag", () => this.redraw()).on("click", L.DomEvent.stop).addTo(this.layers));
    this.redraw();
  }

  undo() {
    if (this.points.length > 0) this.layers.removeLayer(this.points.pop());
    this.redraw();
  }

  redraw(widthM = this.widthM) {
    this.widthM = widthM;
    if (this.shape) this.layers.removeLayer(this.shape);
    if (this.points.length > 1) this.shape = shapeOf(this.geometry(), widthM, STYLE).addTo(this.layers);
  }

  geometry() {
    const line = this.points.map((point) => L.GeoJSON.latLngToCoords(point.getLatLng(), 7));
    return this.kind === "road" ? { type: "LineString", coordinates: line } : { type: "Polygon", coordinates: [[...line, line[0]]] };
  }

  check() {
    const least = this.kind === "road" ? "two" : "three";
    if (this.points.length < { two: 2, three: 3 }[least]) throw new Error(`Click at least ${least} points on the map first.`);
  }

  discard() {
    this.map.off("click", this.add, this).getContainer().classList.remove("drawing");
    this.layers.remove();
  }
}

const OTHER_FORMATS = { SQLite: "a GeoPackage", "\0\0'\n": "a shapefile", PK: "a zip file", "<": "KML or other XML" };

// An id such as an H3 cell's has more digits than a number holds.
const keepLongIDs = (_, value, { source } = {}) => (typeof value === "number" && /^-?\d{16,}$/.test(source) ? source : value);

function isMadeOf(geometry, type) {
  const members = geometry?.type === "GeometryCollection" ? geometry.geometries : [geometry];
  return members?.length > 0 && members.every((member) => [type, `Multi${type}`].includes(member?.type));
}

export const isLine = (geometry) => isMadeOf(geometry, "LineString");
const widthOf = (properties) => Object.entries(properties ?? {}).find(([key]) => key.toLowerCase() === "width_m")?.[1];

// Districts are the areas and roads in a GeoJSON file. Its other features, such as points, are left out.
export class Districts {
  kind = "districts";

  static async read(map, file) {
    const bytes = new Uint8Array(await file.arrayBuffer());
    const start = String.fromCharCode(...bytes.slice(0, 6));
    const format = Object.entries(OTHER_FORMATS).find(([begins]) => start.startsWith(begins))?.[1];
    if (format) throw new Error(`${file.name} is ${format}. Export it from your GIS as GeoJSON, in WGS 84 (EPSG:4326).`);
    let json;
    try {
      json = JSON.parse(new TextDecoder("utf-8", { fatal: true }).decode(bytes), keepLongIDs);
    } catch {
      throw new Error(`${file.name} is not GeoJSON: it cannot be read as JSON in UTF-8.`);
    }
    const all = Array.isArray(json?.features) ? json.features : [json?.type === "Feature" ? json : { geometry: json }];
    const features = all.filter((feature) => isMadeOf(feature?.geometry, "Polygon") || isMadeOf(feature?.geometry, "LineString"));
    if (features.length === 0) throw new Error(`${file.name} has no polygons or lines.`);
    return new Districts(map, file.name, features, all.length - features.length);
  }

  constructor(map, name, features, leftOut) {
    Object.assign(this, { name, features, leftOut, layers: L.featureGroup() });
    try {
      this.redraw(1);
    } catch {
      throw new Error(`${name} has coordinates that are not as GeoJSON wants them.`);
    }
    const bounds = this.layers.getBounds();
    if (!bounds.isValid() || !L.latLngBounds([-90, -180], [90, 180]).contains(bounds)) {
      throw new Error(`${name} is not in longitude and latitude. Export it as WGS 84 (EPSG:4326).`);
    }
    map.fitBounds(bounds, { padding: [30, 30] });
    this.layers.addTo(map);
  }

  redraw(widthM) {
    this.layers.clearLayers();
    for (const { geometry, properties } of this.features) shapeOf(geometry, Number(widthOf(properties)) || widthM, STYLE).addTo(this.layers);
  }

  hasRoads() {
    return this.features.some(({ geometry }) => isLine(geometry));
  }

  // namingOptions lists the ways to give each feature a name of its own, likeliest first.
  namingOptions() {
    const stem = this.name.replace(/\.\w+$/, "");
    const properties = Object.keys(this.features[0].properties ?? {}).sort((a, b) => /name/i.test(b) - /name/i.test(a));
    return [
      ...properties.map((key) => ({ label: `its ${key}`, names: this.features.map(({ properties }) => properties?.[key]) })),
      { label: "its id", names: this.features.map(({ id }) => id) },
      { label: "the file, numbered", names: this.features.map((_, i) => `${stem}-${i + 1}`) },
    ].filter(({ names }) => names.every((name) => typeof name === "number" || (typeof name === "string" && name)) && new Set(names).size === names.length);
  }

  collection(names) {
    const features = this.features.map(({ geometry, properties }, i) => (
      { type: "Feature", id: String(names[i]), geometry, properties: { width_m: widthOf(properties) } }));
    return { type: "FeatureCollection", features };
  }

  discard() {
    this.layers.remove();
  }
}
