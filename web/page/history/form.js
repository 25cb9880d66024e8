// The History tab: its form, and running the view that the form chooses.

import { PAST_MEASURES } from "../colours.js";
import { download } from "../csv.js";
import { $, attempt, h, narrow, show } from "../dom.js";
import { found, inView, narrowed } from "../finder.js";
import { capital, measureName } from "../format.js";
import { chosenID, chosenQuery, measure, now, reachable, search, studied, study, ticked, unit, vehicles, view, watch, zone } from "../state.js";
import { addDays, dateOf, daysBetween, minuteOf, today, weekdayOf } from "../time.js";
import { DAYS, Study, historyEnd, settledEnd } from "./study.js";
import { VIEWS } from "./views.js";

const RETRY_MS = 5000; // after a view has failed, or found no history

const form = $("study");
let [plots, retryAt] = [[], Infinity];

// Each period's title, and its first and last day, counted from today.
function periods() {
  const monday = -weekdayOf(today());
  return {
    today: ["Today", 0, 0], yesterday: ["Yesterday", -1, -1], "7-days": ["Last 7 days", -7, -1],
    "last-week": ["Last Mon to Sun", monday - 7, monday - 1], "28-days": ["Last 4 weeks", -28, -1], dates: ["Other dates"],
  };
}

const STEPS = { 300: "5 minutes", 900: "Quarter hour", 3600: "Hour", 86400: "Day" };
const MEASURES = [...PAST_MEASURES, "over"];

export function startHistory(city, { demo }) {
  const fill = (name, options) => form.elements[name].append(...options.map(([value, title]) => h("option", { value }, title)));
  const hours = (first) => Array.from({ length: 24 }, (_, i) => [first + i, `${first + i}:00`]);
  fill("period", Object.entries(periods()).map(([value, [title]]) => [value, title]));
  fill("days", Object.entries(DAYS).map(([value, { title }]) => [value, capital(title)]));
  fill("start", hours(0));
  fill("end", hours(1));
  fill("step", Object.entries(STEPS).filter(([step]) => step % city.history_bin_s === 0));
  fill("measure", MEASURES.map((value) => [value, capital(measureName(value))]));
  form.onsubmit = (event) => event.preventDefault();
  form.onchange = ({ target: { name, value } }) => {
    if (!name || (form.elements[name].type === "date" && !(value > "2000"))) return; // a year that is still being typed
    const { from, to, before_from, before_to } = withDefaults();
    const implied = name === "period" ? { from, to, before_from: "", before_to: "" }
      : name.startsWith("before") ? { before_from, before_to } : ["from", "to"].includes(name) ? { from, to, period: "dates" } : {};
    study.set(Object.fromEntries(Object.entries({ ...study.value, ...implied, [name]: value }).filter(([, text]) => text)));
  };
  watch([study, zone], showForm);

  let [shown, running] = [undefined, new AbortController()];
  watch([study, view, ticked, chosenID, chosenQuery, unit, zone, search, vehicles, found, inView, reachable], () => {
    const choices = withDefaults();
    const queries = choices.show === "ranking" ? narrowed(found) : choices.show === "map" ? narrowed(inView) : studied();
    const newestBin = (choices.show === "today" ? [choices.day] : [choices.to, choices.before_to]).some((last) => last >= dateOf(settledEnd(city) - 1)) && [historyEnd(city), settledEnd(city)];
    const wanted = view.value === "history" && JSON.stringify([choices, newestBin, unit.value, zone.value, reachable.value, queries.map(({ generation }) => generation)]);
    if (wanted === shown && !(wanted && now() > retryAt)) return;
    retryAt = Infinity;
    shown = wanted;
    running.abort();
    running = new AbortController();
    if (wanted) run(new Study(choices, queries, city, demo, running.signal));
  });
  narrow.onchange = () => ((shown = undefined), study.set(study.value));
}

