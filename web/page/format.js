// Formats numbers and answers for people to read.

import { unit, watch } from "./state.js";

const PER_MPS = { "km/h": 3.6, mph: 3600 / 1609.344 };

const MAX_MPS = 163.8;

export const UNITS = Object.keys(PER_MPS);
export const fromMPS = (mps) => mps * PER_MPS[unit.value];
export const toMPS = (shown, inUnit = unit.value) => shown / PER_MPS[inUnit];
export const asSaved = (mps) => Math.round(100 * mps) / 100; // what a reading of this speed is saved as
export const speed = (mps) => fromMPS(mps).toFixed(1);
export const threshold = (mps) => `${Number(speed(mps))} ${unit.value}`;

// typedSpeed is the speed in a form's field, in m/s.
export function typedSpeed(field) {
  const mps = toMPS(Number(field.value));
  if (mps > MAX_MPS) throw new Error(`A speed can be at most ${Math.floor(fromMPS(MAX_MPS))} ${unit.value}.`);
  return mps;
}

// followUnit keeps the speeds in some fields the same when the unit changes.
export function followUnit(...fields) {
  let typedIn = unit.value;
  watch([unit], () => {
    for (const field of fields) field.value &&= Number(fromMPS(toMPS(Number(field.value), typedIn)).toFixed(3));
    typedIn = unit.value;
  });
}

// typedID is the name in a form's field. It becomes part of a URL, in which dots or a slash alone mean something else.
export function typedID(field) {
  const id = field.value.trim();
  if (!id) throw new Error("Give it a name.");
  if ([".", "..", "/"].includes(id)) throw new Error(`It cannot be called “${id}”. Choose another name.`);
  return id;
}

// A measure is a quantile as text, "mean", or "over" for the share of the traffic above the limit.
export const measureName = (measure) => ({ mean: "mean", over: "share above the limit" })[measure] ?? percentile(Number(measure));
export const unitOf = (measure) => (measure === "over" ? "%" : unit.value);

// evidenceOf is what a figure carries besides its value, so that no view can show the one without the other.
export const evidenceOf = (query, answer) => ({ observed: answer.observed, doubt: answer.doubt ?? [], thin: isThin(answer), mixed: Boolean(query.mixed_with) || isMixed(answer) });

// isThin reports whether one vehicle can account for an answer's readings, or for what is slow in them.
export const isThin = ({ thin, verdict }) => Boolean(thin) || verdict?.traffic === "thin";

// figureOf returns an answer's value for a measure, in the unit shown, and the range that holds the value of its readings. It may have none.
// Its sampling, if it has one, is the range in which the value of all traffic probably lies.
export function figureOf(query, answer, measure) {
  if (answer?.status !== "ok") return undefined;
  const figure = (scale, ends, value, low = value, high = value) => ({
    value: scale * value, low: scale * low, high: scale * high, sampling: ends && { low: scale * ends[0], high: scale * ends[1] }, ...evidenceOf(query, answer),
  });
  if (measure === "mean") return figure(fromMPS(1), answer.sampling?.mean_mps, answer.mean_mps ?? 0);
  if (measure === "over") {
    const above = !query.mixed_with && !isMixed(answer) && answer.above?.find(({ speed_mps }) => Math.abs(speed_mps - query.limit_mps) < 0.01);
    return above ? figure(100, answer.sampling?.above[answer.above.indexOf(above)], above.share, above.low, above.high) : undefined;
  }
  const value = answer.values.find(({ quantile }) => quantile === Number(measure));
  return value && figure(fromMPS(1), answer.sampling?.values_mps[answer.values.indexOf(value)], value.speed_mps, value.low_mps, value.high_mps);
}

// By distance a standing vehicle weighs nothing, so a jam has no speed at all, or that of the few who get past it.
const readingsStand = (answer) => (answer?.status === "empty" && answer.count > 0) || answer?.standing >= 0.9;

export const isMixed = ({ doubt = [] }) => doubt.includes("mixed");

export const isStandstill = (answer) => readingsStand(answer) && !isThin(answer) && !isMixed(answer);

// jamOf names the jam that a verdict or a rank finds in an answer, if it finds one.
export const jamOf = (verdict, answer) => verdict?.jam && (isStandstill(answer) ? "Standstill" : "Jam");

// ofLimit says what the share_of_limit of a verdict or a rank is a share of.
export const ofLimit = ({ limit_mps }, { assumed_limit_mps }) => (assumed_limit_mps ? `of an assumed ${Math.round(fromMPS(assumed_limit_mps))} ${unit.value}` : `of ${threshold(limit_mps)}`);

