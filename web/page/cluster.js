// The cluster view: the nodes, each station's load and lag, and the fractions of the cells that are shared.

import { $, h, show } from "./dom.js";
import { stationStates } from "./health.js";
import { boundsOf } from "./map.js";
import { plan, reachable, status, view, watch } from "./state.js";
import { TRANSFER_COLOUR } from "./stations.js";
import { capital, counted, percent, formatInt } from "./format.js";

const MAX_ROWS = 60;
const MAX_REPAIRS = 6;
const ROLES = ["station", "merger", "gateway", "coordinator"];
const TONES = { good: "#59b39a", warn: "#d98200", bad: "#c8321f" };

// switchOf, in a demo, makes the button that kills or restarts a station.
export function startCluster(map, city, switchOf) {
  watch([status, reachable, view], () => {
    if (view.value !== "cluster") return;
    if (!reachable.value) {
      show($("roles"), ROLES.map((name) => h("div", h("b", { title: "Unknown" }, "?"), h("span.state", `${name}s`))));
      show($("repairs"));
      return show($("station-table"), h("p.hint", "Unknown, until Gridline answers again."));
    }
    showRepairs();
    if (!status.value.leader) {
      show($("roles"));
      return show($("station-table"), h("p.hint", "No coordinator leads, so nobody knows the state of the stations."));
    }
    show($("roles"), ROLES.map(role));
    showStations(map, city, switchOf);
  });
  watch([plan, reachable, view], () => view.value === "cluster" && (reachable.value ? showPlan(map) : show($("plan-table"), h("p.hint", "Unknown."))));
}

// showRepairs lists what is down, and what is being done about it.
function showRepairs() {
  const { nodes, groups, leader } = status.value;
  const silent = ({ role, alive }) => !leader && role === "coordinator" && !alive && "It does not answer.";
  const repairs = [
    ...nodes.map((node) => [node.name, node.repair || silent(node)]),
    ...(groups ?? []).map(({ group, repair }) => [`group ${group}`, repair]),
  ].filter(([, sentence]) => sentence);
  show($("repairs"),
    repairs.slice(0, MAX_REPAIRS).map(([subject, sentence]) => h("p.hint", h("b", `${capital(subject.replace("-", " "))}: `), sentence)),
    repairs.length > MAX_REPAIRS && h("p.hint", `… and ${formatInt(repairs.length - MAX_REPAIRS)} more.`));
}

function role(name) {
  const nodes = status.value.nodes.filter(({ role }) => role === name);
  const down = nodes.filter(({ alive }) => !alive).map(({ name }) => name);
  const title = down.length > 0 ? `Down: ${down.join(", ")}` : name === "coordinator" ? `${status.value.leader} leads` : "";
  return h("div", { title }, h("b", `${nodes.length - down.length} of ${nodes.length}`), h(`span.state.${down.length > 0 ? "bad" : "good"}`, `${name}s`));
}

const bar = (...parts) => h("span.bar", parts.map(([part, background]) => h("span", { style: { width: percent(Math.min(1, part)), background } })));
const heading = (words, title) => h("th.number", { title }, words);

function showStations(map, city, switchOf) {
  const stations = stationStates();
  // A few stations keep their places in the table. Of many, those that need attention come first.
  const step = ({ utilisation }) => Math.round(10 * utilisation); // or the rows would never keep still
  if (stations.length > MAX_ROWS) stations.sort((a, b) => (b.tone === "bad") - (a.tone === "bad") || step(b) - step(a) || a.id - b.id);
  const goTo = (id) => city.stations.filter((s) => s.id === id).forEach(({ lon, lat }) => map.panTo([lat, lon]));
  show($("station-table"),
    h("table",
      h("tr", h("th", "No."), h("th", { title: "The busier of its processor and its uplink" }, "Load"),
        heading("Receives", "Readings a second from vehicles in range"),
        heading("Handles", "Readings a second that it saves and passes on, its own or others'"),
        heading("Copies", "Members of its group that work and have its frames. Answers need two."),
        heading("Lag", "Age of the newest second that its log has sealed"), switchOf && h("th")),
      stations.slice(0, MAX_ROWS).map((s) => h("tr", { onclick: () => goTo(s.id) }, cellsOf(s), switchOf && h("td.number", switchOf(s))))),
    stations.length > MAX_ROWS && h("p.hint", `… and ${formatInt(stations.length - MAX_ROWS)} that are less busy.`));
}

