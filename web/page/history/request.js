// Asking for history.

import { send } from "../api.js";
import { naming, ofPlaces } from "../ids.js";
import { zone } from "../state.js";

const TIMEOUT_MS = 60_000;

const idsOf = (queries) => queries.filter(({ history }) => history !== false).map(({ id }) => id);
const post = async (options, ids, parameters, signal) => (
  ofPlaces(await (await send("POST", `v1/history?${options}`, { ...naming(ids), tz: zone.value, partial: true, ...parameters }, signal)).json()));

// askHistory returns a list of answers for each query. The list is empty for one that keeps no history. An answer for a whole period has its verdict.
export async function askHistory(queries, parameters, signal = AbortSignal.timeout(TIMEOUT_MS)) {
  const ids = idsOf(queries);
  const { answers } = ids.length > 0 ? await post(`verdicts=${!parameters.step_s && !parameters.group_by}`, ids, parameters, signal) : { answers: [] };
  const byQuery = Map.groupBy(answers, ({ query }) => query);
  return queries.map(({ id }) => byQuery.get(id) ?? []);
}

// rankHistory returns the gateway's ranking of some queries by delay, with the counts of those that it leaves out.
export async function rankHistory(queries, parameters, signal) {
  const ids = idsOf(queries);
  const reply = ids.length > 0 ? await post(`order=delay&limit=${ids.length}`, ids, parameters, signal) : { answers: [], ranking: [], left_out: { no_data: 0 } };
  const asked = new Set(ids);
  const isAsked = ({ query }) => asked.has(query); // Two queries on one network are each asked for the other's segments too.
  [reply.answers, reply.ranking] = [reply.answers.filter(isAsked), reply.ranking.filter(isAsked)];
  reply.left_out.no_data += queries.length - ids.length;
  return reply;
}
