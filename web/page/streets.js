// The city's streets and their names. Only those in view are loaded, main roads first.

import { get, retry } from "./api.js";
import { h } from "./dom.js";
import { bboxOf } from "./map.js";
import { Sheet } from "./sheet.js";
import { signal, watch } from "./state.js";

// The streets that are loaded, as GeoJSON features.
const streets = signal([]);

const MAX_LOADED = 6000;
const WIDTH_M = { motorway: 18, trunk: 15, primary: 12, secondary: 11, tertiary: 9, minor: 7 };
const FONT_PX = 11;

export function startStreets(map) {
  // Roads go under the speeds, and their names over everything that is drawn.
  const sheet = (pane, zIndex, paint) => new Sheet({ pane, zIndex, paint: (context, pixelsOf, scale) =>
    paint(context, streets.value.map(({ geometry, properties: { name, kind } }) => ({ name, kind, points: pixelsOf(geometry.coordinates) })), scale) }).addTo(map);
  const layers = [sheet("streets", 190, paintRoads), sheet("names", 450, paintNames)];
  watch([streets], () => layers.forEach((layer) => layer.repaint()));

  let [loaded, newest] = [undefined, 0];
  const load = async () => {
    if (loaded?.contains(map.getBounds())) return;
    const [bounds, request] = [map.getBounds().pad(0.2), ++newest];
    const { features, total, credit } = await retry(() => request === newest && get(`v1/streets?limit=${MAX_LOADED}&bbox=${bboxOf(bounds)}`));
    if (request !== newest) return;
    loaded = total === features.length ? bounds : undefined;
    // The control takes markup, and counts each credit that is added.
    if (credit) map.attributionControl.removeAttribution(h("p", credit).innerHTML).addAttribution(h("p", credit).innerHTML);
    // Of the last kind that fitted there is only a part, which would look like roads that are missing.
    const whole = features.filter(({ properties }) => loaded || properties.kind !== features.at(-1).properties.kind);
    streets.set(whole.length > 0 ? whole : features);
  };
  map.on("moveend", load);
  load();
}

function paintRoads(context, roads, scale) {
  const paths = new Map(Object.keys(WIDTH_M).toReversed().map((kind) => [kind, new Path2D()]));
  for (const { kind, points } of roads) points.forEach(({ x, y }, i) => paths.get(kind)[i ? "lineTo" : "moveTo"](x, y));
  for (const [colour, edge] of [["#c3cad2", 1.5], ["white", 0]]) {
    for (const [kind, path] of paths) {
      const width = Math.min(WIDTH_M[kind] / scale, 2.5 * WIDTH_M[kind]);
      if (edge === 0 && width < 1.5) continue;
      Object.assign(context, { strokeStyle: colour, lineWidth: width < 1.5 ? WIDTH_M[kind] / 9 : width + edge });
      context.stroke(path);
    }
  }
}

// paintNames writes each name beside a straight part of its road, unless that would cover another name or repeat one that is near.
function paintNames(context, roads, scale) {
  const clearance = 6 + Math.min(9, 7 / scale); // of the colours beside the middle of the road
  Object.assign(context, { font: `500 ${FONT_PX}px system-ui, sans-serif`, textAlign: "center", fillStyle: "#33404d", strokeStyle: "#ffffffd9", lineWidth: 3 });
  const [taken, written] = [new Set(), new Map()];
  for (const { name, from, to } of straightParts(roads)) {
    const [width, middle] = [context.measureText(name).width, from.add(to).divideBy(2)];
    if (from.distanceTo(to) < 0.8 * width || written.get(name)?.some((other) => other.distanceTo(middle) < 260)) continue;
    const angle = Math.atan((to.y - from.y) / (to.x - from.x));
    const squares = [];
    for (let along = -width / 2; along <= width / 2; along += 4) {
      for (const up of [clearance - 3, clearance - 3 + FONT_PX]) {
        const [x, y] = [middle.x + along * Math.cos(angle) + up * Math.sin(angle), middle.y + along * Math.sin(angle) - up * Math.cos(angle)];
        squares.push(`${Math.floor(x / FONT_PX)} ${Math.floor(y / FONT_PX)}`);
      }
    }
    if (squares.some((square) => taken.has(square))) continue;
    for (const square of squares) taken.add(square);
    written.set(name, [...(written.get(name) ?? []), middle]);
    context.save();
    context.translate(middle.x, middle.y);
    context.rotate(angle);
    context.strokeText(name, 0, -clearance);
    context.fillText(name, 0, -clearance);
    context.restore();
  }
}

// straightParts joins the stretches of each road, which come in order, since far out no single one is as long as its name.
function* straightParts(roads) {
  let line = [];
  for (const [i, { name, points }] of roads.entries()) {
    line.push(...points);
    if (name && roads[i + 1]?.name === name && roads[i + 1].points[0].equals(points.at(-1))) continue;
    const corners = name ? L.LineUtil.simplify(line, 4) : [];
    for (let j = 1; j < corners.length; j++) if (corners[j - 1].distanceTo(corners[j]) > 30) yield { name, from: corners[j - 1], to: corners[j] };
    line = [];
  }
}
