// Signing in through the office's provider. The tab keeps the attempt's secrets while it is away, and gets a token for them.

import { get, send, useToken } from "./api.js";
import { $, attempt } from "./dom.js";
import { capital } from "./format.js";

async function step(name, body) {
  const response = await fetch(`sign-in/${name}`, { method: "POST", body: JSON.stringify(body) }).catch(() => {});
  const reply = await response?.json().catch(() => {});
  if (!response?.ok) throw new Error(reply?.detail ? `${capital(reply.detail)}.` : "Gridline cannot be reached.", { cause: response?.status });
  return reply;
}

const explain = ({ message }) => ($("sign-in-problem").textContent = message);

// finishSignIn acts if the provider has just sent the browser back, and restores the address from before.
export async function finishSignIn() {
  const begun = JSON.parse(sessionStorage.getItem("sign-in"));
  const told = [location.search, ...(begun?.crowded ? [location.hash] : [])].map((part) => new URLSearchParams(part.slice(1))).find((part) => part.has("state"));
  if (!told) return;
  const ours = begun?.state === told.get("state"); // or another site could sign this tab in as somebody else
  history.replaceState(null, "", location.pathname + (ours ? begun.hash : location.hash));
  if (!ours) return;
  sessionStorage.removeItem("sign-in");
  if (told.has("error")) return explain({ message: `${begun.crowded ?? ""} The provider says: ${told.get("error_description") ?? told.get("error")}`.trim() });
  const { page, verifier } = begun;
  await step("finish", { page, verifier, code: told.get("code"), voucher: told.get("id_token") }).then(({ secret }) => useToken(secret), (error) => {
    if (error.cause !== 429 || begun.crowded) return explain(error);
    // The provider knows the person by now, so it sends the browser straight back, with a voucher that passes the crowd.
    sessionStorage.setItem("sign-in", JSON.stringify({ ...begun, crowded: error.message }));
    location.assign(begun.voucher_url);
  });
}

export function offerSignIn() {
  $("sign-in-offer").hidden = false;
  $("token-title").textContent = "Or use an access token";
  $("sign-in").onclick = () => step("begin", { page: location.origin + location.pathname }).then((begun) => {
    sessionStorage.setItem("sign-in", JSON.stringify({ ...begun, hash: location.hash }));
    sessionStorage.removeItem("token");
    location.assign(begun.url);
  }, explain);
  $("sign-out").onclick = () => attempt(async () => {
    $("settings-dialog").close();
    await send("POST", "v1/me/sign-out").finally(() => sessionStorage.removeItem("token"));
    location.reload();
  });
  $("show-token").onclick = () => prompt("Commands and Python take this as GRIDLINE_TOKEN, until you are signed out.", sessionStorage.getItem("token"));
  $("open-settings").addEventListener("click", () => attempt(async () => {
    const { name, rights } = await get("v1/me");
    $("signed-in").hidden = !name.startsWith("user:");
    $("person").textContent = `Signed in as ${name.slice("user:".length)}, who may ${new Intl.ListFormat("en-GB").format(rights.filter((right) => right !== "monitor"))}.`;
  }));
}
