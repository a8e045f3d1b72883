// What both views use: calls to the server, building elements, and formatting.
// Names come from users, so text only ever enters the page as text nodes.

export const $ = (selector) => document.querySelector(selector);

/** Returns a new element. Its spec is a tag and classes, as in "span.dim". */
export function element(spec, properties, ...children) {
  const [tag, ...classes] = spec.split(".");
  const { style, ...rest } = properties ?? {};
  const made = Object.assign(document.createElement(tag), rest);
  made.classList.add(...classes);
  Object.assign(made.style, style);
  made.append(...children);
  return made;
}

export const note = (text) => element("p.dim", null, text);

/** Moves the token out of the address bar, where it would be seen and shared. */
export function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    localStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
}

/** An error is `undecided` if the change that was asked for may have been made all the same. */
async function call(path, options) {
  const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
  const silent = () => {
    throw Object.assign(new Error("The console's server does not answer."), { undecided: true });
  };
  const response = await fetch(`api/${path}`, { ...options, headers }).catch(silent);
  const result = await response.json().catch(silent);
  if (!response.ok) throw Object.assign(new Error(result.error), { status: response.status, undecided: response.status >= 500 });
  return result;
}

export const get = (name, args, signal) => call(`${name}?${new URLSearchParams(args)}`, { signal });

/** A little more than the server gives the calls that are polled. After that it is the server that is silent. */
const pollLimit = 20_000;

export const getPromptly = (name) => get(name, {}, AbortSignal.timeout(pollLimit));
export const post = (name, args) => call(name, { method: "POST", body: new URLSearchParams(args) });

const loading = new Map();

/** Fills an element with the answer to a call, and gives up its earlier call. */
export async function load(target, name, args, render) {
  loading.get(target)?.abort();
  const controller = new AbortController();
  loading.set(target, controller);
  target.replaceChildren(element("progress", { ariaLabel: "Loading" }));
  try {
    target.replaceChildren(...render(await get(name, args, controller.signal)));
  } catch (error) {
    if (!controller.signal.aborted) target.replaceChildren(element("p.error", null, error.message));
  }
}

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

const troubles = new Map();

/** Refreshes something for as long as the page is in view, and shows why if it cannot. */
export async function poll(milliseconds, refresh) {
  for (;;) {
    if (!document.hidden) {
      await refresh().then(() => troubles.delete(refresh), (error) => troubles.set(refresh, error.message));
      $("#trouble").textContent = [...new Set(troubles.values())].join(" ");
      $("#trouble").hidden = troubles.size === 0;
    }
    await sleep(milliseconds);
  }
}

let toastTimer;

export function toast(text) {
  Object.assign($("#toast"), { textContent: text, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => ($("#toast").hidden = true), 8000);
}

export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

export function bytes(n) {
  const unit = Math.min(5, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return unit === 0 ? `${n} B` : `${(n / 1024 ** unit).toFixed(1)} ${"KMGTP"[unit - 1]}iB`;
}

export const duration = (ms) => (ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms < 10 ? 1 : 0)} ms`);

const time = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
export const clock = new Intl.DateTimeFormat(undefined, { ...time, second: "2-digit" }).format;
export const when = new Intl.DateTimeFormat(undefined, { ...time, month: "short", day: "numeric" }).format;
