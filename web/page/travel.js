// The Travel tab: a route's travel time, now and over a period. Its bottlenecks are in bottlenecks.js.

import { every, get, pathOf } from "./api.js";
import { download } from "./csv.js";
import { $, attempt, h, show } from "./dom.js";
import { counted, duration, lacksInWords, length, percent } from "./format.js";
import { INK, placeOf, reveal } from "./map.js";
import { now, reachable, reliabilityDays as days, signal, trip, unit, vehicles, view, watch, zone } from "./state.js";
import { DAY_MS, timeOfDay, withOffset } from "./time.js";

const HISTORY_MS = 300_000;

const REASONS = {
  no_data: ["No figure", "Some of its data is out of reach. The page never guesses."],
  blocked: ["Blocked", "Traffic stands on a part of it, so nobody can say how long it takes."],
  changing: ["Changing", "A queue has just formed or cleared, so the last minutes say little about now."],
  mixed: ["No figure", "A part of it cannot be told apart from another road, and one of the two has a queue."],
  few_readings: ["Too few readings", "Too few vehicles have reported from it."],
};

// The query on a network that the tab is about; null if there is none.
export const networkQuery = signal();

export const pathOnNetwork = (what, parameters) => `${pathOf("queries", networkQuery.value)}/${what}?${new URLSearchParams(parameters)}`;

// lastDays is a period as the API takes it.
export const lastDays = (count) => ({ from_ms: Math.round(now() - count * DAY_MS), to_ms: Math.round(now()), tz: zone.value });

// follow keeps a signal at the reply to what is wanted, while the tab is shown. It is undefined until that comes, and has `error` if it fails.
// It asks again when some signals are set, and after the milliseconds that `wanted` gives.
export function follow(signals, wanted) {
  const told = signal();
  let asked;
  const load = async () => {
    const { key, path, everyMS } = (view.value === "travel" && networkQuery.value && wanted()) || {};
    if (key !== asked?.key) told.set((asked = undefined));
    if (!key || (asked && performance.now() < asked.dueAt)) return;
    const mine = (asked = { key, dueAt: Infinity });
    const reply = await get(path, everyMS < HISTORY_MS ? 10_000 : HISTORY_MS).catch((error) => ({ error: error.message, status: error.status }));
    mine.dueAt = performance.now() + (reply.error ? 5000 : everyMS);
    if (mine === asked) told.set(reply);
  };
  watch([view, networkQuery, ...signals], load);
  every(1000, async () => void load());
  return told;
}

function ends() {
  const places = trip.value;
  return places.length > 1 && places.every(Boolean) && [["origin", places[0]], ...places.slice(1, -1).map((place) => ["via", place]), ["destination", places.at(-1)]];
}

const onRoute = (what, everyMS, period = {}, key = "") => ends() && { key: JSON.stringify([networkQuery.value, trip.value, key]), path: pathOnNetwork(what, [...ends(), ...Object.entries(period)]), everyMS };

export function startTravel(map) {
  every(10_000, async () => {
    const ids = (await get("v1/networks")).queries ?? [];
    const id = ids.includes("streets") ? "streets" : ids[0] ?? null;
    if (id !== networkQuery.value) networkQuery.set(id);
  });
  watch([networkQuery], () => ($("show-travel").hidden = !networkQuery.value && view.value !== "travel"));
  $("reliability-days").onchange = ({ target }) => days.set(Number(target.value));
  const route = follow([trip], () => onRoute("route", 60_000));
  const time = follow([trip], () => onRoute("travel-time", 2000));
  const reliability = follow([trip, days, zone], () => onRoute("reliability", HISTORY_MS, lastDays(days.value), [days.value, zone.value]));
  startPicking(map, route);
  watch([route, time, networkQuery, reachable, unit, vehicles, zone], () => show($("travel-time"), describeTime(route.value, time.value)));
  watch([reliability, trip, route], () => {
    $("reliability").hidden = !ends() || Boolean(route.value?.error);
    show($("reliability-table"), describeReliability(reliability.value));
  });
  $("download-times").onclick = () => attempt(() => downloadTimes());
}

// A route is what the two fields show. A click on the map fills the first that is empty, or else begins a new route.
function startPicking(map, route) {
  const { origin, destination, clear, reverse } = $("trip").elements;
  const drawn = L.layerGroup().addTo(map);
  let picked = false; // The map must not move under a person who is clicking on it.
  const shown = () => [origin.value.trim(), destination.value.trim()];
  const stops = () => trip.value.slice(1, -1); // Only a link can have any, and the route's description names them.
  $("trip").onsubmit = (event) => {
    event.preventDefault();
    picked = false;
    trip.set(shown());
  };
  clear.onclick = () => trip.set([]);
  reverse.onclick = () => trip.set(shown().toSpliced(1, 0, ...stops()).toReversed());
  let beforeClick; // A double click zooms, so what its first click did is undone.
  map.on("click", ({ latlng, originalEvent }) => {
    if (view.value !== "travel" || originalEvent?.detail > 1) return;
    const [from, to] = shown();
    const place = `${latlng.lng.toFixed(5)},${latlng.lat.toFixed(5)}`;
    [picked, beforeClick] = [true, trip.value];
    trip.set(from && to ? [place] : from ? [from, place] : [place, to].filter(Boolean));
  });
  map.on("dblclick", () => view.value === "travel" && beforeClick && trip.set(beforeClick));
  watch([trip], () => ([origin.value, destination.value] = [trip.value[0] ?? "", trip.value.slice(1).at(-1) ?? ""]));
  let revealed;
  watch([trip, route, view], () => {
    drawn.clearLayers();
    if (view.value !== "travel") return;
    const line = route.value?.line?.coordinates.map(placeOf);
    const points = line ? [line[0], line.at(-1)] : trip.value.map((place) => place.split(",").map(Number)).filter((p) => p.length === 2 && p.every(Number.isFinite)).map(placeOf);
    if (line) L.polyline(line, { color: "#1f66b3", weight: 13, opacity: 0.35, interactive: false, className: "route" }).addTo(drawn);
    points.forEach((point, i) => L.circleMarker(point, { radius: 6, color: INK, weight: 2.5, fillColor: i ? INK : "white", fillOpacity: 1, interactive: false }).addTo(drawn));
    if (line && !picked && revealed !== trip.value) reveal(map, L.latLngBounds(line));
    if (line) revealed = trip.value;
  });
}

