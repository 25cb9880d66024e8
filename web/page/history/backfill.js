// Where there is an archive, a new place gets its past, and the panel under the map sums up its last month.

import { $ } from "../dom.js";
import { capital, counted, evidenceOf, figureOf, marksOf, measureName, numberless, unitOf } from "../format.js";
import { isSame } from "../ids.js";
import { chosen, chosenID, chosenQuery, now, signal, status, unit, watch } from "../state.js";
import { DAY_MS, addDays, startOf, today } from "../time.js";
import { askHistory } from "./request.js";
import { historyEnd, mayFill } from "./study.js";

const DAYS = 30;
const RETRY_MS = 3000;

const daysOf = ({ archive_days }) => Math.min(DAYS, archive_days);

// backfillFrom is the backfill_from_ms of a new place.
export const backfillFrom = (city) => (city.archive_days ? startOf(addDays(today(), -daysOf(city))) : undefined);

export function startLastMonth(city) {
  if (!city.archive_days) return;
  const month = signal(); // the chosen query, and its answer
  let [asked, dueAt] = [undefined, Infinity];
  watch([chosenID, chosenQuery, status], async () => {
    const query = chosen();
    if (isSame(query, asked) && now() < dueAt) return;
    if (!isSame(query, asked)) month.set(undefined);
    [asked, dueAt] = [query, Infinity];
    if (!query?.backfill_from_ms) return;
    const to_ms = historyEnd(city);
    const [[answer]] = await askHistory([query], { from_ms: to_ms - daysOf(city) * DAY_MS, to_ms }).catch(() => [[]]);
    if (!isSame(query, asked)) return;
    dueAt = now() + (!answer || mayFill(query, answer) ? RETRY_MS : 1000 * city.history_bin_s);
    month.set(answer && { query, answer });
  });
  watch([month, unit], () => {
    const text = month.value ? `Last ${counted(daysOf(city), "day")}: ${describe(month.value)}` : "";
    Object.assign($("chosen-past"), { textContent: text, hidden: !text });
  });
}

function describe({ query, answer }) {
  if (answer.status === "incomplete") return mayFill(query, answer) ? "nothing from the archive so far" : "no history";
  const kind = numberless(query, answer);
  const figures = [...query.quantiles, "over"].map((measure) => {
    const figure = figureOf(query, answer, measure);
    return figure && `${measureName(measure)} ${figure.value.toFixed(1)} ${unitOf(measure)}`;
  });
  const lack = marksOf(evidenceOf(query, answer)).join(", ") + (mayFill(query, answer) ? " so far" : "");
  return [...(kind ? [kind.title] : figures), answer.count > 0 && counted(answer.count, "reading"), lack].filter(Boolean).map(capital).join(" · ");
}
