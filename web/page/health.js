// What the cluster's status means: for each station, and in a sentence.

import { needsToken } from "./api.js";
import { extraGraceMS, reachable, status } from "./state.js";
import { capital, counted, percent, stations } from "./format.js";

const BUSY = 0.8; // of a limit; above it the coordinator moves load away
const MOST_REFUSED = 0.5; // of the readings; a restart makes some late, but more is a fault of the feed or of late_s
const LATE_MS = 3000;

const isLate = (group) => group?.lag_ms > LATE_MS + extraGraceMS.value;

// stationStates joins each station's node with the group that keeps its log.
export function stationStates() {
  const { nodes, groups, leader } = status.value;
  if (!leader || !reachable.value) return []; // then nobody knows
  const groupOf = new Map(groups.map((group) => [group.group, group]));
  return nodes.filter(({ role }) => role === "station").map((node) => {
    const id = Number(node.name.slice("station-".length));
    const { load, alive } = node;
    const group = groupOf.get(id);
    const cpu = load?.cores_limit ? load.cores / load.cores_limit : 0;
    const uplink = load?.uplink_limit_bytes_per_s ? load.uplink_bytes_per_s / load.uplink_limit_bytes_per_s : 0;
    const utilisation = Math.max(cpu, uplink);
    const late = isLate(group);
    const tone = !alive || late ? "bad" : utilisation > BUSY || load?.refused_per_s > 0 ? "warn" : "good";
    return { ...node, id, group, cpu, uplink, utilisation, late, tone };
  });
}

export function health() {
  if (needsToken()) return { tone: "bad", words: "Not live: an access token is needed" };
  if (!reachable.value) return { tone: "bad", words: "Gridline cannot be reached. Trying again…" };
  const { nodes, groups, leader, refusals } = status.value;
  if (!leader) return { tone: "warn", words: "No coordinator leads, so nothing can be added or removed just now" };
  const mergers = nodes.filter(({ role }) => role === "merger");
  // A new leader calls no node alive until it has reported, but names no repair for it yet.
  if (mergers.every(({ alive, repair }) => !alive && repair)) return { tone: "bad", words: "No speeds are being worked out" };
  const late = groups.filter(isLate).map(({ group }) => group);
  if (late.length > 0) return { tone: "bad", words: `Data from ${stations(late)} is held up` };
  const refused = refusals ? refusals.late + refusals.misdated + refusals.invalid : 0;
  if (refused > 0 && refused > MOST_REFUSED * refusals.received) {
    return { tone: "warn", words: `${percent(refused / Math.max(refused, refusals.received))} of readings are refused. “gridline status” says what to do` };
  }
  const rate = `${counted(Math.round(groups.reduce((sum, group) => sum + group.readings_per_s, 0)), "reading")} a second`;
  const down = nodes.filter(({ alive }) => !alive);
  if (down.length === 0) return { tone: "good", words: `Live · ${rate}` };
  const who = down.length > 1 ? `${down.length} servers are` : down[0].role === "station" ? `${capital(down[0].name.replace("-", " "))} is` : "A server is";
  return { tone: "warn", words: `${who} down · ${rate}` };
}
