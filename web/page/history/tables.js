// Tables of history, with a row for each query. An item is {query, answer}, and in a comparison also has `before` and `change`.

import { columnsOf, recordedPercent } from "../csv.js";
import { h } from "../dom.js";
import { STANDSTILL, band, capital, figureOf, formatInt, isStandstill, isWhole, measureName, nameOf, numberless, observedShare, standingShare, unitOf } from "../format.js";
import { choose, study as form } from "../state.js";
import { withOffset } from "../time.js";
import { isChange } from "./compare.js";

function nameCell(query) {
  const onclick = () => (choose(query), form.set({ ...form.value, show: "time" }));
  return h("th", { scope: "row" }, h("button.quiet", { onclick, title: "Show it over time" }, nameOf(query)));
}

const heading = (words, spec = "") => h(`th.number.${spec}`, { scope: "col" }, words);
const countCell = (answer) => h("td.number.minor", answer?.count > 0 && formatInt(answer.count));

function figureCell(study, query, answer) {
  if (!answer || answer.status === "incomplete") return h("td.number", h("small", "No history"));
  const [figure, kind] = [study.figureOf(query, answer), numberless(query, answer)];
  if (figure && !kind) return h("td.number", h("b", figure.value.toFixed(1)), h("small", band(figure)));
  const doubt = !isWhole(answer) && answer.observed > 0 && observedShare(answer);
  return h("td.number", { title: kind?.why(answer) ?? "" }, h(kind === STANDSTILL ? "b.bad" : "small", kind?.title ?? "–"), doubt && h("small", doubt));
}

const rest = (items, most) => items.length > most && `These are the first ${most}. The download has all ${formatInt(items.length)}.`;

export function speedTable(study, items, most = Infinity) {
  const others = study.measures.filter((measure) => measure !== study.measure);
  const shown = items.slice(0, most).map((item) => ({ ...item, figure: study.figureOf(item.query, item.answer) }));
  const longest = Math.max(...shown.map(({ figure }) => figure?.value ?? 0)) || 1;
  const title = (measure) => (measure === "over" ? "Above limit" : capital(measureName(measure).replace(" percentile", "")));
  const body = h("table.figures",
    h("tr", h("td"), heading(`${title(study.measure)}, ${unitOf(study.measure)}`), h("td.length"), others.map((measure) => heading(title(measure), "minor")), heading("Standing", "minor"), heading("Readings", "minor")),
    shown.map(({ query, answer, figure }) => h("tr",
      nameCell(query), figureCell(study, query, answer),
      h("td.length", figure && h("i", { style: { width: `${(100 * figure.value) / longest}%` } })),
      others.map((measure) => h("td.number.minor", figureOf(query, answer, measure)?.value.toFixed(1).concat(measure === "over" ? "%" : "") ?? "–")),
      h("td.number.minor", answer?.count > 0 && answer.standing !== undefined && standingShare(answer)), countCell(answer))));
  return { body, note: rest(items, most), rows: () => items.filter(({ answer }) => answer).map(({ query, answer }) => study.rowOf(query, answer)) };
}

export function changeTable(study, items, most = Infinity) {
  const signed = (text) => (Number(text) > 0 ? `+${text}` : Number(text) < 0 ? text.replace("-", "−") : "0.0");
  const changeCells = (change) => [
    h("td.number", !change.standstill && [h("b", signed(change.value.toFixed(1))), h("small", band(change, signed))]),
    h("td.verdict", h(`span.${!isChange(study, change) ? "" : (change.value < 0) === (study.measure === "over") ? "faster" : "slower"}`, capital(change.verdict))),
  ];
  const body = h("table.figures.changes",
    h("tr", h("td"), heading("Before"), heading("After"), heading("Change"), h("td"), heading("Readings before", "minor"), heading("Readings after", "minor")),
    items.slice(0, most).map(({ query, before, answer, change }) => h("tr",
      nameCell(query), figureCell(study, query, before), figureCell(study, query, answer),
      change ? changeCells(change) : [h("td"), h("td")], countCell(before), countCell(answer))));
  const rows = () => items.map(({ query, before, answer, change }) => ({
    name: nameOf(query), query: query.id, before: study.before.join(" to "), after: study.period.join(" to "),
    ...columnsOf(study.measure, figureOf(query, before, study.measure), "before_"), ...columnsOf(study.measure, figureOf(query, answer, study.measure), "after_"),
    ...columnsOf(study.measure, change?.standstill ? undefined : change, "change_"), verdict: change?.verdict, readings_before: before?.count, readings_after: answer?.count,
    recorded_percent_before: recordedPercent(before), recorded_percent_after: recordedPercent(answer),
    before_end: before && withOffset(before.end_ms), after_end: answer && withOffset(answer.end_ms),
    standstill_before: isStandstill(before), standstill_after: isStandstill(answer),
    ...study.provenance({ imported: before?.imported || answer?.imported }),
  }));
  const caveat = "A verdict of a change needs like days and hours, all recorded, and a difference that stands out from their scatter. It does not say what caused the change.";
  return { body, note: [rest(items, most), caveat].filter(Boolean).join(" "), rows };
}
