// Sets a Study's period against the one before.

import { isThin, toMPS } from "../format.js";
import { DAY_MS } from "../time.js";
import { CHANCE, SHARE, SPEED, THIN, byDays, ofFigures, ofParts, unlike } from "./verdict.js";

const MIXED = "mixed with another road";
const QUARTER_MS = 900_000;
const ANSWERS_AT_ONCE = 16_000;

const scaleOf = (study) => (study.measure === "over" ? SHARE : SPEED);

// isChange reports whether a verdict says that the traffic changed.
export const isChange = (study, change) => [scaleOf(study).down, scaleOf(study).up].includes(change?.verdict);

// sideBySide gives an item for each query, {query, before, answer}, with both periods cut as Study.alike says.
export async function sideBySide(study) {
  const { ends, problem } = study.alike();
  if (problem) throw new Error(problem);
  const sides = [study.before, study.period].map((period, i) => ({ period, end: ends[i], hours: study.hours(period, ends[i]) }));
  const [before, after] = await Promise.all(sides.map(({ period, end }) => study.totals(period, end)));
  return { sides, whyNot: unlike(sides[0].hours, sides[1].hours), items: study.queries.map((query, i) => ({ query, before: before[i], answer: after[i] })) };
}

// compare gives those items their `change`, if both periods have a figure.
export async function compare(study) {
  const { sides, whyNot, items } = await sideBySide(study);
  for (const item of items) item.change = changeOf(study, item, whyNot);
  const daily = byDays(sides[0].hours, sides[1].hours);
  const doubtful = items.filter(({ change }) => change?.verdict === CHANCE);
  const stepMS = daily ? DAY_MS : QUARTER_MS;
  const atOnce = Math.ceil(ANSWERS_AT_ONCE / Math.max(...sides.map(({ period }) => study.countSteps(period, stepMS))));
  for (let first = 0; first < doubtful.length; first += atOnce) {
    const some = doubtful.slice(first, first + atOnce);
    const replies = await Promise.all(sides.map(({ period, end }) => study.steps(period, some.map(({ query }) => query), stepMS, end)));
    some.forEach(({ query, before, answer, change }, i) => {
      const valueOf = (one) => judged(study, query, one)?.value;
      const parts = replies.map(({ answers }, side) => answers[i].filter(({ end_ms }) => end_ms <= sides[side].end)
        .map((part) => ({ start: part.start_ms, value: valueOf(part) })).filter(({ value }) => value !== undefined));
      change.verdict = ofParts(scaleOf(study), valueOf(before), valueOf(answer), daily, ...parts);
    });
  }
  return items;
}

// judged is a figure as a verdict takes it, which is the same in any unit.
function judged(study, query, answer) {
  const [figure, plain] = [study.figureOf(query, answer), study.measure === "over" ? Number : toMPS];
  return figure && { ...figure, value: plain(figure.value), low: plain(figure.low), high: plain(figure.high), final: answer.final };
}

// changeOf compares two answers. `least` is the smallest size that the change can have.
function changeOf(study, { query, before, answer }, whyNot) {
  const [a, b] = [study.figureOf(query, before), study.figureOf(query, answer)];
  if (!(before?.count > 0 && answer?.count > 0)) return undefined;
  if ((!a || !b) && query.mixed_with) return { verdict: MIXED, numberless: true };
  if (!a || !b) return isThin(before) || isThin(answer) ? { verdict: THIN, numberless: true } : undefined;
  const [low, high] = [b.low - a.high, b.high - a.low];
  return {
    value: b.value - a.value, low, high, least: Math.max(0, low, -high), numberless: a.standstill || b.standstill,
    observed: Math.min(a.observed, b.observed), doubt: [...a.doubt, ...b.doubt], thin: a.thin || b.thin, mixed: a.mixed || b.mixed,
    verdict: a.mixed || b.mixed ? MIXED : whyNot ?? ofFigures(scaleOf(study), judged(study, query, before), judged(study, query, answer)),
  };
}