// describePace gives the speed that a verdict goes by.
export function describePace(query, verdict) {
  const share = verdict.share_of_limit > 0 ? `, ${percent(verdict.share_of_limit)} ${ofLimit(query, verdict)}` : "";
  return `Mean by time ${speed(verdict.mean_by_time_mps)} ${unit.value}${share}`;
}

// The ends of a range are rounded outwards, so that what is shown still holds the exact value.
export const outwards = ({ low, high }, digits) =>
  [Math.floor(low * 10 ** digits + 1e-9), Math.ceil(high * 10 ** digits - 1e-9)].map((end) => (end / 10 ** digits).toFixed(digits));

// The gateway's reasons for doubt: in a word or two, and in a sentence.
const DOUBTS = {
  unobserved: { mark: (answer) => observedShare(answer), title: "Not recorded", why: (answer) => `This period was only ${observedShare(answer)}` },
  refused: {
    mark: () => "some refused", title: "Readings refused",
    why: ({ refused }) => `${counted(refused, "reading")} from around here came too late or too early to be saved`,
  },
  silent: { mark: () => "a feed was silent", title: "Out of touch", why: ({ silent_stations }) => `${feeders(silent_stations)} here could not be reached` },
  without_heading: {
    mark: () => "headings missing", title: "Headings missing",
    why: ({ without_heading }) => `${unjudged(without_heading)} no heading, which a place for one direction needs`,
  },
  without_class: {
    mark: () => "classes missing", title: "Classes missing",
    why: ({ without_class }) => `${unjudged(without_class)} no class, which a place for some vehicles needs`,
  },
  without_tag: {
    mark: () => "tags missing", title: "Tags missing",
    why: ({ without_tag }) => `${unjudged(without_tag)} no tag or no class, which a place for one route or fleet needs`,
  },
  limit_changed: { mark: () => "two limits", title: "The limit changed", why: () => "The limit here changed within this period" },
};

const unjudged = (count) => (count > 0 ? `${counted(count, "reading")} here had` : "Readings here may have had");

// lacksOf leaves out another road's traffic, which is a reason for doubt, but no lack.
const lacksOf = ({ doubt = [] }) => doubt.filter((reason) => reason !== "mixed");

// reasonsOf also has a small lack of recording, which is no doubt, but which the user is told of.
const reasonsOf = (answer) => [...new Set([...lacksOf(answer), ...(answer.observed < 1 ? ["unobserved"] : [])])];

// marksOf says in a few words what a figure lacks, or whose traffic is in it.
export const marksOf = (evidence) => [evidence.mixed && "of two roads", evidence.thin && "few readings", ...reasonsOf(evidence).map((reason) => DOUBTS[reason].mark(evidence))].filter(Boolean);

// lacksInWords says it of a figure that rests on several answers.
export const lacksInWords = (doubt = []) => doubt.map((reason) => DOUBTS[reason]?.title.toLowerCase() ?? "partly of two roads");

// doubtsOf says the same of an answer in sentences.
export const doubtsOf = (answer) => reasonsOf(answer).map((reason) => `${DOUBTS[reason].why(answer)}.`);

export const THIN = "One vehicle could account for these figures, so they say little about the road.";
export const ONE_VEHICLE = "One vehicle that is parked, and that no other passes, can look the same.";

// fitsOneVehicle reports whether one vehicle that reports ten times a second, as J2735 has it, could have sent an answer's readings.
export const fitsOneVehicle = ({ count, start_ms, end_ms }) => count <= (end_ms - start_ms) / 100;

export const ROUNDING = "The figure of these readings lies within that range. It is no confidence interval: vehicles that did not report may have driven otherwise.";

export const SAMPLING = "An estimate. With the vehicles that do not report, the figure lies in that range about nine times in ten.";

// samplingOf goes under a figure that has such a range.
export const samplingOf = ({ sampling }) => sampling && `all traffic probably ${outwards(sampling, 0).join(" to ")}`;

// band goes under a figure. The range is called rounding, since any other word would be read as a margin of error for all the traffic.
export function band(figure, write = String) {
  const range = figure.low !== figure.high && `rounding ${outwards(figure, 1).map(write).join(" to ")}`;
  return [range, ...marksOf(figure)].filter(Boolean).join(", ");
}

// namesakes returns a function that reports whether several of some names are the same as one.
export function namesakes(names) {
  const groups = Map.groupBy(names, String);
  return (name) => groups.get(name).length > 1;
}

const LEFT_OUT = {
  doubtful: "whose readings may be missing", thin: "with too few readings", mixed: "mixed with another road",
  no_limit: "without a limit", no_readings: "with no readings", no_data: "without an answer",
};

