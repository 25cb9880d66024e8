// A Study is what the History tab's form asks for. It has the form's fields, and turns them into requests and captions.

import { rowOf } from "../csv.js";
import { capital, evidenceOf, figureOf, isStandstill, measureName, unitOf } from "../format.js";
import { extraGraceMS, now, status } from "../state.js";
import { DAY_MS, WEEKDAYS, addDays, codeOf, dateOf, dayName, daysBetween, hourOf, minuteOf, momentOf, startOf, timeOfDay, weekdayOf } from "../time.js";
import { askHistory, rankHistory } from "./request.js";
import { hoursOf } from "./verdict.js";

const MAX_STEPS = 10_000;
const BIN_DELAY_MS = 10_000; // by when a bin is normally written
const WRITTEN_MS = 35_000; // by when the gateway counts on it
const BACKFILL_MS = 600_000; // by when a backfill has ended

// historyEnd is the end of the newest bin that has been written.
export const historyEnd = ({ history_bin_s }) => 1000 * history_bin_s * Math.floor((now() - extraGraceMS.value - BIN_DELAY_MS) / (1000 * history_bin_s));

// settledEnd is the end of the newest bin to which no late reading can add. Those are written with the bin in which they are due.
export function settledEnd({ history_bin_s }) {
  const wholeBins = (ms) => 1000 * history_bin_s * Math.floor(ms / (1000 * history_bin_s));
  const lateMS = 1000 * (status.value.late_s ?? 0);
  return wholeBins(wholeBins(now() - extraGraceMS.value - WRITTEN_MS) - lateMS);
}

// mayFill reports whether an answer lacks bins that a backfill may still be making. The API does not say when one has ended.
export const mayFill = (query, answer) => now() - query.created_ms < BACKFILL_MS && answer.end_ms > query.backfill_from_ms && answer.start_ms < query.created_ms &&
  (answer.status === "incomplete" || Boolean(answer.doubt?.includes("unobserved")));

export const DAYS = {
  all: { title: "every day", has: () => true },
  "mon-fri": { title: "weekdays", has: (day) => day < 5 },
  "sat,sun": { title: "weekends", has: (day) => day >= 5 },
  ...Object.fromEntries(WEEKDAYS.map((name, i) => [codeOf(i), { title: `${name}s`, has: (day) => day === i }])),
};

export class Study {
  imported = false; // whether any answer so far has bins from a file
  growsAfter = Infinity; // the earliest cut-off of those to which late readings can still add
  filling = false; // whether any lacks bins that may still come from the archive

  constructor(choices, queries, city, demo, signal) {
    Object.assign(this, choices, { queries, demo, signal, binMS: 1000 * city.history_bin_s, stepMS: 1000 * choices.step, endMS: historyEnd(city) });
    this.settledMS = Math.min(this.endMS, settledEnd(city));
    if (["today", "week"].includes(this.show)) Object.assign(this, { days: "all", start: 0, end: 24 });
    if (this.show === "today") this.stepMS = Math.min(this.stepMS, DAY_MS / 24);
    [this.start, this.end] = [Number(this.start), Number(this.end)];
    this.allDay = this.start === this.end % 24;
    [this.period, this.before] = [[this.from, this.to], [this.before_from, this.before_to]];
    // Tables and files have the usual measures beside the chosen one.
    this.measures = [...new Set(["0.15", "0.5", "0.85", this.measure, "mean", ...(queries.some(({ limit_mps }) => limit_mps) ? ["over"] : [])])];
  }

  // totals gives each query one answer for a period, which is its first and last day.
  async totals(period, end = this.endOf(period)) {
    this.checkHasTime(period, end);
    return (await this.ask(period, this.queries, { to_ms: end })).map(([answer]) => answer);
  }

  // rank gives the gateway's ranking of the queries over the period.
  async rank() {
    this.checkHasTime(this.period);
    const reply = await rankHistory(this.queries, this.request(this.period), this.signal);
    this.note(reply.answers);
    return reply;
  }

