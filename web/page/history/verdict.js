// Whether two periods can be compared, and whether the traffic changed between them.
// The command has the same rule, with its reasons, in cmd/internal/change. Both are tested against the cases there.

import { isWhole } from "../format.js";
import { dateOf, hourOf, minuteOf, weekdayOf } from "../time.js";

const HOUR_MS = 3_600_000;
const MOST_APART = 0.1;

// The least changes that show in the figures, that matter, and that are more than one day differs from another: in m/s, and in points.
export const SPEED = { visible: 0.03, notable: 1 / 3.6, betweenDays: (level) => 0.1 * level, down: "slower", up: "faster" };
export const SHARE = { visible: 0.1, notable: 3, betweenDays: () => 20, down: "less speeding", up: "more speeding" };

export const CHANCE = "may be chance";
export const THIN = "too few readings";

const rounded = (x) => Math.round(1e6 * x) / 1e6;
const sum = (values) => values.reduce((total, value) => total + value, 0);
const kindOfDay = (date) => Math.max(0, weekdayOf(date) - 4);

// hoursOf lists the hours from a whole one up to a time.
export function hoursOf(from, to) {
  const hours = [];
  for (let at = from; at < to; at += HOUR_MS) hours.push({ date: dateOf(at), hour: hourOf(at), ms: Math.min(HOUR_MS, to - at) });
  return hours;
}

// unlike says why two lists of hours cannot be compared, unless they have the same mix of hours, and of weekdays, Saturdays and Sundays.
export function unlike(before, after) {
  const apart = (kindOf) => {
    const excess = new Map();
    [before, after].forEach((hours, i) => {
      const whole = sum(hours.map(({ ms }) => ms));
      for (const hour of hours) excess.set(kindOf(hour), (excess.get(kindOf(hour)) ?? 0) + ((1 - 2 * i) * hour.ms) / whole);
    });
    return rounded(sum([...excess.values()].map(Math.abs)) / 2) > MOST_APART;
  };
  if (apart(({ hour }) => hour)) return "not the same hours";
  return apart(({ date, hour }) => 24 * kindOfDay(date) + hour) ? "not the same days" : undefined;
}

// byDays reports whether both lists of hours have enough days to show how much days differ. Otherwise their parts are quarter hours.
export const byDays = (...periods) => periods.every((hours) => new Set(hours.map(({ date }) => date)).size >= 4);

// ofFigures judges two figures of periods that are alike. But for a standstill they never show more than CHANCE: ofParts goes on from there.
export function ofFigures(scale, was, is) {
  if (!isWhole(was) || !isWhole(is)) return "data is missing";
  if (was.thin || is.thin) return THIN;
  if (!was.final || !is.final) return "late readings may come";
  if (was.standstill || is.standstill) return !was.standstill ? scale.down : is.standstill ? "standstill in both" : scale.up;
  const [low, high] = [rounded(is.low - was.high), rounded(is.high - was.low)];
  if (Math.max(-low, high) < scale.visible) return "no change";
  if (low <= 0 && high >= 0) return "too close to tell";
  return rounded(Math.abs(is.value - was.value)) < scale.notable ? "little change" : CHANCE;
}

// ofParts tells a change from chance, by the same figure for each part of both periods. A part is {start, value}.
export function ofParts(scale, was, is, daily, before, after) {
  const kindOf = daily ? ({ start }) => kindOfDay(dateOf(start)) : ({ start }) => minuteOf(start);
  const { shift, sigmas } = shiftOf(Map.groupBy(before, kindOf), Map.groupBy(after, kindOf));
  const least = Math.max(scale.notable, daily && sigmas >= 4 ? 0 : scale.betweenDays(Math.max(was, is)));
  if (sigmas < (daily ? 3 : 5)) return CHANCE;
  if (rounded(Math.min(shift, is - was) - least) >= 0) return scale.up;
  return rounded(Math.max(shift, is - was) + least) <= 0 ? scale.down : CHANCE;
}

// shiftOf is Student's t test of by how much the parts after differ from those of their kind before.
function shiftOf(before, after) {
  let [weights, total, squares, freedom] = [0, 0, 0, -1];
  for (const kind of [...before.keys()].filter((key) => after.has(key))) {
    const [was, is] = [before, after].map((kinds) => momentsOf(kinds.get(kind).map(({ value }) => value)));
    const weight = (was.n * is.n) / (was.n + is.n);
    weights += weight;
    total += weight * (is.mean - was.mean);
    squares += was.squares + is.squares + weight * (is.mean - was.mean) ** 2;
    freedom += was.n + is.n - 1;
  }
  if (freedom < 3 || total === 0) return { shift: 0, sigmas: 0 };
  const shift = total / weights;
  return { shift, sigmas: Math.sqrt((freedom - 0.5) * Math.log(squares / Math.max(0, squares - shift * total))) };
}

function momentsOf(values) {
  const mean = sum(values) / values.length;
  return { n: values.length, mean, squares: sum(values.map((value) => (value - mean) ** 2)) };
}
