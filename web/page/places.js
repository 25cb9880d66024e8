// The queries on the map: each street and area in its colour, and what a click or the pointer finds there.

import { NO_FIGURE, answerOf, isDoubtful, palette, past, referenceOf, showsCells, usual } from "./colours.js";
import { $, h } from "./dom.js";
import { found, inView, narrowed } from "./finder.js";
import { capital, counted, describePace, evidenceOf, figureOf, jamOf, marksOf, measureName, nameOf, numberless, observedShare, unitOf } from "./format.js";
import { INK, isRoad, partsOf } from "./map.js";
import { Sheet } from "./sheet.js";
import { choose, chosen, chosenQuery, colouring, measure, reachable, search, side, study, unit, vehicles, view, watch } from "./state.js";

const LANE_M = 7;
const REACH_PX = matchMedia("(pointer: coarse)").matches ? 18 : 9;

export function startPlaces(map) {
  let shapes = [];
  const paint = (context, pixelsOf, scale) => {
    const width = Math.min(9, Math.max(scale > 12 ? 1.5 : 2.5, LANE_M / scale));
    const colourOf = showsCells() ? (query) => (query.direction ? NO_FIGURE : INK) : palette();
    const shapeOf = (query) => ({
      query, colour: colourOf(query), dashed: !showsCells() && isDoubtful(query), parts: partsOf(query.area).map((part) => inLane(pixelsOf(part), query.direction, width)),
    });
    shapes = view.value === "cluster" ? [] : narrowed(inView).map(shapeOf);
    paintAreas(context, shapes.filter(({ query }) => !isRoad(query)), shapes.some(({ query }) => isRoad(query)));
    paintRoads(context, shapes.filter(({ query }) => isRoad(query)), showsCells() ? 1.5 : width);
    if (chosen() && view.value !== "travel") highlight(context, shapeOf(chosen()), width);
  };
  const sheet = new Sheet({ pane: "places", zIndex: 350, paint }).addTo(map);
  watch([inView, found, search, vehicles, colouring, measure, unit, usual, past, chosenQuery, view, reachable, side], () => sheet.repaint());

  const queryAt = (place) => ($("map").matches(".drawing") ? undefined : nearest(shapes, map.latLngToLayerPoint(place)));
  const tooltip = L.tooltip({ direction: "top", offset: [0, -8] });
  map.on("mousemove", ({ latlng }) => {
    const query = queryAt(latlng);
    $("map").classList.toggle("pointing", Boolean(query));
    if (query && !showsCells()) tooltip.setLatLng(latlng).setContent(describe(query)).addTo(map);
    else tooltip.remove();
  });
  map.on("mouseout movestart", () => tooltip.remove());
  map.on("click", ({ latlng }) => {
    const query = queryAt(latlng);
    if (!query || view.value === "travel") return; // where a click picks a route
    choose(query);
    if (view.value === "history") study.set({ ...study.value, show: "time" });
  });
}

// inLane moves a line for one direction to its side of the road, so that both directions of a street can be seen.
function inLane(points, direction, width) {
  if (!direction) return points;
  if (direction === "against") points.reverse();
  return points.map((point, i) => {
    const [from, to] = [points[i - 1] ?? point, points[i + 1] ?? point];
    const factor = ((side.value === "left" ? -1 : 1) * (width / 2 + 0.4)) / (from.distanceTo(to) || 1);
    return new L.Point(point.x - factor * (to.y - from.y), point.y + factor * (to.x - from.x));
  });
}

function trace(parts, path = new Path2D()) {
  for (const points of parts) points.forEach(({ x, y }, i) => (i ? path.lineTo(x, y) : path.moveTo(x, y)));
  return path;
}

// Areas are paler under streets, whose colours they would hide.
function paintAreas(context, areas, underRoads) {
  for (const { parts, colour, dashed } of areas) {
    const path = trace(parts);
    context.setLineDash(dashed ? [6, 5] : []);
    Object.assign(context, { fillStyle: colour + (showsCells() ? "00" : underRoads ? "12" : "55"), strokeStyle: `${colour}aa`, lineWidth: 1.5 });
    context.fill(path, "evenodd");
    context.stroke(path);
  }
  context.setLineDash([]);
}

