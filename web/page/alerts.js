// The list of alerts, and the dialog that adds one.

import { change, get, getPlace, nullIfGone, pathOf } from "./api.js";
import { $, attempt, h, onSubmit, show } from "./dom.js";
import { naming, ofPlace, shownID } from "./ids.js";
import { alerts, chosen, chosenID, chosenQuery, loadAlerts, reachable, unit, watch } from "./state.js";
import { capital, followUnit, percentile, hundredths, length, nameOf, span, threshold, typedID, typedSpeed, formatInt } from "./format.js";
import { timeOfDay } from "./time.js";

const MAX_LISTED = 50;
const MAX_PLACES = 5; // that are named under a rule with a selector
const NAME_AGE_MS = 30000; // after which a place's name is asked for again
const BY_TIME = "by_time";

// In the order of urgency.
const STATES = {
  firing: { title: "Triggered", tone: "bad" },
  pending: { title: "About to trigger", tone: "warn" },
  no_data: { title: "No data", tone: "warn" },
  no_verdict: { title: "No verdict", tone: "" },
  no_traffic: { title: "No readings", tone: "" },
  normal: { title: "Normal", tone: "good" },
};

export function startAlerts() {
  watch([alerts, unit, reachable], () => {
    const sorted = Object.keys(STATES).flatMap((state) => alerts.value.filter((alert) => alert.state === state));
    show($("alert-list"),
      sorted.slice(0, MAX_LISTED).map(item),
      sorted.length > MAX_LISTED && h("li.hint", `… and ${formatInt(sorted.length - MAX_LISTED)} less urgent.`),
      sorted.length === 0 && h("li.hint", "There are none. Choose a street or area, and then “Add alert”."));
  });
  watch([chosenQuery], () => chosen() && names.set(chosen().id, { name: nameOf(chosen()), at: performance.now() }));
  startDialog();
}

const names = new Map(); // of the listed alerts' places, by id

// placeName is the id until a name has been loaded.
function placeName(id) {
  const known = names.get(id) ?? { name: shownID(id), at: -Infinity };
  if (performance.now() - known.at > NAME_AGE_MS) {
    names.set(id, Object.assign(known, { at: performance.now() }));
    getPlace(id).then((query) => (known.name = nameOf(query)), ({ status }) => status || (known.at = -Infinity));
  }
  return known.name;
}

const triggered = new Map(); // the first places at which a rule with a selector fires, by its id

// placesOf asks again every few seconds, since a gateway goes through all the rule's queries for it.
function placesOf({ id, matches }) {
  if (!matches?.firing || !reachable.value) return (triggered.delete(id), []);
  const known = triggered.get(id) ?? { ids: [], at: -Infinity };
  if (performance.now() - known.at > 5000) {
    triggered.set(id, Object.assign(known, { at: performance.now() }));
    get(`${pathOf("alerts", id)}?limit=${MAX_PLACES}`).then(({ queries = [] }) => {
      const firing = queries.filter(({ state }) => state === "firing");
      known.ids = firing.map((match) => ofPlace(match).query);
      known.sinceMS = Math.min(...firing.map(({ since_ms }) => since_ms));
    }, () => {});
  }
  return known.ids;
}

const isTaken = (name) => alerts.value.some(({ id }) => id === name);

// condition says when a rule is breached.
export function condition(rule) {
  const ofUsual = rule.below_share_of_usual && ` below ${hundredths(rule.below_share_of_usual)}% of the usual speed`;
  if (rule.bottleneck) return `a bottleneck${rule.min_length_m ? ` of ${length(rule.min_length_m)} or more` : ""}${ofUsual ?? ""}`;
  const side = "below_mps" in rule || "below_share" in rule || "below_share_of_limit" in rule ? "below" : "above";
  if ("threshold_mps" in rule) return `share over ${threshold(rule.threshold_mps)} ${side} ${hundredths(rule[`${side}_share`])}%`;
  const figure = rule.by_time ? "mean by time" : rule.mean ? "mean" : percentile(rule.quantile ?? 0);
  if (ofUsual) return figure + ofUsual;
  const share = rule[`${side}_share_of_limit`];
  const speed = share ? `${hundredths(share)}% of the limit` : threshold(rule[`${side}_mps`]);
  return `${figure} ${side} ${speed}`;
}

// describeState says at how many places a rule is in its state, since when it fires, and where it cannot see.
export function describeState({ id, state, matches, since_ms, bottleneck }) {
  const { title, tone } = STATES[state];
  if (!matches?.[state]) return { tone, text: title + (state === "firing" ? ` since ${timeOfDay(since_ms)}` : "") };
  const all = Object.values(matches).reduce((sum, n) => sum + n);
  const isRaised = state === "firing" || state === "pending";
  const at = ` at ${formatInt(matches[state])}${bottleneck && isRaised ? "" : ` of ${formatInt(all)}`}`;
  // A bottleneck's alert goes on until its traffic is seen to move, so it outlasts the data.
  if (bottleneck && isRaised && matches.no_data > 0 && matches.no_data + matches.firing + matches.pending === all) {
    return { tone: STATES.no_data.tone, text: `No data; last ${title.toLowerCase()}${at}` };
  }
  const known = state === "firing" && triggered.get(id);
  const since = known?.ids?.length === matches.firing && Number.isFinite(known.sinceMS) ? ` since ${timeOfDay(known.sinceMS)}` : "";
  return { tone, text: `${title}${at}${since}${isRaised && matches.no_data > 0 ? `; no data at ${formatInt(matches.no_data)}` : ""}` };
}

