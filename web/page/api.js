// The gateway's API: requests, polling and streams of answers. Polling and streams pause while the browser tab is hidden.

import { $, onSubmit } from "./dom.js";

const KEEP_ALIVE_MS = 2000;

export const useToken = (token) => sessionStorage.setItem("token", token.trim());

let asking; // a promise, while the user is being asked for a token

function askForToken(refused) {
  return (asking ??= new Promise((resolve) => {
    const dialog = $("token-dialog");
    dialog.querySelector(".problem").textContent = refused ? "That token was not accepted." : "";
    onSubmit(dialog.querySelector("form"), ({ token }) => {
      useToken(token.value);
      dialog.close();
    });
    dialog.onclose = () => resolve((asking = undefined));
    dialog.showModal();
  }));
}

// send makes a request, asks for a token until one is accepted, and throws any other error with the gateway's message.
export async function send(method, path, body, signal) {
  for (;;) {
    const token = sessionStorage.getItem("token");
    const headers = { "Content-Type": "application/json" };
    if (token) headers.Authorization = `Bearer ${token.replace(/[^!-~]/g, "")}`;
    const response = await fetch(path, { method, headers, signal, body: body && JSON.stringify(body) }).catch(() => {
      throw new Error("The gateway cannot be reached.");
    });
    if (response.ok) return response;
    // The page cannot start without v1/city, so if the token lacks the right to read it, ask for another.
    if (response.status !== 401 && !(response.status === 403 && path === "v1/city")) {
      const problem = await response.json().catch(() => ({}));
      throw new Error(problem.detail ?? response.statusText);
    }
    if (token === sessionStorage.getItem("token")) await askForToken(token);
  }
}

export const get = async (path) => (await send("GET", path, undefined, AbortSignal.timeout(6000))).json();

export const pathOf = (kind, id) => `v1/${kind}/${encodeURIComponent(id)}`;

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

// subscribe passes on every answer of some queries, once and in order, until the function that it returns is called.
// `after` maps each query's id to the end of the last window that the caller has. This uses fetch, since EventSource cannot send a token.
export function subscribe(after, onAnswer) {
  const stopped = new AbortController();
  const take = (answer) => {
    after.set(answer.query, answer.end_ms);
    if (!stopped.signal.aborted) onAnswer(answer);
  };
  (async () => {
    while (after.size > 0 && !stopped.signal.aborted) {
      await visible();
      await readStream(after, take, stopped.signal).catch(() => {});
      await sleep(500);
    }
  })();
  return () => stopped.abort();
}

// readStream ends when the gateway falls silent. It also ends when the tab is hidden,
// since a browser allows only a few connections to one host, for all its tabs together.
async function readStream(after, take, stopped) {
  const broken = new AbortController();
  const request = { queries: [...after.keys()], after_ms_of: Object.fromEntries(after), keep_alive_ms: KEEP_ALIVE_MS };
  const response = await send("POST", "v1/answers", request, AbortSignal.any([stopped, broken.signal]));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; !document.hidden; ) {
    const watchdog = setTimeout(() => broken.abort(), 3 * KEEP_ALIVE_MS);
    const { value, done } = await reader.read().finally(() => clearTimeout(watchdog));
    if (done) return;
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const line of lines) if (line.startsWith("data:")) take(JSON.parse(line.slice("data:".length)));
  }
  broken.abort();
}