function cellsOf({ id, name, alive, draining, load, group, cpu, uplink, utilisation, tone, late }) {
  const title = `Processor ${percent(cpu)}` + (load?.uplink_limit_bytes_per_s ? `, uplink ${percent(uplink)}` : "");
  const standIn = group?.leader && group.leader !== name ? ` (${group.leader.slice("station-".length)} stands in)` : "";
  const refusing = load?.refused_per_s > 0 && h("span.warn", { title: `${formatInt(load.refused_per_s)} readings a second` }, " refusing");
  const copies = group && group.voting.length - (group.copying?.length ?? 0);
  const short = group && copies < group.members.length;
  return [
    h("td", h("b", id)),
    !alive && h("td.bad", { colSpan: 3 }, `Down${standIn}`),
    alive && [
      h("td.wraps", { title }, bar([utilisation, TONES[tone]]), percent(utilisation), refusing, draining && " draining"),
      h("td.number", formatInt(load?.received_per_s ?? 0)),
      h("td.number", formatInt(load?.owned_per_s ?? 0)),
    ],
    h(`td.number.${short ? "warn" : ""}`, { title: group ? `Kept by stations ${group.members.join(", ")}` : "" }, group ? `${copies} of ${group.members.length}` : "–"),
    h(`td.number.${late ? "bad" : ""}`, group ? `${(group.lag_ms / 1000).toFixed(1)} s` : "–"),
  ];
}

function showPlan(map) {
  const cells = plan.value.cells.toSorted((a, b) => a.cell - b.cell);
  if (cells.length === 0) {
    const why = plan.value.mode === "off" ? "Sharing is switched off." : "When one nears its limit, fractions of its cells are moved to others, and listed here.";
    return show($("plan-table"), describeDelivery(), h("p.hint", `Every station handles its own cells. ${why}`));
  }
  show($("plan-table"),
    describeDelivery(),
    h("p.hint", `${counted(cells.length, "cell")}, purple on the map. Point at a row for the reason.`),
    h("table",
      h("tr", h("th", "Cell"), heading("Readings", "A second"), h("th", "Handled by")),
      cells.slice(0, 4 * MAX_ROWS).map((cell) => planRow(map, cell))));
}

// describeDelivery says which smaller forms the planner has chosen for the link to the centre, and what they save.
function describeDelivery() {
  const { deliveries, link } = plan.value;
  if (!deliveries?.length) return [];
  const forms = Object.entries({ compact: "compact, exact frames", panes: "sketches within the queries' bounds" }).map(([name, words]) => {
    const chosen = deliveries.filter(({ form }) => form === name);
    return chosen.length > 0 && h("p.hint", h("b", `${counted(chosen.length, "station")}: `), `${words}, because ${chosen[0].reason}.`);
  });
  return [
    ...forms,
    h("p.hint", `Frames take ${link.mbit.toFixed(1)} Mbit/s of the link to the centre.`),
  ];
}

function planRow(map, { cell, bbox, home, readings_per_s, fractions, reason }) {
  const parts = fractions.filter(({ fraction }) => fraction > 0);
  return h("tr", { title: capital(reason), onclick: () => map.panTo(boundsOf(bbox).getCenter()) },
    h("td", cell, h("small", ` of station ${home}`)),
    h("td.number", formatInt(readings_per_s)),
    h("td.wraps",
      bar(...parts.map(({ station, fraction }, i) => [fraction, station === home ? TONES.good : TRANSFER_COLOUR + (i % 2 ? "99" : "")])),
      parts.map(({ station, fraction }) => `${station}\u00a0(${percent(fraction)})`).join(", ")));
}
