// The gateways' API: requests, polling and streams of answers. Polling and streams pause while the browser tab is hidden.

import { $, onSubmit } from "./dom.js";
import { asPlace, naming, ofPlace, splitID } from "./ids.js";

const KEEP_ALIVE_MS = 2000;

export const useToken = (token) => sessionStorage.setItem("token", token.trim());

let asking; // a promise, while the user is being asked for a token

export const needsToken = () => Boolean(asking);

function askForToken(refused) {
  return (asking ??= new Promise((resolve) => {
    const dialog = $("token-dialog");
    dialog.querySelector("form .problem").textContent = refused ? "That token was not accepted. It may have expired." : "";
    onSubmit(dialog.querySelector("form"), ({ token }) => {
      useToken(token.value);
      dialog.close();
    });
    dialog.onclose = () => resolve((asking = undefined));
    dialog.showModal();
  }));
}

let gateways = [location.origin];
let current = { url: location.origin, left: new AbortController() };

const isLoopback = (url) => /^(localhost|127\.|\[::1])/.test(new URL(url).hostname);

// knowGateways says where the page may go when its gateway fails. Another machine's loopback address would be this user's own computer.
export function knowGateways(urls) {
  gateways = [...new Set([location.origin, ...urls.filter((url) => url && (!isLoopback(url) || isLoopback(location.origin)))])];
}

// leave ends every request to a gateway, so that each is made again at the next. It does nothing if the page has left already.
function leave(gateway, url = gateways[(gateways.indexOf(gateway.url) + 1) % gateways.length]) {
  if (gateway !== current || url === gateway.url) return;
  current = { url, left: new AbortController() };
  gateway.left.abort();
}

// orMoveOn runs act, and leaves the gateway if that fails.
export function orMoveOn(act) {
  const gateway = current;
  return act().catch((error) => {
    leave(gateway);
    throw error;
  });
}

function request(url, method, path, body, signal) {
  const token = sessionStorage.getItem("token");
  const headers = { "Content-Type": "application/json" };
  if (token) headers.Authorization = `Bearer ${token.replace(/[^!-~]/g, "")}`;
  return fetch(url === location.origin ? path : `${url}/${path}`, { method, headers, signal, body: body && JSON.stringify(body) });
}

// send makes a request, at another gateway if need be, and asks for a token until one is accepted. It throws any other error with the gateway's message.
export async function send(method, path, body, signal) {
  for (let failures = 0; ; ) {
    const [gateway, token] = [current, sessionStorage.getItem("token")];
    const response = await request(gateway.url, method, path, body, AbortSignal.any([gateway.left.signal, signal].filter(Boolean))).catch(() => {});
    if (response?.ok) return response;
    if (!response) {
      if (!signal?.aborted) leave(gateway);
      if (signal?.aborted || ++failures >= gateways.length) throw new Error("Gridline cannot be reached.");
    } else if (response.status === 401 || (response.status === 403 && path === "v1/city")) {
      // The page cannot start without v1/city, so if the token lacks the right to read it, ask for another.
      if (token === sessionStorage.getItem("token")) await askForToken(token);
    } else {
      const problem = await response.json().catch(() => ({}));
      throw Object.assign(new Error(explain(problem) ?? response.statusText), { status: response.status });
    }
  }
}

// change is send for a change of queries or alerts. Every try names a revision from before the first, so one that runs late cannot undo what was done since.
export async function change(method, path, body, signal) {
  const { revision } = await (await send("GET", "v1/revision", undefined, signal)).json();
  return send(method, `${path}${path.includes("?") ? "&" : "?"}revision=${revision}`, body, signal);
}

// explain gives a problem in the gateway's words, except that those speak of tokens, of which a person who has signed in knows nothing.
function explain({ status, detail, errors }) {
  if (status === 409 && /^query\.(revision|generation)$/.test(errors?.[0]?.location)) return "This has been changed meanwhile. Look at it again first.";
  if (status !== 403) return detail;
  if (errors?.[0]?.location === "path.id") return "Somebody else made this, so changing it needs the right to administer.";
  return detail?.replace(/^token "user:(.*)"/, "$1");
}

