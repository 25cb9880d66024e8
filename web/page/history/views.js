// The History tab's views. Each turns a Study into blocks: {title, caption, body, note}, with `rows` for a file, and `draw` for a chart.

import { LINE_COLOURS } from "../chart.js";
import { past } from "../colours.js";
import { h, narrow } from "../dom.js";
import { found } from "../finder.js";
import { ROUNDING, coverage, formatInt, fromMPS, isStandstill, isWhole, marksOf, nameOf, span, supportsClaim, terms, unitOf } from "../format.js";
import { historyKey } from "../ids.js";
import { DAY_MS, WEEKDAYS, addDays, dateOf, daysBetween, minuteOf, today, weekdayOf } from "../time.js";
import { compare, isChange, sideBySide } from "./compare.js";
import { plot } from "./plot.js";
import { datesOf } from "./study.js";
import { changeTable, delayTable, speedTable } from "./tables.js";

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

function noFigures(study, answers) {
  if (study.measure === "over" && !study.queries.some(({ limit_mps }) => limit_mps)) return new Error("No speed limit is known here. Choose another figure.");
  if (study.measure === "over" && answers.some((answer) => answer?.status === "ok")) {
    return new Error("The share above the limit is not kept here. It needs the limit among the place's thresholds, and no other road mixed in.");
  }
  const begins = study.binMS * Math.ceil(Math.min(...study.queries.map(({ created_ms }) => created_ms)) / study.binMS);
  if (answers.some((answer) => answer?.count > 0)) return new Error("There are readings of this time, but they give no such figure: the vehicles stood still, or another road is mixed in.");
  const hasHistory = answers.some((answer) => answer?.observed > 0);
  if (hasHistory) return new Error("There are no figures for this time. What was recorded of it has no readings, or too few to show.");
  const advice = begins >= study.endMS ? `The first are due at ${minuteOf(begins + study.binMS)}.`
    : study.show !== "today" && study.to < today() && dateOf(begins) === today() && "Try the period “Today”.";
  const growth = `History begins when a place is first watched, and grows by ${span(study.binMS / 1000)} at a time.`;
  const earlier = !advice && "Earlier times have it only if they were imported, or taken from the archive when the place was added.";
  return new Error(["There are no figures for this time.", growth, advice, earlier].filter(Boolean).join(" "));
}

const isWeak = (figure) => figure && !supportsClaim(figure);

// matchingSteps finds for each of a period's times the step of another period that lies under it: at the same time on the clocks,
// and on the same weekday if the other has a whole week. Otherwise their first days go together.
function matchingSteps(times, others, stepMS) {
  if (times === others) return [...times.keys()];
  const [first, otherFirst] = [dateOf(times[0]), dateOf(others[0])];
  const days = daysBetween(otherFirst, dateOf(others.at(-1))) + 1;
  const skipped = days < 7 ? 0 : (weekdayOf(first) - weekdayOf(otherFirst) + 7) % 7;
  const placeOf = (day, time) => `${day} ${stepMS === DAY_MS ? "" : minuteOf(time)}`;
  const stepAt = new Map(others.map((time, step) => [placeOf(daysBetween(otherFirst, dateOf(time)), time), step]));
  return times.map((time) => {
    const day = daysBetween(first, dateOf(time)) + skipped;
    const wraps = day >= days && day < days + 7 && day % 7 < skipped;
    return stepAt.get(placeOf(wraps ? day % 7 : day, time));
  });
}

// overlayNote says what is not obvious about how an earlier period's steps lie under some times.
function overlayNote(times, others, steps) {
  const [top, under] = [times[0], others[steps[0] ?? 0]].map((time) => WEEKDAYS[weekdayOf(dateOf(time))]);
  const days = (some) => new Set(some.filter(Boolean).map(dateOf)).size;
  const [drawn, all] = [days(steps.map((step) => others[step])), days(others)];
  return [top !== under && `${under} lies under ${top}.`, drawn < all && `Only ${drawn} of the ${all} days before are drawn. The download has them all.`];
}