function paintRoads(context, roads, width) {
  const [paths, dashes] = [new Map([[NO_FIGURE, new Path2D()]]), new Map()];
  for (const { parts, colour, dashed } of roads) {
    const under = dashed ? NO_FIGURE : colour;
    paths.set(under, trace(parts, paths.get(under)));
    if (dashed) dashes.set(colour, trace(parts, dashes.get(colour)));
  }
  const stroke = (some) => some.forEach((path, strokeStyle) => Object.assign(context, { strokeStyle, lineWidth: width }).stroke(path));
  stroke(paths);
  context.setLineDash([width, 2 * width]);
  stroke(dashes);
  context.setLineDash([]);
  if (width > 5) paintArrows(context, roads, width);
}

function paintArrows(context, roads, width) {
  const arrows = new Path2D();
  for (const { parts: [points] } of roads.filter(({ query }) => query.direction)) {
    const lengths = points.slice(1).map((point, i) => point.distanceTo(points[i]));
    const i = lengths.indexOf(Math.max(...lengths));
    const middle = points[i].add(points[i + 1]).divideBy(2);
    const { x, y } = points[i + 1].subtract(points[i]).multiplyBy(width / 3.5 / lengths[i]);
    trace([[middle.add([-x - y, x - y]), middle.add([x, y]), middle.add([y - x, -x - y])]], arrows);
  }
  Object.assign(context, { strokeStyle: "white", lineWidth: 1.5 }).stroke(arrows);
}

function highlight(context, shape, width) {
  const strokes = isRoad(shape.query) ? [[INK, width + 7], ["white", width + 3]] : [[INK, 2.5]];
  for (const [strokeStyle, lineWidth] of strokes) Object.assign(context, { strokeStyle, lineWidth }).stroke(trace(shape.parts));
  if (isRoad(shape.query)) paintRoads(context, [shape], width);
}

// nearest returns the nearest road within reach of a pixel, or else the smallest area that holds it.
function nearest(shapes, pixel) {
  let [road, least, area, smallest] = [undefined, REACH_PX, undefined, Infinity];
  for (const { query, parts } of shapes) {
    if (isRoad(query)) {
      for (const points of parts) {
        for (let i = 1; i < points.length; i++) {
          const distance = L.LineUtil.pointToSegmentDistance(pixel, points[i - 1], points[i]);
          if (distance < least) [road, least] = [query, distance];
        }
      }
    } else if (holds(parts, pixel)) {
      const { x, y } = L.bounds(parts.flat()).getSize();
      if (x * y < smallest) [area, smallest] = [query, x * y];
    }
  }
  return road ?? area;
}

const scratch = h("canvas").getContext("2d");
const holds = (rings, { x, y }) => scratch.isPointInPath(trace(rings), x, y, "evenodd");

function describe(query) {
  const answer = answerOf(query);
  const kind = answer && numberless(query, answer);
  const evidence = answer?.count > 0 && [counted(answer.count, "reading"), ...marksOf(evidenceOf(query, answer))].join(", ");
  const lines = [kind?.title ?? describeFigure(query, answer), evidence, query.mixed_with && `Mixed with ${query.mixed_with}`];
  return h("div", h("b", nameOf(query)), lines.filter(Boolean).map((line) => [h("br"), line]));
}

function describeFigure(query, answer) {
  if (colouring.value === "jams" && answer?.verdict.mean_by_time_mps !== undefined) {
    return [jamOf(answer.verdict, answer), describePace(query, answer.verdict)].filter(Boolean).join(" · ");
  }
  const [shown, reference] = [colouring.value === "over" ? "over" : measure.value, referenceOf(query)];
  const figure = figureOf(query, answer, shown);
  if (!figure) return "No figure";
  const against = reference && !figure.mixed && [
    ` · ${colouring.value === "limit" ? "limit" : view.value === "history" ? "before" : "usually"} ${Number(reference.value.toFixed(1))}`,
    reference.observed < 1 && ` (${observedShare(reference)})`,
  ];
  return [`${capital(measureName(shown))} ${figure.value.toFixed(1)} ${unitOf(shown)}`, against];
}
