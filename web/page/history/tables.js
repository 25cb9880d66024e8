// Tables of history, with a row for each query. An item is {query, answer}, and in a comparison also has `before` and `change`.

import { columnsOf, recordedPercent } from "../csv.js";
import { h } from "../dom.js";
import { band, capital, figureOf, formatInt, isWhole, measureName, nameOf, numberless, unitOf } from "../format.js";
import { choose, study as form } from "../state.js";

// changeOf compares two answers. `least` is the smallest size that the change can have, so 0 if their ranges overlap or data is missing.
export function changeOf(study, query, before, after) {
  const [a, b] = [study.figureOf(query, before), study.figureOf(query, after)];
  if (!a || !b) return undefined;
  const [low, high] = [b.low - a.high, b.high - a.low];
  const change = { value: b.value - a.value, low, high, observed: Math.min(a.observed, b.observed) };
  if (!isWhole(change)) return { ...change, least: 0, verdict: "data is missing" };
  const [down, up] = study.measure === "over" ? ["less speeding", "more speeding"] : ["slower", "faster"];
  const verdict = high < 0 ? down : low > 0 ? up : low === high ? "no change" : "too close to tell";
  return { ...change, least: Math.max(0, low, -high), verdict };
}

function nameCell(query) {
  const onclick = () => (choose(query), form.set({ ...form.value, show: "time" }));
  return h("th", { scope: "row" }, h("button.quiet", { onclick, title: "Show it over time" }, nameOf(query)));
}

const whyNone = (answer) => (!answer || answer.status === "incomplete" ? "No history" : numberless(answer)?.title ?? "–");
const heading = (words, spec = "") => h(`th.number.${spec}`, { scope: "col" }, words);
const countCell = (answer) => h("td.number.minor", answer?.count > 0 && formatInt(answer.count));

function figureCell(figure, answer) {
  return figure ? h("td.number", h("b", figure.value.toFixed(1)), h("small", band(figure))) : h("td.number", h("small", whyNone(answer)));
}

const rest = (items, most) => items.length > most && `These are the first ${most}. The download has all ${formatInt(items.length)}.`;

export function speedTable(study, items, most = Infinity) {
  const others = study.measures.filter((measure) => measure !== study.measure);
  const shown = items.slice(0, most).map((item) => ({ ...item, figure: study.figureOf(item.query, item.answer) }));
  const longest = Math.max(...shown.map(({ figure }) => figure?.value ?? 0)) || 1;
  const title = (measure) => (measure === "over" ? "Above limit" : capital(measureName(measure).replace(" percentile", "")));
  const body = h("table.figures",
    h("tr", h("td"), heading(`${title(study.measure)}, ${unitOf(study.measure)}`), h("td.length"), others.map((measure) => heading(title(measure), "minor")), heading("Readings", "minor")),
    shown.map(({ query, answer, figure }) => h("tr",
      nameCell(query), figureCell(figure, answer),
      h("td.length", figure && h("i", { style: { width: `${(100 * figure.value) / longest}%` } })),
      others.map((measure) => h("td.number.minor", figureOf(query, answer, measure)?.value.toFixed(1).concat(measure === "over" ? "%" : "") ?? "–")),
      countCell(answer))));
  return { body, note: rest(items, most), rows: () => items.filter(({ answer }) => answer).map(({ query, answer }) => study.rowOf(query, answer)) };
}

export function changeTable(study, items, most = Infinity) {
  const signed = (text) => (Number(text) > 0 ? `+${text}` : text.replace("-", "−"));
  const changeCells = (change) => [
    h("td.number", h("b", signed(change.value.toFixed(1))), h("small", band(change, signed))),
    h("td.verdict", h(`span.${change.least === 0 ? "" : (change.value < 0) === (study.measure === "over") ? "faster" : "slower"}`, capital(change.verdict))),
  ];
  const body = h("table.figures.changes",
    h("tr", h("td"), heading("Before"), heading("After"), heading("Change"), h("td"), heading("Readings before", "minor"), heading("Readings after", "minor")),
    items.slice(0, most).map(({ query, before, answer, change }) => h("tr",
      nameCell(query), figureCell(study.figureOf(query, before), before), figureCell(study.figureOf(query, answer), answer),
      change ? changeCells(change) : [h("td"), h("td")], countCell(before), countCell(answer))));
  const rows = () => items.map(({ query, before, answer, change }) => ({
    name: nameOf(query), query: query.id, before: study.before.join(" to "), after: study.period.join(" to "),
    ...columnsOf(study.measure, study.figureOf(query, before), "before_"), ...columnsOf(study.measure, study.figureOf(query, answer), "after_"),
    ...columnsOf(study.measure, change, "change_"), verdict: change?.verdict, readings_before: before?.count, readings_after: answer?.count,
    recorded_percent_before: recordedPercent(before), recorded_percent_after: recordedPercent(answer),
    ...study.provenance({ imported: before?.imported || answer?.imported }),
  }));
  const caveat = "A verdict needs both periods recorded, and is then certain for these readings. It does not say whether the periods were typical, or what caused the change.";
  return { body, note: [rest(items, most), caveat].filter(Boolean).join(" "), rows };
}
