// The page treats a segment of a network as a query of its own, whose id is its query's and its own together.
// Replies are given such ids as they come, and requests take them apart.

const BETWEEN = "\u001f"; // no id has a control character

const joined = (query, segment) => (segment ? query + BETWEEN + segment : query);

export function splitID(id) {
  const [query, segment] = id.split(BETWEEN);
  return { query, segment };
}

export const shownID = (id) => id.replace(BETWEEN, " ");

// asPlace is for an entry of a list of queries. A segment's line runs as its traffic does.
export const asPlace = (query) => (query.segment ? { ...query, id: joined(query.id, query.segment), direction: "along" } : query);

// ofPlace is for an answer, a rank or a rule's match.
export const ofPlace = (item) => (item.segment ? { ...item, query: joined(item.query, item.segment) } : item);

// ofPlaces is for a reply that has answers, and perhaps their ranking.
export const ofPlaces = (reply) => ({ ...reply, answers: reply.answers.map(ofPlace), ranking: reply.ranking?.map(ofPlace) });

// naming returns the fields by which a request chooses some places.
export function naming(ids) {
  const parts = ids.map(splitID);
  const segments = [...new Set(parts.map(({ segment }) => segment).filter(Boolean))];
  return { queries: [...new Set(parts.map(({ query }) => query))], ...(segments.length > 0 && { segments }) };
}

// historyKey is the same for as long as a place keeps its history.
export const historyKey = ({ id, first_generation }) => `${first_generation} ${id}`;

// isSame reports whether two places, which may be absent, are one generation of one place.
export const isSame = (a, b) => a?.id === b?.id && a?.generation === b?.generation;
