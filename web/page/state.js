// What the page knows. Each part of the page watches the signals that it shows.

import { every, get, send } from "./api.js";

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
export const chosenID = signal();
export const listed = signal([]); // the queries in the list, which are the ones on the map

// What the cluster says.
export const status = signal();
export const reachable = signal(true);
export const queries = signal([]);
export const alerts = signal([]);
export const plan = signal({ cells: [] });

export const chosen = () => queries.value.find((query) => query.id === chosenID.value);

// The browser's clock may be wrong, so times are the cluster's.
let clockOffset = 0;
export const now = () => performance.now() + clockOffset;

export async function loadStatus() {
  try {
    const told = await get("v1/status");
    clockOffset = (told.time_ms || Date.now()) - performance.now();
    status.set({ ...told, nodes: told.nodes ?? [], groups: told.groups ?? [] });
    reachable.set(true);
  } catch (error) {
    reachable.set(false);
    throw error;
  }
}

let loaded = { at: 0 }; // the status and time at which the queries were last fetched

const byName = new Intl.Collator("en", { numeric: true }).compare;

export async function loadQueries() {
  const at = { ...status.value, at: now() };
  const list = await (await send("GET", "v1/queries")).json();
  queries.set((list.queries ?? []).sort((a, b) => Boolean(a.direction) - Boolean(b.direction) || byName(a.id, b.id)));
  if (!chosen()) chosenID.set(queries.value[0]?.id);
  loaded = at;
}

// The revision moves with the plan too, and thousands of areas are megabytes. So a long list is fetched again only now and then.
function queriesMayHaveChanged() {
  const { revision, queries: count } = status.value;
  const pause = count * (count === loaded.queries ? 100 : 2);
  return revision !== loaded.revision && now() - loaded.at > pause;
}

export const loadAlerts = async () => alerts.set((await get("v1/alerts")).alerts ?? []);

export function keepUpToDate({ demo }) {
  every(1000, loadStatus);
  every(1000, loadAlerts);
  every(1000, async () => queriesMayHaveChanged() && loadQueries());
  every(1000, async () => (demo || view.value === "cluster") && plan.set(await get("v1/plan")));
}
