// The dialog that changes the chosen place, which keeps its history.

import { change, pathOfShown } from "./api.js";
import { $, h, onSubmit } from "./dom.js";
import { reload } from "./finder.js";
import { SPANS, fromMPS, nameOf, span, toMPS, typedSpeed } from "./format.js";
import { choose, chosen } from "./state.js";

export function startEdit(city) {
  const dialog = $("edit-dialog");
  const form = dialog.querySelector("form");
  let query, shown;
  $("edit-query").onclick = () => {
    query = chosen();
    const { name, limit, window, refresh } = form.elements;
    name.value = nameOf(query);
    limit.value = query.limit_mps ? Number(fromMPS(query.limit_mps).toFixed(1)) : "";
    offer(window, SPANS.filter((s) => s <= city.retention_s), query.window_s);
    offer(refresh, SPANS, query.refresh_s);
    shown = read(form.elements);
    form.querySelector(".problem").textContent = "";
    dialog.showModal();
  };
  form.elements.cancel.onclick = () => dialog.close();
  onSubmit(form, async (fields, closed) => {
    if (!fields.name.value.trim()) throw new Error("Give it a name.");
    // A field that is left alone is not sent, so that its rounding changes nothing, and nor does it undo somebody else's change.
    const changes = Object.entries(read(fields)).filter(([key, value]) => value !== shown[key]);
    if (changes.some(([key]) => key === "limit_mps")) typedSpeed(fields.limit);
    if (changes.length > 0) choose(await (await change("PATCH", pathOfShown(query), Object.fromEntries(changes), closed)).json());
    reload();
    dialog.close();
  });
}

const read = ({ name, limit, window, refresh }) => (
  { name: name.value.trim(), limit_mps: toMPS(Number(limit.value)), window_s: Number(window.value), refresh_s: Number(refresh.value) });

function offer(select, spans, current) {
  const all = [...new Set([...spans, current])].sort((a, b) => a - b);
  select.replaceChildren(...all.map((s) => h("option", { value: s, selected: s === current }, span(s))));
}