// onlyPlace returns the id of the one place that a rule watches, unless it watches many.
function onlyPlace({ query, segments, matches }) {
  if (segments?.length === 1) return ofPlace({ query, segment: segments[0] }).query;
  return matches ? undefined : query;
}

function describeMany({ query, segments, selector }) {
  const places = segments ? `any of ${segments.length} segments` : query ? `any segment of ${query}` : "any place";
  return selector ? `${places} with ${selector}` : places;
}

function item(alert) {
  const { text, tone } = reachable.value ? describeState(alert) : { text: "Unknown", tone: "" };
  const hold = alert.hold_s ? ` for ${span(alert.hold_s)}` : "";
  const remove = (event) => attempt(async () => {
    event.stopPropagation();
    if (!confirm(`Remove the alert “${alert.id}”?`)) return;
    await change("DELETE", pathOf("alerts", alert.id));
    await loadAlerts();
  });
  const place = onlyPlace(alert);
  return h("li", { onclick: () => place && chosenID.set(place) },
    h("button.item", h("b.clipped", alert.id), h(`span.state.${tone}`, text)),
    h("div.item.continued",
      h("small", `${capital(condition(alert))}${hold}, at ${place ? placeName(place) : describeMany(alert)}`),
      h("button.quiet", { onclick: remove }, "Remove"),
      alert.delivery_error && h("small.bad", `Its messages do not arrive: ${alert.delivery_error}`)),
    !place && placesOf(alert).map((id) => h("button.item.place", { onclick: () => chosenID.set(id) }, h("small.clipped", placeName(id)))));
}

// checkStands refuses a place that has been removed, even if another has its id now.
async function checkStands(query) {
  const current = await getPlace(query.id).catch(nullIfGone);
  if (current?.first_generation !== query.first_generation) throw new Error(`“${nameOf(query)}” has been removed meanwhile, so it can have no alert.`);
}

function startDialog() {
  const dialog = $("alert-dialog");
  const form = dialog.querySelector("form");
  followUnit(form.elements.speed);
  let query, suggested;
  const suggestName = () => {
    const name = `${nameOf(query)}-${form.elements.side.value === "above" ? "fast" : "slow"}`;
    suggested = name;
    for (let n = 2; isTaken(suggested); n++) suggested = `${name}-${n}`;
    form.elements.name.value = suggested;
  };
  // By distance a few fast vehicles outweigh a queue, so no percentile shows it.
  let measureChosen;
  const suggestMeasure = () => {
    const byTime = form.elements.side.value === "below" && query.weight === "distance";
    if (!measureChosen) form.elements.quantile.value = byTime ? BY_TIME : query.quantiles[0];
  };
  // A hold time for slow traffic goes on between two reports, so it needs to know how far apart they are.
  const offerReport = () => {
    const { side, hold, report } = form.elements;
    report.disabled = $("report-field").hidden = side.value !== "below" || Number(hold.value) === 0;
  };
  form.elements.hold.oninput = offerReport;
  form.elements.quantile.onchange = () => (measureChosen = true);
  form.elements.side.onchange = () => {
    if (form.elements.name.value === suggested) suggestName();
    suggestMeasure();
    offerReport();
  };
  $("add-alert").onclick = () => {
    query = chosen();
    suggestName();
    form.elements.quantile.replaceChildren(...query.quantiles.map((value) => h("option", { value }, percentile(value))), h("option", { value: BY_TIME }, "mean by time"));
    measureChosen = false;
    suggestMeasure();
    offerReport();
    form.querySelector(".problem").textContent = "";
    dialog.showModal();
  };
  form.elements.cancel.onclick = () => dialog.close();
  onSubmit(form, async ({ name, quantile, side, speed, hold, report, webhook }, closed) => {
    if (side.value === "below" && typedSpeed(speed) === 0) throw new Error("No speed is below 0, so it would never trigger.");
    if (isTaken(typedID(name))) throw new Error("Another alert has that name.");
    const report_s = (!report.disabled && Number(report.value)) || undefined;
    if (report_s > query.window_s) {
      throw new Error(`This place covers only the last ${span(query.window_s)}, so it would often have no reading. Use “Edit” to make that ${span(report_s)} or more.`);
    }
    await checkStands(query);
    const { queries: [id], segments } = naming([query.id]);
    await change("PUT", pathOf("alerts", typedID(name)), {
      query: id, segments, ...(quantile.value === BY_TIME ? { mean: true, by_time: true } : { quantile: Number(quantile.value) }),
      [`${side.value}_mps`]: typedSpeed(speed),
      hold_s: Number(hold.value), report_s, webhook: webhook.value,
    }, closed);
    await loadAlerts();
    dialog.close();
  });
}