  // endOf is how far a period has history.
  endOf([, last]) {
    return Math.min(startOf(addDays(last, 1)), this.endMS);
  }

  // hours lists a period's hours up to a time that are on the chosen days, and among the chosen hours.
  hours(period, end = this.endOf(period)) {
    return hoursOf(startOf(period[0]), end).filter(({ date, hour }) => this.hasHour(hour) && DAYS[this.days].has(weekdayOf(date)));
  }

  hasHour(hour) {
    return this.allDay || (hour - this.start + 24) % 24 < (this.end - this.start + 24) % 24;
  }

  // whyNoTime says why nothing of a period is chosen up to a time, if that is so. It would otherwise look like an empty road.
  whyNoTime([first, last], end) {
    if (first > last) return "The last day is before the first.";
    const hasAnyBefore = (time) => this.hours([first, last], Math.min(time, startOf(addDays(first, 14)))).length > 0;
    if (hasAnyBefore(end)) return undefined;
    if (!hasAnyBefore(startOf(addDays(last, 1)))) return `None of the chosen days and hours is in ${datesOf([first, last])}.`;
    return end > startOf(first) ? "Those hours have not come yet." : `There is no history for that time yet. Its first figures are due at ${minuteOf(startOf(first) + this.binMS)} on ${dayName(first)}.`;
  }

  checkHasTime(period, end = this.endOf(period)) {
    const problem = this.whyNoTime(period, end);
    if (problem) throw new Error(problem);
  }

  // alike says how far both periods of a comparison go: `ends` for each, and `words` if that is short of their last days. Or it has a `problem`.
  alike() {
    const cut = this.cut();
    const whyNoTime = (ends) => this.whyNoTime(this.period, ends[1]) ?? this.whyNoTime(this.before, ends[0]);
    const isUnsettled = (period) => this.whyNoTime(period, Math.min(this.endOf(period), this.settledMS));
    const unsettled = [this.before, this.period].some(isUnsettled) ? "Late readings can still add to all of that time, so it cannot be compared yet." : undefined;
    return { ...cut, problem: whyNoTime([this.endOf(this.before), this.endOf(this.period)]) ?? unsettled ?? cut.problem ?? whyNoTime(cut.ends) };
  }

  // A morning is not like a whole day, so a period that has not ended is set against just as much of the other,
  // if that cuts both on the same weekday or on their first. Otherwise it loses its last day. Both end where late readings can add no more.
  cut() {
    const [periods, day] = [[this.before, this.period], dateOf(this.settledMS)];
    const whole = periods.map(([, last]) => startOf(addDays(last, 1)));
    const open = periods.filter((_, i) => whole[i] > this.settledMS);
    if (open.length === 0) return { ends: whole };
    const days = Math.min(...open.map(([first]) => daysBetween(first, day)));
    if (daysBetween(...this.before) === daysBetween(...this.period) && (days === 0 || weekdayOf(this.before[0]) === weekdayOf(this.period[0]))) {
      const ends = periods.map(([first]) => momentOf(addDays(first, days), timeOfDay(this.settledMS)));
      return { ends, words: `both up to ${minuteOf(this.settledMS)}${daysBetween(...this.period) > 0 ? ` on day ${days + 1}` : ""}` };
    }
    if (days === 0) return { problem: "Today has not ended, so it can be compared only with the same hours of one other day." };
    return { ends: whole.map((end) => Math.min(end, startOf(day))), words: "without today" };
  }

  countSteps([first, last], stepMS = this.stepMS) {
    return Math.max(1, Math.round((startOf(addDays(last, 1)) - startOf(first)) / stepMS));
  }

