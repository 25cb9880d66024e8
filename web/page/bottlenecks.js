// The bottlenecks of the Travel tab, now or in a period, as a list and on the map.

import { change, pathOf } from "./api.js";
import { $, attempt, h, narrow, show } from "./dom.js";
import { counted, duration, lacksInWords, length } from "./format.js";
import { bboxOf, placeOf } from "./map.js";
import { alerts, bottleneckDays as days, loadAlerts, reachable, signal, unit, view, watch, zone } from "./state.js";
import { dateOf, dayName, minuteOf } from "./time.js";
import { follow, lastDays, networkQuery, pathOnNetwork } from "./travel.js";

// The streets beneath show the present, so a past queue has a colour that their legend lacks.
const [QUEUE, PAST_QUEUE] = ["#7a1710", "#5b3a9e"];

export function startBottlenecks(map) {
  const box = signal(); // the part of the map to which a period is narrowed, if the whole network has too much history
  $("bottleneck-days").onchange = ({ target }) => {
    box.set(undefined);
    days.set(Number(target.value));
  };
  const told = follow([days, box], () => ({
    key: JSON.stringify([networkQuery.value, days.value, box.value]), everyMS: days.value ? 300_000 : 5000,
    path: pathOnNetwork("bottlenecks", { ...(days.value && lastDays(days.value)), ...(box.value && { bbox: box.value }) }),
  }));
  const narrowing = () => (box.value || (days.value > 0 && told.value?.status === 422)) &&
    h("button.quiet", { onclick: () => box.set(bboxOf(map.getBounds())) }, box.value ? "Rank what the map shows now" : "Rank what the map shows");
  const drawn = L.layerGroup().addTo(map);
  watch([told, reachable, unit, zone, view], () => {
    const list = (reachable.value && told.value?.bottlenecks) || [];
    show($("bottleneck-note"), reachable.value ? [box.value && "In a part of the map: ", summary(told.value), " ",
      days.value > 0 && list.length > 0 && "They are purple on the map, whose other colours are of now. ", narrowing()] : "Unknown until Gridline answers again.");
    show($("bottleneck-list"), list.map((bottleneck, i) => row(map, bottleneck, i + 1)));
    drawn.clearLayers();
    list.forEach(({ lines }, i) => {
      const color = days.value ? PAST_QUEUE : QUEUE;
      L.polyline(lines.map((line) => line.map(placeOf)), { color, weight: 6, interactive: false, className: "queue" }).addTo(drawn);
      // The two directions of a street may have their heads at one junction, so each rank stands a little behind its head.
      const rank = L.divIcon({ className: "", html: h(days.value ? "span.rank.past" : "span.rank", String(i + 1)), iconSize: [20, 20] });
      const [start, end] = [lines[0].at(-2), lines[0].at(-1)].map(placeOf).map((place) => map.project(place, 20));
      const ahead = end.subtract(start).divideBy(end.distanceTo(start) || 1).multiplyBy(14);
      rank.options.iconAnchor = [10 + ahead.x, 10 + ahead.y];
      L.marker(placeOf(lines[0].at(-1)), { icon: rank, zIndexOffset: 1000 * (list.length - i), interactive: false, keyboard: false }).addTo(drawn);
    });
  });
  watch([alerts, networkQuery], () => ($("alert-bottlenecks").hidden = !networkQuery.value || alerts.value.some(({ bottleneck }) => bottleneck)));
  $("alert-bottlenecks").onclick = () => attempt(async () => {
    await change("PUT", pathOf("alerts", "bottlenecks"), { query: networkQuery.value, bottleneck: true });
    await loadAlerts();
  });
}

function summary(told) {
  if (told?.status === 422 && told.error.includes("bbox")) return "That is too much history to rank at once. Zoom in, or choose a shorter period.";
  if (!told || told.error) return told?.error ?? (networkQuery.value === null ? "" : "Loading…");
  const { total, bottlenecks, covered, unjudged } = told;
  if (covered === 0 && total === 0) return "There is no data.";
  const found = [
    total === 0 ? "None was found." : `${counted(total, "bottleneck")}${total > bottlenecks.length ? `, of which these are the worst` : ""}, by the time that is lost.`,
    unjudged && `Too few vehicles reported to judge ${counted(unjudged, "more quarter hour")} of queues.`,
  ].filter(Boolean).join(" ");
  return covered < 1 ? `${found} ${covered < 0.01 ? "Under 1" : `Only ${Math.floor(100 * covered)}`}% of the data is there, so there may be more.` : found;
}

function row(map, { name, lines, length_m, delay_s, blocked, start_ms, duration_s, at_least, events, lost_hours = 0, thin, doubt }, rank) {
  const onclick = () => {
    map.fitBounds(L.latLngBounds(lines.flat().map(placeOf)).pad(0.5), { maxZoom: 17 });
    if (narrow.matches) $("stage").scrollIntoView({ behavior: "smooth" });
  };
  const facts = events
    ? [`${counted(events, "time")}, ${duration(duration_s)} in all${thin ? ", roughly, from few vehicles" : ""}`, `at worst ${length(length_m)}, from ${dayName(dateOf(start_ms))} ${minuteOf(start_ms)}`,
      `${duration(3600 * lost_hours)} lost, counting each reading as a second`]
    : [length(length_m), duration_s === 0 && !at_least ? "just begun" : `for ${duration(duration_s)}${at_least ? " or more" : ""}`];
  return h("li", h("button.item", { onclick }, h("b", `${rank}. ${name}`), h("span.state.bad", blocked ? "Blocked" : `+${duration(delay_s)}`),
    h("small.wide", [...facts, ...lacksInWords(doubt)].join(" · "))));
}
