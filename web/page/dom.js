// Making and updating elements. Text is only ever set as text, so a query's name cannot inject markup.

export const $ = (id) => document.getElementById(id);

// narrow matches on a phone. layout.css has the same width.
export const narrow = matchMedia("(max-width: 900px)");

// h("td.number", {title: "…"}, "12") makes an element. Children that are false or missing are left out.
export function h(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ");
  if (children[0]?.constructor === Object) {
    const { style, ...properties } = children.shift();
    Object.assign(element, properties);
    Object.assign(element.style, style);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

// show makes an element's children look like the given ones. It keeps the elements that
// are there, so that the updates of each second do not swallow a click or take the focus.
export function show(parent, ...children) {
  const wanted = [...h("div", ...children).childNodes];
  wanted.forEach((node, i) => (parent.childNodes[i] ? patch(parent.childNodes[i], node) : parent.append(node)));
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function patch(old, node) {
  if (old.nodeName !== node.nodeName) return old.replaceWith(node);
  if (old.nodeType === Node.TEXT_NODE) return old.data === node.data || (old.data = node.data);
  for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    if (old.getAttribute(name) === value) continue;
    if (name === "style") old.style.cssText = value; // the page's policy forbids setting it as an attribute
    else old.setAttribute(name, value);
  }
  old.onclick = node.onclick;
  show(old, [...node.childNodes]);
}

// onSubmit runs act for a form, and shows in the form what goes wrong. It gives act a signal that says when the form is closed.
export function onSubmit(form, act) {
  const [button, problem] = [form.querySelector(".primary"), form.querySelector(".problem")];
  form.onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    problem.textContent = "";
    const closed = new AbortController();
    (form.closest("dialog") ?? form).addEventListener("close", () => closed.abort(), { once: true });
    try {
      await act(form.elements, closed.signal);
    } catch (error) {
      if (!closed.signal.aborted) problem.textContent = error.message;
    }
    button.disabled = false;
  };
}

let noticeTimer;

// attempt runs act, and shows at the top of the page what goes wrong.
export async function attempt(act) {
  try {
    await act();
  } catch (error) {
    Object.assign($("notice"), { textContent: error.message, hidden: false });
    clearTimeout(noticeTimer);
    noticeTimer = setTimeout(() => ($("notice").hidden = true), 8000);
  }
}
