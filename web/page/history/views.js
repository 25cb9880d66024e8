// The History tab's views. Each turns a Study into blocks: {title, caption, body, note}, with `rows` for a file, and `draw` for a chart.

import { LINE_COLOURS } from "../chart.js";
import { past } from "../colours.js";
import { h, narrow } from "../dom.js";
import { found } from "../finder.js";
import { formatInt, fromMPS, isStandstill, isWhole, nameOf, observedShare, span, terms, unitOf } from "../format.js";
import { DAY_MS, WEEKDAYS, addDays, dateOf, daysBetween, minuteOf, today } from "../time.js";
import { plot } from "./plot.js";
import { datesOf } from "./study.js";
import { changeOf, changeTable, speedTable } from "./tables.js";

const MAX_HEAT_MAPS = 4;
const RANKED = 8;

export const VIEWS = {
  time: { title: "Over time", blocks: async (study) => [await chart(study, study.period)] },
  today: { title: "Today and last week", blocks: todayAndLastWeek },
  week: { title: "Hour by weekday", blocks: heatMaps },
  table: { title: "Table", blocks: table },
  change: { title: "Before and after", blocks: beforeAndAfter },
  ranking: { title: "Ranking", blocks: ranking },
  map: { title: "Map", blocks: map },
};

const titleOf = (queries) => (queries.length === 1 ? nameOf(queries[0]) : `${formatInt(queries.length)} places`);
const captionOf = (study, queries, when) => [study.caption(when), ...(new Set(queries.map(terms)).size === 1 ? [terms(queries[0])] : [])].join(" · ");
const onlySome = (study, shown) => (shown.length < study.queries.length ? ` · only the first ${shown.length} of ${study.queries.length} places are shown` : "");
const againstBefore = (study) => [datesOf(study.period), `against ${datesOf(study.before)}`, study.alike().words].filter(Boolean).join(", ");

function noFigures(study) {
  if (study.measure === "over" && !study.queries.some(({ limit_mps }) => limit_mps)) return new Error("No speed limit is known here. Choose another figure.");
  const begins = study.binMS * Math.ceil(Math.min(...study.queries.map(({ created_ms }) => created_ms)) / study.binMS);
  const advice = begins >= study.endMS ? `The first are due at ${minuteOf(begins + study.binMS)}.`
    : study.show !== "today" && study.to < today() && dateOf(begins) === today() && "Try the period “Today”.";
  const growth = `History begins when a place is first watched, and grows by ${span(study.binMS / 1000)} at a time.`;
  return new Error(["There are no figures for this time.", growth, advice].filter(Boolean).join(" "));
}

const isPartial = (figure) => figure && !isWhole(figure);

// matchingSteps finds for each of a period's times the step of another period that is on the same day of it, at the same time on the clocks.
function matchingSteps(times, others, stepMS) {
  if (times === others || stepMS === DAY_MS) return [...times.keys()];
  const placesOf = (all) => all.map((time) => `${daysBetween(dateOf(all[0]), dateOf(time))} ${minuteOf(time)}`);
  const stepAt = new Map(placesOf(others).map((place, step) => [place, step]));
  return placesOf(times).map((place) => stepAt.get(place));
}

// chart has a line for each query over a period, and perhaps a dotted one for an earlier period, laid over it.
async function chart(study, period, earlier) {
  const queries = study.queries.slice(0, earlier ? LINE_COLOURS.length / 2 : LINE_COLOURS.length);
  const periods = [earlier, period].filter(Boolean);
  const replies = await Promise.all(periods.map((dates) => study.steps(dates, queries)));
  const steps = replies.map(({ times }) => matchingSteps(replies.at(-1).times, times, study.stepMS));
  const lines = queries.flatMap((query, i) => periods.map((dates, p) => ({
    label: [(queries.length > 1 || !earlier) && nameOf(query), earlier && datesOf(dates)].filter(Boolean).join(": "),
    colour: dates === earlier && queries.length === 1 ? "#d1521b" : LINE_COLOURS[i < 2 ? 1 - i : i],
    dashed: dates === earlier && queries.length > 1,
    figures: steps[p].map((step) => study.figureOf(query, replies[p].answers[i][step])),
  })));
  if (!lines.some(({ figures }) => figures.some(Boolean))) throw noFigures(study);
  const limit = study.measure !== "over" && queries.every(({ limit_mps }) => limit_mps === queries[0].limit_mps) && fromMPS(queries[0].limit_mps);
  return {
    title: titleOf(study.queries),
    caption: captionOf(study, queries, periods.map(datesOf).reverse().join(", against ")) + onlySome(study, queries),
    ...plot(replies.at(-1).times, lines, unitOf(study.measure), limit),
    note: [
      "The exact figure is always within the shading.",
      lines.some(({ figures }) => figures.some(isPartial)) && "Where data is missing, a ring shows the figure of the part that was recorded.",
      limit && "The dashed line is the limit.",
      queries.length < study.queries.length && "The download has all the places.",
    ].filter(Boolean).join(" "),
    rows: async () => {
      const all = await Promise.all(periods.map((dates) => study.steps(dates, study.queries)));
      return study.queries.flatMap((query, i) => all.flatMap(({ answers }) => answers[i].filter((answer) => study.selects(answer)).map((answer) => study.rowOf(query, answer))));
    },
  };
}

async function todayAndLastWeek(study) {
  const weekAgo = addDays(study.day, -7);
  return [await chart(study, [study.day, study.day], [weekAgo, weekAgo])];
}