// chart has a line for each query over a period, and perhaps a dotted one for an earlier period, laid over it.
async function chart(study, period, earlier) {
  const queries = study.queries.slice(0, earlier ? LINE_COLOURS.length / 2 : LINE_COLOURS.length);
  const periods = [earlier, period].filter(Boolean);
  if (!earlier) study.checkHasTime(period);
  const replies = await Promise.all(periods.map((dates) => study.steps(dates, queries)));
  const steps = replies.map(({ times }) => matchingSteps(replies.at(-1).times, times, study.stepMS));
  const lines = queries.flatMap((query, i) => periods.map((dates, p) => ({
    label: [(queries.length > 1 || !earlier) && nameOf(query), earlier && datesOf(dates)].filter(Boolean).join(": "),
    colour: dates === earlier && queries.length === 1 ? "#d1521b" : LINE_COLOURS[i < 2 ? 1 - i : i],
    dashed: dates === earlier && queries.length > 1,
    figures: steps[p].map((step) => study.figureOf(query, replies[p].answers[i][step])),
  })));
  if (!lines.some(({ figures }) => figures.some(Boolean))) throw noFigures(study, replies.at(-1).answers.flat());
  const limit = study.measure !== "over" && queries.every(({ limit_mps }) => limit_mps === queries[0].limit_mps) && fromMPS(queries[0].limit_mps);
  return {
    title: titleOf(study.queries),
    caption: captionOf(study, queries, periods.map(datesOf).reverse().join(", against ")) + onlySome(study, queries),
    ...plot(replies.at(-1).times, lines, unitOf(study.measure), limit),
    note: [
      lines.some(({ figures }) => figures.some((figure) => figure?.low < figure?.high)) && `The shading is rounding. ${ROUNDING}`,
      lines.some(({ figures }) => figures.some((figure) => figure && !isWhole(figure))) && "Where data is missing, a ring shows the figure of the part that was recorded.",
      lines.some(({ figures }) => figures.some((figure) => figure?.thin)) && "Some points have few readings, which the key says. A longer time under “For each” has more.",
      ...(earlier ? overlayNote(replies[1].times, replies[0].times, steps[0]) : []),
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
  if (!answers.some((answer) => answer?.count > 0 || answer?.refused > 0 || answer?.silent_stations > 0)) throw noFigures(study, answers);
  const items = study.queries.map((query, i) => ({ query, answer: answers[i] }));
  return [{ title: titleOf(study.queries), caption: captionOf(study, study.queries), ...speedTable(study, items) }];
}

async function beforeAndAfter(study) {
  // The table stands without its chart.
  const [items, lines] = await Promise.all([compare(study), chart(study, study.period, study.before).catch(({ message }) => ({ note: message }))]);
  return [{ title: "Before and after", caption: study.caption(againstBefore(study)), ...changeTable(study, items) }, lines];
}

async function ranking(study) {
  const blocks = await Promise.all([study.measure === "over" ? mostSpeeding(study) : mostDelay(study), mostChanged(study)]);
  const { queries, total } = found.value;
  if (total > queries.length) blocks[0].caption += ` These are the largest of ${formatInt(total)}. Search to rank others.`;
  return blocks;
}

const noRanks = () => ({ body: h("p.empty", "No place can be ranked.") });

async function mostDelay(study) {
  const reply = await study.rank();
  if (reply.left_out.no_data === study.queries.length) throw noFigures(study, []);
  const byID = new Map(study.queries.map((query) => [query.id, query]));
  const items = reply.ranking.map((rank, i) => ({ query: byID.get(rank.query), answer: reply.answers[i], rank }));
  return { title: "Most delay", caption: `${study.caption(undefined, "")}. ${coverage(reply)}`, ...(items.length > 0 ? delayTable(study, items, RANKED) : noRanks()) };
}

// omissionOf says why an answer has no place in the ranking of speeding, as the gateway's own rankings do.
function omissionOf(study, { query, answer }) {
  if (answer?.verdict.traffic === "moving" || answer?.verdict.traffic === "standstill") return study.figureOf(query, answer) ? "none" : "no_limit";
  return { thin: "thin", mixed: "mixed", unobserved: "doubtful" }[answer?.verdict.traffic] ?? (answer?.status === "empty" ? "no_readings" : "no_data");
}

async function mostSpeeding(study) {
  const answers = await study.totals(study.period);
  const { none: items = [], ...others } = Object.groupBy(study.queries.map((query, i) => ({ query, answer: answers[i] })), (item) => omissionOf(study, item));
  if (!study.queries.some((query, i) => study.figureOf(query, answers[i]))) throw noFigures(study, answers);
  const left_out = Object.fromEntries(Object.entries(others).map(([reason, { length }]) => [reason, length]));
  const valueOf = ({ query, answer }) => study.figureOf(query, answer).value;
  items.sort((a, b) => valueOf(b) - valueOf(a));
  return { title: "Most speeding", caption: `${study.caption()}. ${coverage({ total: items.length, left_out })}`, ...(items.length > 0 ? speedTable(study, items, RANKED) : noRanks()) };
}

// Changes are ranked by their least size that the ranges allow.
async function mostChanged(study) {
  const { problem } = study.alike();
  if (problem) return { title: "Most changed", body: h("p.empty", problem) };
  const stands = ({ answer }) => study.measure !== "over" && isStandstill(answer);
  const compared = await compare(study);
  const changed = compared.filter(({ change }) => isChange(study, change)).sort((a, b) => stands(b) - stands(a) || b.change.least - a.change.least);
  const others = Map.groupBy(compared.filter(({ change }) => !isChange(study, change)), ({ change }) => change?.verdict ?? "no figure");
  const omitted = [...others].sort(([, a], [, b]) => b.length - a.length).map(([verdict, { length }]) => `${formatInt(length)} “${verdict}”`).join(", ");
  return {
    title: "Most changed", caption: `${study.caption(againstBefore(study))}.${omitted && ` Left out: ${omitted}.`}`,
    ...(changed.length > 0 ? changeTable(study, changed, RANKED) : { body: h("p.empty", "No place shows a change.") }),
  };
}

// wholeAnswers are those of all of the period, as in Table. A comparison has them too, unless it was cut short.
async function wholeAnswers(study, compared) {
  const { problem, ends } = study.alike();
  return !problem && ends[1] === study.endOf(study.period) ? compared.map(({ answer }) => answer) : study.totals(study.period);
}

async function map(study) {
  past.set({ answers: new Map(), compared: new Map() }); // or a failure would leave the last period's colours
  const { items, whyNot } = study.alike().problem ? { items: [] } : await sideBySide(study);
  const answers = await wholeAnswers(study, items);
  const comparable = items.filter(({ before, answer }) => !whyNot && before?.final && answer?.final);
  if (study.signal.aborted) return [];
  past.set({
    answers: new Map(study.queries.map((query, i) => [historyKey(query), answers[i]])),
    compared: new Map(comparable.map((item) => [historyKey(item.query), item])),
  });
  return [];
}

async function heatMaps(study) {
  const queries = study.queries.slice(0, MAX_HEAT_MAPS);
  study.checkHasTime(study.period);
  const come = new Set(study.hours(study.period).map(({ date, hour }) => 24 * weekdayOf(date) + hour));
  const answers = await study.ask(study.period, queries, { group_by: "weekday_hour" });
  const figures = queries.map((query, i) => answers[i].map((answer) => study.figureOf(query, answer)));
  if (!figures.flat().some(Boolean)) throw noFigures(study, answers.flat());
  const values = figures.flat().filter((figure) => figure && supportsClaim(figure) && !figure.standstill).map(({ value }) => value);
  // All share one scale, which is never so narrow that small differences look large.
  const high = Math.max(...values);
  const low = Math.min(...values, 0.75 * high);
  const heatOf = (value) => (study.measure === "over" ? value - low : high - value) / (high - low || 1);
  return queries.map((query, i) => ({
    title: nameOf(query), caption: captionOf(study, [query]) + onlySome(study, queries), body: heatMap(figures[i], heatOf),
    note: `Darker is ${study.measure === "over" ? "more speeding" : "slower"}. Each square sums up that hour of all such days in the period.` +
      (figures[i].some((figure) => figure?.standstill) ? " ■ is a standstill." : "") +
      (figures[i].some(isWeak) ? " One with few readings, missing data or another road's traffic has a star and no colour." : ""),
    rows: () => answers[i].map((answer, n) => ({ weekday: WEEKDAYS[Math.floor(n / 24)], hour: n % 24, ...study.rowOf(query, answer) })).filter((_, n) => come.has(n)),
  }));
}

// heatMap has a row for each day, or on a phone for each hour.
function heatMap(figures, heatOf) {
  const days = WEEKDAYS.map((name, i) => ({ title: name.slice(0, 3), index: 24 * i }));
  const hours = Array.from({ length: 24 }, (_, i) => ({ title: narrow.matches ? `${i}:00` : i, index: i }));
  const [rows, columns] = narrow.matches ? [hours, days] : [days, hours];
  const cell = (n) => {
    if (!figures[n]) return h("td", "–");
    const { value, standstill } = figures[n];
    const text = standstill ? "■" : Math.round(value);
    const title = [`${WEEKDAYS[Math.floor(n / 24)]} ${n % 24}:00: ${standstill ? "Standstill" : value.toFixed(1)}`, ...marksOf(figures[n])].join(", ");
    if (isWeak(figures[n])) return h("td", { title }, `${text}*`);
    const heat = standstill ? 1.2 : heatOf(value);
    const style = { background: `oklch(${0.97 - 0.47 * heat} ${0.03 + 0.15 * heat} ${100 - 78 * heat})`, color: heat > 0.75 ? "white" : "" };
    return h("td", { style, title }, text);
  };
  return h("table.heat",
    h("tr", h("td"), columns.map(({ title }) => h("th", { scope: "col" }, title))),
    rows.map((row) => h("tr", h("th", { scope: "row" }, row.title), columns.map((column) => cell(row.index + column.index)))));
}
