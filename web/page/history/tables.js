// Tables of history, with a row for each query. An item is {query, answer}, and in a comparison also has `before` and `change`.

import { columnsOf, recordedPercent } from "../csv.js";
import { h } from "../dom.js";
import { ROUNDING, SAMPLING, STANDSTILL, band, capital, counted, evidenceOf, figureOf, formatInt, isStandstill, jamOf, marksOf, measureName, nameOf, namesakes, numberless, ofLimit, percent, samplingOf, standingShare, unitOf } from "../format.js";
import { shownID, splitID } from "../ids.js";
import { choose, study as form } from "../state.js";
import { withOffset } from "../time.js";
import { isChange } from "./compare.js";

// nameCells returns a maker of the first cell of each item's row.
function nameCells(items) {
  const isShared = namesakes(items.map(({ query }) => nameOf(query)));
  return (query) => {
    const onclick = () => (choose(query), form.set({ ...form.value, show: "time" }));
    return h("th", { scope: "row" }, h("button.quiet", { onclick, title: "Show it over time" }, nameOf(query)), isShared(nameOf(query)) && h("small", shownID(query.id)));
  };
}

const bandOf = (figure, write) => h("small", { title: figure.low === figure.high ? "" : ROUNDING }, band(figure, write));
const lengthCell = (share) => h("td.length", share > 0 && h("i", { style: { width: percent(share) } }));
const heading = (words, spec = "") => h(`th.number.${spec}`, { scope: "col" }, words);
const countCell = (answer) => h("td.number.minor", answer?.count > 0 && formatInt(answer.count), answer?.vehicles > 0 && h("small", `about ${counted(answer.vehicles, "vehicle")}`));

function figureCell(study, query, answer) {
  if (!answer || answer.status === "incomplete") return h("td.number", h("small", "No history"));
  const [figure, kind] = [study.figureOf(query, answer), numberless(query, answer)];
  if (figure && !kind) return h("td.number", h(figure.thin ? "span.faint" : "b", figure.value.toFixed(1)), bandOf(figure), figure.sampling && h("small", { title: SAMPLING }, samplingOf(figure)));
  const marks = answer.count > 0 ? marksOf(evidenceOf(query, answer)) : [];
  return h("td.number", { title: kind?.why(answer) ?? "" }, h(kind === STANDSTILL ? "b.bad" : "small", kind?.title ?? "–"), h("small", marks.join(", ")));
}

const rest = (items, most) => items.length > most && `These are the first ${most}. The download has all ${formatInt(items.length)}.`;

export function speedTable(study, items, most = Infinity) {
  const nameCell = nameCells(items);
  const others = study.measures.filter((measure) => measure !== study.measure);
  const shown = items.slice(0, most).map((item) => ({ ...item, figure: study.figureOf(item.query, item.answer) }));
  const longest = Math.max(...shown.map(({ figure }) => figure?.value ?? 0)) || 1;
  const title = (measure) => (measure === "over" ? "Above limit" : capital(measureName(measure).replace(" percentile", "")));
  const body = h("table.figures",
    h("tr", h("td"), heading(`${title(study.measure)}, ${unitOf(study.measure)}`), h("td.length"), others.map((measure) => heading(title(measure), "minor")), heading("Standing", "minor"), heading("Readings", "minor")),
    shown.map(({ query, answer, figure }) => h("tr",
      nameCell(query), figureCell(study, query, answer),
      lengthCell(figure?.value / longest),
      others.map((measure) => h("td.number.minor", figureOf(query, answer, measure)?.value.toFixed(1).concat(measure === "over" ? "%" : "") ?? "–")),
      h("td.number.minor", answer?.count > 0 && answer.standing !== undefined && standingShare(answer)), countCell(answer))));
  return { body, note: rest(items, most), rows: () => items.filter(({ answer }) => answer).map(({ query, answer }) => study.rowOf(query, answer)) };
}

// delayTable is of items that also have their `rank`. Delay has no unit unless vehicles report once a second, so it is a bar.
export function delayTable(study, items, most) {
  const nameCell = nameCells(items);
  const shareCell = (query, answer, rank) => h("td.number",
    h(rank.jam ? "b.bad" : "b", rank.standstill ? jamOf(rank, answer) : percent(rank.share_of_limit)),
    h("small", [!rank.standstill && ofLimit(query, rank), ...marksOf(evidenceOf(query, answer))].filter(Boolean).join(", ")));
  const body = h("table.figures",
    h("tr", h("td"), h("th.length", { scope: "col" }, "Delay"), heading("Mean by time"), heading("Standing", "minor"), heading("Readings")),
    items.slice(0, most).map(({ query, answer, rank }) => h("tr",
      nameCell(query), lengthCell(rank.delay / items[0].rank.delay), shareCell(query, answer, rank),
      h("td.number.minor", answer.standing !== undefined && standingShare(answer)), h("td.number", formatInt(answer.count)))));
  const rows = () => items.map(({ query, answer, rank }) => ({ ...study.rowOf(query, answer), delay: rank.delay.toPrecision(4), share_of_limit: rank.share_of_limit.toFixed(3) }));
  return { body, note: ["Delay is the time that the reporting vehicles lose against the limit.", rest(items, most)].filter(Boolean).join(" "), rows };
}

export function changeTable(study, items, most = Infinity) {
  const nameCell = nameCells(items);
  const signed = (text) => (Number(text) > 0 ? `+${text}` : Number(text) < 0 ? text.replace("-", "−") : "0.0");
  const changeCells = (change) => [
    h("td.number", !change.numberless && [h(change.thin ? "span.faint" : "b", signed(change.value.toFixed(1))), bandOf(change, signed)]),
    h("td.verdict", h(`span.${!isChange(study, change) ? "" : (change.value < 0) === (study.measure === "over") ? "faster" : "slower"}`, capital(change.verdict))),
  ];
  const body = h("table.figures.changes",
    h("tr", h("td"), heading("Before"), heading("After"), heading("Change"), h("td"), heading("Readings before", "minor"), heading("Readings after", "minor")),
    items.slice(0, most).map(({ query, before, answer, change }) => h("tr",
      nameCell(query), figureCell(study, query, before), figureCell(study, query, answer),
      change ? changeCells(change) : [h("td"), h("td")], countCell(before), countCell(answer))));
  const rows = () => items.map(({ query, before, answer, change }) => ({
    name: nameOf(query), query: splitID(query.id).query, before: study.before.join(" to "), after: study.period.join(" to "),
    ...columnsOf(study.measure, figureOf(query, before, study.measure), "before_"), ...columnsOf(study.measure, figureOf(query, answer, study.measure), "after_"),
    ...columnsOf(study.measure, change?.numberless ? undefined : change, "change_"), verdict: change?.verdict, readings_before: before?.count, readings_after: answer?.count,
    recorded_percent_before: recordedPercent(before), recorded_percent_after: recordedPercent(answer),
    before_end: before && withOffset(before.end_ms), after_end: answer && withOffset(answer.end_ms),
    standstill_before: isStandstill(before), standstill_after: isStandstill(answer),
    ...study.provenance({ imported: before?.imported || answer?.imported }),
  }));
  const caveat = "A verdict of a change needs like days and hours, all recorded, enough readings, and a difference that stands out from their scatter. It does not say what caused the change.";
  return { body, note: [rest(items, most), caveat].filter(Boolean).join(" "), rows };
}
