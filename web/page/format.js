// Formats numbers and answers for people to read.

import { unit } from "./state.js";

const PER_MPS = { "km/h": 3.6, mph: 3600 / 1609.344 };

export const UNITS = Object.keys(PER_MPS);
export const fromMPS = (mps) => mps * PER_MPS[unit.value];
export const toMPS = (shown) => shown / PER_MPS[unit.value];
export const speed = (mps) => fromMPS(mps).toFixed(1);
export const threshold = (mps) => `${Number(speed(mps))} ${unit.value}`;

// The ends of a band are rounded outwards, so that what is shown still holds the true value.
export function band({ low_mps, high_mps }) {
  if (low_mps === high_mps) return "exact";
  return `surely ${(Math.floor(10 * fromMPS(low_mps)) / 10).toFixed(1)} to ${(Math.ceil(10 * fromMPS(high_mps)) / 10).toFixed(1)}`;
}

export const formatInt = (n) => Math.round(n).toLocaleString("en");
export const counted = (n, thing) => `${n.toLocaleString("en")} ${thing}${n === 1 ? "" : "s"}`;
export const percent = (part) => `${Math.round(100 * part)}%`;
export const hundredths = (part) => Number((100 * part).toPrecision(12));
export const timeOfDay = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function ordinal(n) {
  const endings = { one: "st", two: "nd", few: "rd", other: "th" };
  return n + (Number.isInteger(n) ? endings[new Intl.PluralRules("en", { type: "ordinal" }).select(n)] : "th");
}

export const percentile = (quantile) => ({ 0: "slowest", 0.5: "median", 1: "fastest" })[quantile] ?? `${ordinal(hundredths(quantile))} percentile`;

export function span(seconds) {
  if (seconds % 3600 === 0 && seconds > 0) return `${seconds / 3600} h`;
  return seconds % 60 === 0 && seconds > 0 ? `${seconds / 60} min` : `${seconds} s`;
}

export function stations(ids) {
  const most = 4;
  const names = ids.length > most ? [...ids.slice(0, most - 1), `${ids.length - most + 1} more`] : ids;
  return `station${ids.length === 1 ? "" : "s"} ${new Intl.ListFormat("en-GB").format(names.map(String))}`;
}

export function terms(query) {
  return [
    query.width_m && `road ${query.width_m} m wide`,
    `last ${span(query.window_s)}`,
    query.refresh_s > 1 && `every ${span(query.refresh_s)}`,
    query.min_speed_mps && `over ${threshold(query.min_speed_mps)}`,
  ].filter(Boolean).join(" · ");
}

// usage says what a query takes at the mergers, and why it is not answered promptly if it is not.
export function usage({ cores, memory_bytes, service, reason }) {
  const figure = (n) => Number(n.toPrecision(2)).toLocaleString("en-GB", { maximumFractionDigits: 6 });
  return `${figure(100 * cores)}% of a core, ${figure(memory_bytes / 1e6)} MB` + (reason ? ` · ${service}: ${reason}` : "");
}

// As for alerts, a lack of readings says something about the road only if this much of the window was observed.
const WELL_OBSERVED = 0.9;

export const poorlyObserved = ({ observed }) => observed < WELL_OBSERVED;
export const observedShare = ({ observed }) => `${Math.floor(100 * observed)}% observed`;

// numberless returns the kind of an answer that has no number, and nothing for one that has.
export const numberless = (answer) => NUMBERLESS[answer.status !== "ok" && poorlyObserved(answer) ? "unobserved" : answer.status];

const NUMBERLESS = {
  empty: { title: "No traffic", tone: "", colour: "#8795a5", why: () => "No vehicle reported from here." },
  unobserved: { title: "Not observed", tone: "warn", colour: "#8a6d3b", why: () => "Readings could not be saved, so there may have been traffic." },
  withheld: { title: "Withheld", tone: "", colour: "#7a5cc2", why: () => "There were too few readings to show." },
  incomplete: {
    title: "Incomplete", tone: "warn", colour: "#d98200",
    why: ({ covered, missing }) =>
      `Only ${Math.floor(100 * covered)}% of this window is covered, so any speed would be a guess.` +
      (missing?.length ? ` Waiting for ${stations(missing)}.` : ""),
  },
  gap: { title: "No answer", tone: "bad", colour: "#c8321f", why: ({ reason }) => `${capital(reason ?? "none came")}.` },
};