function describeTime(route, time) {
  if (networkQuery.value === null) return h("p.hint", "This needs a road network. To make one: gridline query add-streets");
  if (!ends()) return h("p.hint", trip.value[0] ? "Now click where it ends." : "Click its start on the map, and then its end. Or name a junction, such as “Main Street & Quay”.");
  if (!reachable.value) return h("p.hint", "Unknown until Gridline answers again.");
  if (route?.error || time?.error) return h("p.problem", route?.error ?? time.error);
  if (!route || !time) return h("p.hint", "Loading…");
  const [title, why] = REASONS[time.reason] ?? [`About ${duration(time.estimate_s)}`, `${duration(time.delay_s)} of delay, or ${time.travel_time_index.toFixed(2)} times as long as at the limits.`];
  const marks = `${percent(time.length_with_readings)} of it has readings${time.thin ? ", but few" : ""}`;
  const lacks = lacksInWords(time.doubt).join("; ");
  return [
    h(`p.headline.${time.reason === "blocked" ? "bad" : ""}`, title), h("p", why),
    h("p.hint", `${length(route.length_m)} by ${route.streets.join(", ") || "unnamed roads"}: ${duration(route.free_flow_s)} at the limits${route.assumed_limit ? ", some of them assumed" : ""}.`),
    trip.value.length > 2 && h("p.hint", `It passes ${trip.value.slice(1, -1).join(", and then ")}.`),
    !time.reason && h("p.hint", `An estimate from the speeds up to ${timeOfDay(time.end_ms)}; ${marks}.`),
    !time.reason && lacks && h("p.hint", `It is in doubt for some of the time or the way: ${lacks}.`),
    vehicles.value && h("p.hint", `The figures here are those of the query “${networkQuery.value}”. The choice of vehicles changes only the map’s colours.`),
  ];
}

const COLUMNS = [
  ["Mean", "", ({ mean_s, mean_at_least }) => mean_s && `${mean_at_least ? "≥ " : ""}${duration(mean_s)}`],
  ["95th percentile", "Allow this long to be late in only one quarter hour of twenty.", ({ p95_s }) => p95_s && duration(p95_s)],
  ["Travel time index", "The mean, over the time at the limits.", ({ travel_time_index, mean_at_least }) => travel_time_index && `${mean_at_least ? "≥ " : ""}${travel_time_index.toFixed(2)}`],
  ["Planning time index", "The 95th percentile, over the time at the limits.", ({ planning_time_index }) => planning_time_index?.toFixed(2)],
  ["LOTTR", "The 80th percentile over the median. Under 1.5 is reliable. For all times it is that of the worst period.", ({ lottr }) => lottr?.toFixed(2)],
];

function describeReliability(told) {
  if (!told || told.error) return h(told ? "p.problem" : "p.hint", told?.error ?? "Loading…");
  const row = (p) => {
    const { blocked = 0, ...others } = p.without ?? {};
    const lacking = Object.values(others).reduce((sum, n) => sum + n, 0);
    return h("tr", h("td", p.days ? `${p.days === "mon-fri" ? "Weekdays" : "Weekends"}, ${p.hours.replace("-", " to ")}` : "All times"),
      COLUMNS.map(([, , text]) => h("td.number", text(p) ?? "–")),
      h("td.number.faint", [counted(p.quarter_hours, "quarter hour"), blocked && `${blocked} blocked`, lacking && `${lacking} unknown`].filter(Boolean).join(", ")));
  };
  const table = h("table", h("thead", h("tr", h("th"), COLUMNS.map(([name, title]) => h("th.number", { title }, name)), h("th.number", "Estimated from"))), h("tbody", [told, ...told.periods].map(row)));
  return [table, told.map_changed && h("p.hint", "The route or its limits changed in this period. Each quarter hour is held against the limits of its time.")];
}

async function downloadTimes() {
  const [stepMS, { to_ms }] = [900_000, lastDays(days.value)];
  const end = to_ms - (to_ms % stepMS);
  const times = await get(onRoute("travel-time", 0, { from_ms: end - days.value * DAY_MS, to_ms: end, step_s: stepMS / 1000 }).path, HISTORY_MS);
  download("travel-times", times.map(({ start_ms, end_ms, estimate_s, free_flow_s, length_m, length_with_readings, reason, doubt }) => (
    { start: withOffset(start_ms), end: withOffset(end_ms), estimate_s, free_flow_s, length_m, length_with_readings, reason, doubt: doubt?.join(" ") })));
}