  // steps gives each query an answer for each step of a period that begins before a time.
  async steps(period, queries, stepMS = this.stepMS, until = now()) {
    const [first, count] = [startOf(period[0]), this.countSteps(period, stepMS)];
    if (count > MAX_STEPS) throw new Error("That is too many points for one chart. Choose fewer days, or a longer time under “For each”.");
    const startOfStep = (i) => (stepMS === DAY_MS ? startOf(addDays(period[0], i)) : first + i * stepMS);
    const times = Array.from({ length: count }, (_, i) => startOfStep(i));
    const runs = []; // of equal steps: the day on which the clocks change needs a request of its own
    for (let i = 0; i === 0 || times[i] < until; i++) {
      const [from_ms, to_ms] = [times[i], startOfStep(i + 1)];
      const step_s = (to_ms - from_ms) / 1000;
      if (runs.at(-1)?.step_s === step_s) runs.at(-1).to_ms = to_ms;
      else runs.push({ from_ms, to_ms, step_s });
    }
    const replies = await Promise.all(runs.map((run) => this.ask(period, queries, run)));
    return { answers: queries.map((_, i) => replies.flatMap((reply) => reply[i])), times };
  }

  request([first, last], parameters = {}) {
    if (first > last) throw new Error("The last day is before the first.");
    const [from_ms, to_ms] = [startOf(first), Math.min(startOf(addDays(last, 1)), this.endMS)];
    if (Math.min(to_ms, parameters.to_ms ?? to_ms) <= from_ms) throw new Error("There is no history for that time yet.");
    return {
      from_ms, to_ms, quantiles: this.measures.map(Number).filter(Number.isFinite),
      days: this.days === "all" ? undefined : this.days, hours: this.allDay ? undefined : `${this.start}-${this.end}`, ...parameters,
    };
  }

  async ask(period, queries, parameters) {
    const answers = await askHistory(queries, this.request(period, parameters), this.signal);
    this.note(answers.flat());
    this.filling ||= queries.some((query, i) => answers[i].some((answer) => mayFill(query, answer)));
    return answers;
  }

  note(answers) {
    this.imported ||= answers.some(({ imported }) => imported > 0);
    for (const { final, cutoff_ms } of answers) if (final === false) this.growsAfter = Math.min(this.growsAfter, cutoff_ms);
  }

  // selects reports whether a step is on the chosen days, and in the chosen hours.
  selects({ start_ms }) {
    const inHours = this.stepMS === DAY_MS || this.hasHour(hourOf(start_ms));
    return inHours && DAYS[this.days].has(weekdayOf(dateOf(start_ms)));
  }

  // figureOf takes a standstill for a speed of 0, whatever the few who move are doing, so that it is the slowest in every view.
  figureOf(query, answer) {
    if (this.measure === "over" || !isStandstill(answer)) return figureOf(query, answer, this.measure);
    return { value: 0, low: 0, high: 0, standstill: true, ...evidenceOf(query, answer) };
  }

  // rowOf adds to an answer's row what is needed to read it later.
  rowOf(query, answer) {
    return { ...rowOf(query, answer, this.measures), ...this.provenance(answer) };
  }

  provenance({ imported }) {
    const source = this.demo ? "made up" : imported > 0 ? "imported" : "recorded";
    return { days: DAYS[this.days].title, hours: this.allDay ? "all" : `${this.start}:00 to ${this.end}:00`, source };
  }

  // caption says what is shown, such as "Median in km/h · Mon 1 Mar to Sun 7 Mar 2027 · weekdays · 7:00 to 10:00".
  caption(when = datesOf(this.period), what = `${capital(measureName(this.measure))} in ${unitOf(this.measure)}`) {
    return [what, when, this.days !== "all" && DAYS[this.days].title, !this.allDay && `${this.start}:00 to ${this.end}:00`].filter(Boolean).join(" · ");
  }
}

export function datesOf([first, last]) {
  const [from, to] = [first, last].map((date) => `${dayName(date)} ${date.slice(0, 4)}`);
  return first === last ? to : `${first.slice(0, 4) === last.slice(0, 4) ? dayName(first) : from} to ${to}`;
}
