// Dates and times in the chosen time zone. A date is text, such as "2027-03-01".

import { now, zone } from "./state.js";

export const DAY_MS = 86_400_000;
export const WEEKDAYS = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

const formats = {};

// stamp is a time as "2027-03-01 14:05:00", which is how Swedish writes it.
function stamp(ms) {
  formats[zone.value] ??= new Intl.DateTimeFormat("sv-SE", { timeZone: zone.value, dateStyle: "short", timeStyle: "medium" });
  return formats[zone.value].format(ms);
}

const offsetAt = (ms) => Date.parse(`${stamp(ms).replace(" ", "T")}Z`) - 1000 * Math.floor(ms / 1000);

export const dateOf = (ms) => stamp(ms).slice(0, 10);
export const timeOfDay = (ms) => stamp(ms).slice(11);
export const minuteOf = (ms) => stamp(ms).slice(11, 16);
export const hourOf = (ms) => Number(stamp(ms).slice(11, 13));
export const today = () => dateOf(now());

export const addDays = (date, days) => new Date(Date.parse(date) + days * DAY_MS).toISOString().slice(0, 10);
export const daysBetween = (from, to) => (Date.parse(to) - Date.parse(from)) / DAY_MS;

// weekdayOf is 0 for a Monday. codeOf is a weekday as the API takes it.
export const weekdayOf = (date) => (new Date(date).getUTCDay() + 6) % 7;
export const codeOf = (weekday) => WEEKDAYS[weekday].slice(0, 3).toLowerCase();

// momentOf is when the clocks show a time on a date.
export function momentOf(date, time) {
  const utc = Date.parse(`${date}T${time}Z`);
  return utc - offsetAt(utc - offsetAt(utc));
}

// startOf is the first moment of a date. Where the clocks skip midnight, that is an hour later.
export function startOf(date) {
  const start = momentOf(date, "00:00");
  return dateOf(start) < date ? start + 3_600_000 : start;
}

const dayFormat = new Intl.DateTimeFormat("en-GB", { timeZone: "UTC", weekday: "short", day: "numeric", month: "short" });

export const dayName = (date) => dayFormat.format(new Date(date)).replace(",", "");

// withOffset is a time as ISO 8601 has it, such as "2027-03-01 14:05:00+02:00".
export function withOffset(ms) {
  const offset = offsetAt(ms);
  return stamp(ms) + (offset < 0 ? "-" : "+") + new Date(Math.abs(offset)).toISOString().slice(11, 16);
}