async function table(study) {
  const answers = await study.totals(study.period);
  if (!answers.some((answer) => answer?.count > 0 || answer?.refused > 0 || answer?.silent_stations > 0)) throw noFigures(study);
  const items = study.queries.map((query, i) => ({ query, answer: answers[i] }));
  return [{ title: titleOf(study.queries), caption: captionOf(study, study.queries), ...speedTable(study, items) }];
}

async function compare(study) {
  const [before, after] = await Promise.all([study.before, study.period].map((period, i) => study.totals(period, { to_ms: study.alike().ends[i] })));
  return study.queries.map((query, i) => ({ query, before: before[i], answer: after[i], change: changeOf(study, query, before[i], after[i]) }));
}

async function beforeAndAfter(study) {
  const [items, lines] = await Promise.all([compare(study), chart(study, study.period, study.before)]);
  return [{ title: "Before and after", caption: study.caption(againstBefore(study)), ...changeTable(study, items) }, lines];
}

// Changes are ranked by their least size that the ranges allow, so that one which may be no change at all is left out.
async function ranking(study) {
  const items = (await compare(study)).filter(({ query, answer }) => !query.mixed_with && study.figureOf(query, answer));
  if (items.length === 0) throw noFigures(study);
  const valueOf = ({ query, answer }) => study.figureOf(query, answer).value * (study.measure === "over" ? -1 : 1);
  const stands = ({ answer }) => study.measure !== "over" && isStandstill(answer);
  const changed = items.filter(({ change }) => change?.least > 0).sort((a, b) => stands(b) - stands(a) || b.change.least - a.change.least);
  const mixed = study.queries.filter(({ mixed_with }) => mixed_with).length;
  const { queries, total } = found.value;
  const among = `Among ${formatInt(study.queries.length)} places` + (total > queries.length ? `, the largest of ${formatInt(total)}. Search to rank others.` : ".") +
    (mixed > 0 ? ` Left out, since they are mixed with another road: ${formatInt(mixed)}.` : "");
  return [
    {
      title: study.measure === "over" ? "Most speeding" : "Slowest", caption: `${study.caption()}. ${among}`,
      ...speedTable(study, items.sort((a, b) => stands(b) - stands(a) || valueOf(a) - valueOf(b)), RANKED),
    },
    {
      title: "Most changed", caption: study.caption(againstBefore(study)),
      ...(changed.length > 0 ? changeTable(study, changed, RANKED) : { body: h("p.empty", "Nothing has surely changed, or some of the history is missing.") }),
    },
  ];
}

async function map(study) {
  past.set({ answers: new Map(), before: new Map() }); // or a failure would leave the last period's colours
  const items = await compare(study);
  const byQuery = (field) => new Map(items.map((item) => [item.query.first_generation, item[field]]));
  if (!study.signal.aborted) past.set({ answers: byQuery("answer"), before: byQuery("before") });
  return [];
}

async function heatMaps(study) {
  const queries = study.queries.slice(0, MAX_HEAT_MAPS);
  const answers = await study.ask(study.period, queries, { group_by: "weekday_hour" });
  const figures = queries.map((query, i) => answers[i].map((answer) => study.figureOf(query, answer)));
  if (!figures.flat().some(Boolean)) throw noFigures(study);
  const values = figures.flat().filter((figure) => figure && isWhole(figure) && !figure.mixed && !figure.standstill).map(({ value }) => value);
  // All share one scale, which is never so narrow that small differences look large.
  const high = Math.max(...values);
  const low = Math.min(...values, 0.75 * high);
  const heatOf = (value) => (study.measure === "over" ? value - low : high - value) / (high - low || 1);
  return queries.map((query, i) => ({
    title: nameOf(query), caption: captionOf(study, [query]) + onlySome(study, queries), body: heatMap(figures[i], heatOf),
    note: `Darker is ${study.measure === "over" ? "more speeding" : "slower"}. Each square sums up that hour of all such days in the period.` +
      (figures[i].some((figure) => figure?.standstill) ? " ■ is a standstill." : "") +
      (figures[i].some(isPartial) ? " Where data is missing it has a star and no colour, and is of the part that was recorded." : ""),
    rows: () => answers[i].map((answer, n) => ({ weekday: WEEKDAYS[Math.floor(n / 24)], hour: n % 24, ...study.rowOf(query, answer) })),
  }));
}

// heatMap has a row for each day, or on a phone for each hour.
function heatMap(figures, heatOf) {
  const days = WEEKDAYS.map((name, i) => ({ title: name.slice(0, 3), index: 24 * i }));
  const hours = Array.from({ length: 24 }, (_, i) => ({ title: narrow.matches ? `${i}:00` : i, index: i }));
  const [rows, columns] = narrow.matches ? [hours, days] : [days, hours];
  const cell = (n) => {
    if (!figures[n]) return h("td", "–");
    const { value, observed, standstill, mixed } = figures[n];
    const text = standstill ? "■" : Math.round(value);
    const title = `${WEEKDAYS[Math.floor(n / 24)]} ${n % 24}:00: ${standstill ? "Standstill" : value.toFixed(1)}${observed < 1 ? `, ${observedShare(figures[n])}` : ""}`;
    if (isPartial(figures[n])) return h("td", { title }, `${text}*`);
    if (mixed) return h("td", { title }, text);
    const heat = standstill ? 1.2 : heatOf(value);
    const style = { background: `oklch(${0.97 - 0.47 * heat} ${0.03 + 0.15 * heat} ${100 - 78 * heat})`, color: heat > 0.75 ? "white" : "" };
    return h("td", { style, title }, text);
  };
  return h("table.heat",
    h("tr", h("td"), columns.map(({ title }) => h("th", { scope: "col" }, title))),
    rows.map((row) => h("tr", h("th", { scope: "row" }, row.title), columns.map((column) => cell(row.index + column.index)))));
}