// coverage says how many places a ranking has, and how many it leaves out.
export function coverage({ total = 0, left_out }) {
  const reasons = Object.entries(LEFT_OUT).filter(([reason]) => left_out[reason] > 0);
  const all = reasons.reduce((sum, [reason]) => sum + left_out[reason], total);
  const omitted = reasons.map(([reason, words]) => `${formatInt(left_out[reason])} ${words}`).join(", ");
  return `${formatInt(total)} of ${counted(all, "place")} ranked.${omitted && ` Left out: ${omitted}.`}`;
}

export const nameOf = (query) => query.name || query.id;
// A query with tags and no classes is not of all traffic, so the map shows it with the others that have its tags.
export const classesOf = (query) => query.classes?.join() ?? (query.tags ? `tagged ${query.tags.join(" or ")}` : "");
export const vehicleNames = (classes) => classes.split(",").map((name) => ({ "": "all traffic", bus: "buses", other: "other vehicles" })[name] ?? (name.startsWith("tagged ") ? name : `${name}s`)).join(" and ");

export const formatInt = (n) => Math.round(n).toLocaleString("en");
export const counted = (n, thing) => `${n.toLocaleString("en")} ${thing}${n === 1 ? "" : "s"}`;
export const feeders = (n) => (n === 1 ? "1 station or feed" : `${n.toLocaleString("en")} stations or feeds`);
export const percent = (part) => `${Math.round(100 * part)}%`;
export const hundredths = (part) => Number((100 * part).toPrecision(12));
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function ordinal(n) {
  const endings = { one: "st", two: "nd", few: "rd", other: "th" };
  return n + (Number.isInteger(n) ? endings[new Intl.PluralRules("en", { type: "ordinal" }).select(n)] : "th");
}

export const percentile = (quantile) => ({ 0: "slowest", 0.5: "median", 1: "fastest" })[quantile] ?? `${ordinal(hundredths(quantile))} percentile`;

export const SPANS = [1, 5, 10, 30, 60, 300, 900, 1800, 3600]; // the windows and refreshes that forms offer

export function span(seconds) {
  if (seconds % 3600 === 0 && seconds > 0) return `${seconds / 3600} h`;
  return seconds % 60 === 0 && seconds > 0 ? `${seconds / 60} min` : `${seconds} s`;
}

// duration rounds a time that is measured, as in "4 min 14 s" or "2 h 5 min".
export function duration(seconds) {
  const [whole, minutes] = [Math.round(seconds), Math.round(seconds / 60)];
  const parts = whole < 600 ? [[Math.floor(whole / 60), "min"], [whole % 60, "s"]] : [[Math.floor(minutes / 60), "h"], [minutes % 60, "min"]];
  return parts.filter(([count]) => count > 0).map((part) => part.join(" ")).join(" ") || "0 s";
}

export function length(metres) {
  if (unit.value === "mph") return `${(metres / 1609.344).toFixed(metres < 1609 ? 2 : 1)} mi`;
  return metres < 995 ? `${10 * Math.round(metres / 10)} m` : `${(metres / 1000).toFixed(1)} km`;
}

export function stations(ids) {
  const most = 4;
  const names = ids.length > most ? [...ids.slice(0, most - 1), `${ids.length - most + 1} more`] : ids;
  return `station${ids.length === 1 ? "" : "s"} ${new Intl.ListFormat("en-GB").format(names.map(String))}`;
}

export const graceSpan = (ms) => span(Math.floor(ms / 1000));

// lateness marks a figure in a list as one that is old because it waited for late readings.
export function lateness({ cutoff_ms, end_ms }) {
  return cutoff_ms - end_ms >= 2000 ? [`${graceSpan(cutoff_ms - end_ms)} ago`] : [];
}

export const HEADINGS = { northbound: [315, 45], eastbound: [45, 135], southbound: [135, 225], westbound: [225, 315] };

const headingName = (range) => Object.keys(HEADINGS).find((name) => String(HEADINGS[name]) === String(range)) ?? `heading ${range.join("° to ")}°`;

// wayOf says roughly where the traffic of a road for one direction goes, unless its name does, or it ends where it began.
export function wayOf(query) {
  if (!query.direction || query.area.type !== "LineString" || /(north|east|south|west)bound/i.test(nameOf(query))) return undefined;
  const line = query.direction === "against" ? query.area.coordinates.toReversed() : query.area.coordinates;
  const [[x0, y0], [x1, y1]] = [line[0], line.at(-1)];
  if (x0 === x1 && y0 === y1) return undefined;
  const quarters = Math.atan2((x1 - x0) * Math.cos((y0 * Math.PI) / 180), y1 - y0) / (Math.PI / 2);
  return Object.keys(HEADINGS).at(Math.round(quarters));
}

