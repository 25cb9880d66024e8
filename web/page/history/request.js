// Asking for history.

import { send } from "../api.js";
import { zone } from "../state.js";

const TIMEOUT_MS = 60_000;

// askHistory returns a list of answers for each query. The list is empty for one that keeps no history.
export async function askHistory(queries, parameters, signal = AbortSignal.timeout(TIMEOUT_MS)) {
  const ids = queries.filter(({ history }) => history !== false).map(({ id }) => id);
  const body = { queries: ids, tz: zone.value, partial: true, ...parameters };
  const { answers } = ids.length > 0 ? await (await send("POST", "v1/history", body, signal)).json() : { answers: [] };
  const byQuery = Map.groupBy(answers, ({ query }) => query);
  return queries.map(({ id }) => byQuery.get(id) ?? []);
}
