// Downloads, in the chosen unit and time zone.

import { h } from "./dom.js";
import { figureOf, hundredths, isStandstill, isThin, nameOf, outwards } from "./format.js";
import { splitID } from "./ids.js";
import { unit } from "./state.js";
import { withOffset } from "./time.js";

// rowOf is an answer as a row of a file, with each measure and the range that holds it.
export function rowOf(query, answer, measures) {
  const row = {
    name: nameOf(query), query: splitID(query.id).query, start: withOffset(answer.start_ms ?? answer.first_end_ms), end: withOffset(answer.end_ms),
    status: isStandstill(answer) ? "standstill" : answer.status, readings: answer.count,
  };
  for (const measure of measures) Object.assign(row, columnsOf(measure, figureOf(query, answer, measure)));
  return {
    ...row, recorded_percent: recordedPercent(answer), standing_percent: answer.standing === undefined ? "" : (100 * answer.standing).toFixed(1),
    refused_readings: answer.refused ?? 0, silent_stations: answer.silent_stations ?? 0, mixed_with: query.mixed_with,
    cutoff_ms: answer.cutoff_ms, final: answer.final, doubt: answer.doubt?.join(" "), few_readings: isThin(answer), segment: query.segment, vehicles: answer.vehicles,
    ...Object.assign({}, ...measures.map((measure) => samplingColumnsOf(measure, figureOf(query, answer, measure)))),
  };
}

export const recordedPercent = (answer) => Math.floor(100 * (answer?.observed ?? 0));

// columnsOf names a figure's columns, such as p85_kmh, p85_low_kmh and p85_high_kmh.
export function columnsOf(measure, figure, prefix = "") {
  const name = prefix + ({ mean: "mean", over: "above_limit" }[measure] ?? `p${hundredths(Number(measure))}`);
  const suffix = measure === "over" ? "percent" : unit.value.replace("/", "");
  const [low, high] = figure ? outwards(figure, 2) : [];
  const value = { [`${name}_${suffix}`]: figure?.value.toFixed(2) };
  return measure === "mean" ? value : { ...value, [`${name}_low_${suffix}`]: low, [`${name}_high_${suffix}`]: high };
}

// samplingColumnsOf names those of its sampling interval, such as p85_kmh_sampling_low.
function samplingColumnsOf(measure, figure) {
  const [name] = Object.keys(columnsOf(measure));
  const [low, high] = figure?.sampling ? outwards(figure.sampling, 2) : [];
  return { [`${name}_sampling_low`]: low, [`${name}_sampling_high`]: high };
}

function field(value = "") {
  // A spreadsheet would run a name that looks like a formula.
  const text = /^[=+\-@\t\r]/.test(value) && Number.isNaN(Number(value)) ? `'${value}` : String(value);
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

// download saves rows, which are objects with the same keys. The byte order mark makes Excel read accents rightly.
export function download(name, rows) {
  if (rows.length === 0) throw new Error("There is nothing to download yet.");
  const lines = [Object.keys(rows[0]), ...rows.map(Object.values)].map((values) => `${values.map(field).join()}\r\n`);
  const href = URL.createObjectURL(new Blob(["\ufeff", ...lines], { type: "text/csv" }));
  h("a", { href, download: `${name}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