export const get = async (path, ms = 10_000) => (await send("GET", path, undefined, AbortSignal.timeout(ms))).json();

export const nullIfGone = (error) => (error.status === 404 ? null : Promise.reject(error));

export const pathOf = (kind, id) => `v1/${kind}/${encodeURIComponent(id)}`;

// getPlace returns a query, or a segment of one. A whole network is no place.
export async function getPlace(id, options = "") {
  const { query, segment } = splitID(id);
  const place = segment ? (await get(`v1/queries?${new URLSearchParams({ query, segment })}`)).queries[0] : await get(pathOf("queries", id) + options);
  if (!place || (place.network && !segment)) throw Object.assign(new Error("That place is not being watched."), { status: 404 });
  return asPlace(place);
}

export async function getLatest(id) {
  const { query, segment } = splitID(id);
  return ofPlace(await get(`${pathOf("queries", query)}/latest${segment ? `?${new URLSearchParams({ segment })}` : ""}`));
}

// pathOfShown names the query that the user is looking at, and no newer one that has its id.
export const pathOfShown = ({ id, generation }) => `${pathOf("queries", id)}?generation=${generation}`;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function visible() {
  while (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

// retry calls act until it works.
export async function retry(act) {
  for (;;) {
    try {
      return await act();
    } catch {
      await sleep(1000);
    }
  }
}

// every calls act for ever, never twice at once, and less often when it is slow. A failure is only logged, since the next call tries again.
export async function every(ms, act) {
  for (;;) {
    await visible();
    const began = performance.now();
    await act().catch(console.warn);
    const took = performance.now() - began;
    await sleep(Math.max(ms - took, Math.min(4 * took, 3 * ms)));
  }
}

// subscribe passes on every answer of a query that ends after a time, once and in order, until the function that it returns is called.
// If the query is made again, it passes on nothing more. This uses fetch, since EventSource cannot send a token.
export function subscribe({ id, generation }, after, onAnswer) {
  const stopped = new AbortController();
  const take = (answer) => {
    if (stopped.signal.aborted || answer.generation !== generation || answer.end_ms <= after) return;
    after = answer.end_ms;
    onAnswer(ofPlace(answer));
  };
  (async () => {
    while (!stopped.signal.aborted) {
      await visible();
      const { query } = splitID(id);
      const wanted = { ...naming([id]), after_ms_of: { [query]: after }, generation_of: { [query]: generation }, keep_alive_ms: KEEP_ALIVE_MS };
      await readStream(wanted, take, stopped.signal).catch(() => {});
      await sleep(500);
    }
  })();
  return () => stopped.abort();
}

// readStream ends when the gateway falls silent. It also ends when the tab is hidden,
// since a browser allows only a few connections to one host, for all its tabs together.
async function readStream(wanted, take, stopped) {
  const broken = new AbortController();
  const response = await send("POST", "v1/answers", wanted, AbortSignal.any([stopped, broken.signal]));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; !document.hidden; ) {
    const watchdog = setTimeout(() => broken.abort(), 3 * KEEP_ALIVE_MS);
    const { value, done } = await reader.read().finally(() => clearTimeout(watchdog));
    if (done) return;
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    if (lines.includes(": isolated") && (await leaveIsolated(wanted))) break;
    for (const line of lines) if (line.startsWith("data:")) take(JSON.parse(line.slice("data:".length)));
  }
  broken.abort();
}

// leaveIsolated moves from a gateway that has lost the mergers to one that has not, and reports whether there was one.
async function leaveIsolated(wanted) {
  const gateway = current;
  for (const url of gateways.filter((url) => url !== gateway.url)) {
    const response = await request(url, "POST", "v1/answers", { ...wanted, unless_isolated: true }, AbortSignal.timeout(1000)).catch(() => {});
    if (!response?.ok) continue;
    leave(gateway, url);
    return true;
  }
  return false;
}