// isOffered reports whether a field of the form can have a value, which may be from a damaged bookmark.
function isOffered([name, value]) {
  const field = form.elements.namedItem(name);
  if (field?.type === "date") return /^\d{4}-\d\d-\d\d$/.test(value) && Date.parse(value) > 0 && value < "9999" && addDays(value, 0) === value;
  return name === "show" || [...(field?.options ?? [])].some((option) => option.value === value);
}

// withDefaults completes the form. Unless its dates are given, the period before is the same days of the week, just before.
function withDefaults() {
  const chosen = Object.fromEntries(Object.entries(study.value).filter(isOffered));
  const choices = { period: "7-days", day: today(), days: "all", start: "0", end: "24", step: "900", measure: "0.85", ...chosen };
  const [, first, last] = periods()[choices.period];
  if (first !== undefined || !choices.from || !choices.to) Object.assign(choices, { from: addDays(today(), first ?? -7), to: addDays(today(), last ?? -1) });
  // A day that has not ended does not count, or a week and today would be set against the week before last.
  const ended = Math.abs(daysBetween(choices.from, choices.to)) + (choices.to === today() ? 0 : 1);
  const back = -7 * Math.ceil(Math.max(1, ended) / 7);
  const before = { before_from: addDays(choices.from, back), before_to: [addDays(choices.to, back), addDays(choices.from, -1)].sort()[0] };
  return { ...before, ...choices, show: Object.hasOwn(VIEWS, choices.show) ? choices.show : "time" };
}

function showForm() {
  const choices = withDefaults();
  document.body.dataset.study = choices.show;
  const open = (name) => {
    if (name === "map" && PAST_MEASURES.includes(choices.measure)) measure.set(choices.measure);
    study.set({ ...study.value, show: name });
  };
  show($("studies"), Object.entries(VIEWS).map(([value, { title }]) => h("button", { value, ariaPressed: value === choices.show, onclick: () => open(value) }, title)));
  for (const field of form.elements) if (field.name && field.value !== choices[field.name]) field.value = choices[field.name];
  for (const part of form.children) part.hidden = !part.dataset.for.split(" ").includes(choices.show);
  $("dates-title").textContent = form.elements.before_from.parentElement.hidden ? "Dates" : "After";
  $("zone").textContent = zone.value;
}

// run shows a view. The old one stays, faded, until the new one is ready.
async function run(one) {
  $("results").ariaBusy = true;
  let blocks;
  try {
    if (one.queries.length === 0 && one.show !== "map") throw new Error("Choose a street or an area from the list, or find one by name. Tick several to compare them.");
    blocks = await VIEWS[one.show].blocks(one);
  } catch (error) {
    if (!one.signal.aborted) retryAt = now() + RETRY_MS;
    blocks = [{ body: h("p.empty", error.message) }];
  }
  if (one.signal.aborted) return;
  for (const plot of plots) plot.destroy();
  $("results").replaceChildren(...blocks.map((block) => section(one, block)));
  $("results").ariaBusy = false;
  plots = blocks.flatMap(({ draw }) => draw?.() ?? []);
  const source = one.demo ? "This history is made up for the demo" : one.imported ? "Includes readings imported from files" : "";
  Object.assign($("history-source"), { textContent: source, hidden: !source });
  const growth = one.filling ? "Its past comes from the archive, so gaps may still be filled"
    : one.growsAfter < Infinity ? `Counts what had arrived by ${minuteOf(one.growsAfter)}. Late readings can still add to these figures` : "";
  Object.assign($("history-growth"), { textContent: growth, hidden: !growth });
  if (growth) retryAt = Math.min(retryAt, now() + (one.filling ? RETRY_MS : one.binMS));
}

function section(one, { title, caption, body, note, rows }) {
  const save = () => attempt(async () => download(`${title} ${one.show === "today" ? one.day : `${one.from} to ${one.to}`}`, await rows()));
  return h("section", title && h("div.result-head", h("h3", title), rows && h("button.quiet.download", { onclick: save }, "Download CSV")),
    caption && h("p.hint", caption), body, note && h("p.hint", note));
}
