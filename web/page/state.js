// What the page knows. Each part of the page watches the signals that it shows.

import { every, get, getPlace, knowGateways, nullIfGone, orMoveOn } from "./api.js";

// A Signal is a value that tells its watchers when it is set.
class Signal {
  watchers = new Set();

  constructor(value) {
    this.value = value;
  }

  set(value) {
    this.value = value;
    for (const watcher of this.watchers) watcher();
  }
}

// watch calls act now, and once before the next frame whenever any of the signals is set.
export function watch(signals, act) {
  let due = false;
  const soon = () => {
    if (!due) requestAnimationFrame(() => ((due = false), act()));
    due = true;
  };
  for (const signal of signals) signal.watchers.add(soon);
  act();
}

export const signal = (value) => new Signal(value);

// What the user has chosen.
export const view = signal("traffic");
export const unit = signal(localStorage.getItem("unit") === "mph" ? "mph" : "km/h");
export const pickedZone = signal(localStorage.getItem("zone") ?? ""); // empty for the city's
export const zone = signal("UTC"); // in which times are shown: see followZone
export const side = signal(localStorage.getItem("side") ?? "right"); // of the road, on which traffic drives
export const search = signal("");
export const chosenID = signal();
export const ticked = signal(); // the queries whose history is shown, unless that is just the chosen one
export const study = signal({ show: "time" }); // the History tab's form
export const trip = signal([]); // the Travel tab's route: its start, any places that it passes, and its end
export const reliabilityDays = signal(7); // the Travel tab's periods
export const bottleneckDays = signal(0); // or 0 for now
export const colouring = signal(); // what the map's colours stand for: see colours.js
export const pickedColouring = signal(); // the same, if the user has chosen it
export const measure = signal("0.85"); // the figure on the map and in the list: see figureOf
export const vehicles = signal(""); // the classes whose queries are on the map, or "" for those without a class
export const vehiclesOfAddress = signal(false); // whether they are as the page's address says, with nothing done since
export const centre = signal(); // of the map, with its zoom, as "60.17,24.94,15"

// What the cluster says.
export const status = signal();
export const extraGraceMS = signal(0); // how much later than usual every answer comes, because the city waits longer for readings
export const reachable = signal(true); // whether the status is recent. While it is not, this is set every second, so that whatever ages is shown again.
export const chosenQuery = signal();
export const usage = signal(); // what the chosen query takes at the mergers
export const alerts = signal([]);
export const plan = signal({ cells: [] });

export const chosen = () => (chosenQuery.value?.id === chosenID.value ? chosenQuery.value : undefined);
export const studied = () => ticked.value ?? [chosen()].filter(Boolean);

export function choose(query) {
  ticked.set(undefined);
  chosenQuery.set(query);
  chosenID.set(query?.id);
}

// The browser's clock may be wrong, so times are the cluster's.
let clockOffset = 0;
export const now = () => performance.now() + clockOffset;

const STATUS_MS = 4000;
let statusAt;

export async function loadStatus() {
  try {
    const told = await orMoveOn(() => get("v1/status", STATUS_MS));
    knowGateways((told.nodes ?? []).filter(({ role }) => role === "gateway").map(({ http }) => http));
    clockOffset = (told.time_ms || Date.now()) - performance.now();
    status.set({ ...told, nodes: told.nodes ?? [], groups: told.groups ?? [] });
    statusAt = performance.now();
    reachable.set(true);
  } catch (error) {
    reachable.set(false);
    throw error;
  }
}

// loadChosen follows the chosen id, also when its query is changed, or deleted and made again. While there is none, the query is null.
async function loadChosen() {
  const id = chosenID.value;
  if (!id) return;
  const query = await getPlace(id, "?usage=true").catch(nullIfGone);
  if (id !== chosenID.value) return;
  usage.set(query?.usage);
  if (!query || query.generation !== chosen()?.generation || query.name !== chosen().name || query.limit_mps !== chosen().limit_mps) chosenQuery.set(query);
}

let tickedAt; // a revision

// loadTicked follows the ticked queries when they are changed, and drops those that are deleted.
async function loadTicked() {
  const [was, { revision }] = [ticked.value, status.value];
  if (!was || view.value !== "history" || revision === tickedAt) return;
  const is = await Promise.all(was.map(({ id }) => getPlace(id).catch(nullIfGone)));
  if (was !== ticked.value) return;
  tickedAt = revision;
  ticked.set(is.filter(Boolean));
}

export const cityZone = signal(""); // empty if it has none

const ownZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

// followZone shows times in the zone that the user has picked, or else in the city's, or else in this computer's.
export function followZone(city) {
  cityZone.set(city.time_zone ?? "");
  watch([pickedZone, cityZone], () => {
    const wanted = pickedZone.value || cityZone.value || ownZone;
    if (zone.value !== wanted) zone.set(wanted);
  });
  every(10_000, async () => cityZone.set((await get("v1/time-zone")).time_zone));
}

export const loadAlerts = async () => alerts.set((await get("v1/alerts")).alerts ?? []);

export function keepUpToDate({ demo }) {
  every(1000, loadStatus);
  // A request can also wait for ever, as for a token.
  setInterval(() => performance.now() - statusAt > STATUS_MS + 1000 && reachable.set(false), 1000);
  every(1000, loadAlerts);
  every(2000, loadChosen);
  every(5000, loadTicked);
  watch([chosenID], () => loadChosen().catch(console.warn));
  every(1000, async () => (demo || view.value === "cluster") && plan.set(await get("v1/plan")));
}