// terms says which traffic a query counts, and how.
export function terms(query) {
  return [
    query.mixed_with && `mixed with ${query.mixed_with}`,
    query.classes ? `${vehicleNames(classesOf(query))} only` : !query.tags && "all traffic",
    query.tags && `tagged ${query.tags.join(" or ")}`,
    query.heading_deg && headingName(query.heading_deg),
    query.limit_mps && `limit ${threshold(query.limit_mps)}`,
    query.min_speed_mps && `over ${threshold(query.min_speed_mps)}`,
    query.weight === "distance" ? "by distance driven" : "by time spent",
  ].filter(Boolean).join(" · ");
}

// describeUsage says what a query takes at the mergers, and why it is not answered promptly if it is not.
export function describeUsage({ cores, memory_bytes, service, reason }) {
  const figure = (n) => Number(n.toPrecision(2)).toLocaleString("en-GB", { maximumFractionDigits: 6 });
  return `${figure(100 * cores)}% of a core, ${figure(memory_bytes / 1e6)} MB` + (reason ? ` · ${service}: ${reason}` : "");
}

// isWhole reports whether an answer or a figure has a result, in which the gateway finds no lack of readings.
export const isWhole = (answer) => answer.observed !== undefined && lacksOf(answer).length === 0;

// supportsClaim reports whether a figure may have a colour.
export const supportsClaim = (figure) => isWhole(figure) && !figure.thin && !figure.mixed;

export const observedShare = ({ observed }) => `${observed > 0 && observed < 0.01 ? "under 1" : Math.floor(100 * observed)}% recorded`;

// numberless returns the kind of an answer that has no number to speak for it, and nothing for one that has.
export function numberless(query, answer) {
  if (readingsStand(answer)) return isThin(answer) ? STOP : isMixed(answer) ? EITHER_ROAD : STANDSTILL;
  if (answer.status !== "empty" && answer.status !== "withheld") return NUMBERLESS[answer.status];
  if (!isWhole(answer)) return UNCOUNTED[answer.doubt.includes("refused") ? "refused" : lacksOf(answer)[0]];
  if (answer.status === "empty" && answer.final === false && !query.min_speed_mps) return NUMBERLESS.emptySoFar;
  return NUMBERLESS[answer.status === "empty" && query.min_speed_mps ? "motionless" : answer.status];
}

const UNCOUNTED = Object.fromEntries(Object.entries(DOUBTS).map(([reason, { title, why }]) => (
  [reason, { title, tone: "warn", colour: "#8a6d3b", why: (answer) => `${why(answer)}, so there may have been traffic.` }])));

const STOP = {
  title: "Perhaps one stop", tone: "", colour: "#8795a5",
  why: ({ count }) => `One vehicle at a signal or a kerb could account for the ${counted(count, "reading")}.`,
};

export const STANDSTILL = {
  title: "Standstill", tone: "bad", colour: "#c22f2a",
  why: ({ count, standing = 1 }) => `${standingShare({ standing: standing || 1 })} of ${counted(count, "reading")} are of standing vehicles.`,
};

const EITHER_ROAD = { ...STANDSTILL, title: "Standing on either road", tone: "", colour: STOP.colour };

export const standingShare = ({ standing }) => `${Math.floor(100 * standing + 1e-9)}%`;

const NUMBERLESS = {
  empty: { title: "No readings", tone: "", colour: "#8795a5", why: () => "No vehicle reported from here. Others may have passed." },
  emptySoFar: { title: "No readings so far", tone: "", colour: "#8795a5", why: () => "No vehicle has reported from here yet." },
  motionless: { title: "Nothing moving", tone: "", colour: "#8795a5", why: () => "Slow vehicles are left out here, so the road is either empty or jammed." },
  withheld: { title: "Too few readings", tone: "", colour: "#7a5cc2", why: () => "So few are not shown, to protect privacy." },
  incomplete: {
    title: "Incomplete", tone: "warn", colour: "#d98200",
    why: ({ covered, missing }) =>
      `Only ${Math.floor(100 * covered)}% of the data has arrived, so any speed would be a guess.` +
      (missing?.length ? ` Waiting for ${stations(missing)}.` : ""),
  },
  gap: { title: "No answer", tone: "bad", colour: "#c8321f", why: () => "Gridline could not work this one out." },
};
