// The demo's extras: the stadium, and buttons that cause surges and failures, with a note on their effect.

import { every, get, retry, send } from "./api.js";
import { $, attempt, h, narrow, show } from "./dom.js";
import { stationStates } from "./health.js";
import { extentOf, placeOf } from "./map.js";
import { chosen, signal, plan, status, trip, watch } from "./state.js";
import { capital, counted, stations } from "./format.js";

const demo = signal({ stopped: [], surge_left_s: 0 });

const control = (method, path) => attempt(async () => demo.set(await (await send(method, `v1/demo/${path}`)).json()));
const kill = (id) => control("PUT", `stopped/station-${id}`);
const restart = (id) => control("DELETE", `stopped/station-${id}`);
const running = (id) => !demo.value.stopped.includes(id);

// startDemo returns a maker of each station's own button.
export function startDemo(map, city) {
  retry(() => get("v1/demo/town")).then((town) => showTown(map, town));
  every(1000, async () => demo.set(await get("v1/demo/state")));
  Object.assign($("demo"), { hidden: false, open: !narrow.matches });
  watch([demo, plan, status], () => show($("demo-controls"), surgeControls(), stationControls(map, city)));
  return ({ id }) => h("button.quiet", { onclick: () => (running(id) ? kill(id) : restart(id)) }, running(id) ? "Kill" : "Restart");
}

function showTown(map, { stadium, trip: places }) {
  if (trip.value.length === 0) trip.set(places);
  L.circle(placeOf(stadium), { radius: 45, color: "#5d6b7a", weight: 3, fillColor: "white", fillOpacity: 1, interactive: false }).addTo(map);
}

function surgeControls() {
  const left = demo.value.surge_left_s;
  const moved = plan.value.cells.filter(({ fractions }) => fractions.length > 1);
  const sources = [...new Set(moved.map(({ home }) => home))].sort((a, b) => a - b);
  const helpers = new Set(moved.flatMap(({ fractions }) => fractions.slice(1).map(({ station }) => station)));
  let words = left > 0 ? "The crowd is coming out…" : "Three roadside stations will get more readings than they can handle.";
  if (moved.length > 0) words = `${capital(stations(sources))} handed ${counted(moved.length, "map square")} to ${counted(helpers.size, "other")}.`;
  if (moved.length > 0) words += left > 0 ? " See the System tab." : " They come back once all is calm.";
  return [
    h("button", { id: "surge", onclick: () => control(left > 0 ? "DELETE" : "PUT", "surge") }, left > 0 ? `End the surge (${left} s left)` : "Empty the stadium"),
    h("p.hint", words),
  ];
}

// The first victim is in the middle of the chosen query. The second keeps a copy of the first one's log.
function stationControls(map, city) {
  const { stopped } = demo.value;
  const groups = status.value.groups.filter(({ group }) => !running(group));
  const victim = () => {
    const middle = chosen() ? extentOf(chosen()).getCenter() : map.getCenter();
    const byDistance = city.stations.toSorted((a, b) => middle.distanceTo([a.lat, a.lon]) - middle.distanceTo([b.lat, b.lon]));
    return [...groups.flatMap(({ members }) => members), ...byDistance.map(({ id }) => id)].find(running);
  };
  return [
    h("button", { id: "kill", disabled: stopped.length > 1, onclick: () => kill(victim()) }, stopped.length > 0 ? "Kill its stand-in too" : "Kill a station"),
    h("p.hint", outageHint(stopped)),
    stopped.length > 0 && h("button.primary", { id: "restart", onclick: () => stopped.forEach(restart) }, `Restart ${stations(stopped)}`),
  ];
}

function outageHint(stopped) {
  if (stopped.length === 0) return "It stops at once, as in a power cut.";
  const stuck = stationStates().filter(({ group }) => group?.members.filter(running).length < 2).map(({ id }) => id);
  if (stuck.length > 0) return `Only one copy is left of the readings of ${stations(stuck)}. Streets that need it say “incomplete”, and never guess. The rest go on.`;
  if (stopped.length > 1) return `${capital(stations(stopped))} are dead. Streets whose readings are out of reach say “incomplete”, and never guess. The rest go on.`;
  return `${capital(stations(stopped))} is dead. Others have copies of what it saved, and stand in.`;
}
