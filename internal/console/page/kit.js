// What both views use: calls to the server, building elements, and formatting.
// Names come from users, so text only ever enters the page as text nodes.

export const $ = (selector) => document.querySelector(selector);

/** Returns a new element. Its spec is a tag and classes, as in "span.dim". */
export function element(spec, properties, ...children) {
  const [tag, ...classes] = spec.split(".");
  const { style, dataset, ...rest } = properties ?? {};
  const made = Object.assign(document.createElement(tag), rest);
  made.classList.add(...classes);
  Object.assign(made.style, style);
  Object.assign(made.dataset, dataset);
  made.append(...children);
  return made;
}

export const note = (text) => element("p.dim", null, text);

/** Returns a label that loses the beginning of a path that is too long, and keeps its end. */
export const pathLabel = (path) => element("span.path", null, element("bdi", { dir: "ltr" }, path));

/**
 * Makes an element's children like the given ones, which must have no listeners. It changes in place those that
 * have the same key, or without keys the same position. So a refresh takes away no focus, selection or click.
 */
export function patch(target, children) {
  const keyOf = (node, i) => `${node.nodeName} ${node.key ?? `#${i}`}`;
  const old = new Map([...target.childNodes].map((node, i) => [keyOf(node, i), node]));
  const wanted = children.map((node, i) => assimilate(old.get(keyOf(node, i)), node));
  const kept = new Set(wanted);
  for (const node of [...target.childNodes]) if (!kept.has(node)) node.remove();
  let next = target.firstChild;
  for (const node of wanted) {
    if (node === next) next = next.nextSibling;
    else target.insertBefore(node, next);
  }
}

function assimilate(old, fresh) {
  if (old?.isEqualNode(fresh)) return old;
  if (!(old instanceof Element)) return fresh;
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value; // The page's policy forbids setting that as an attribute.
    else old.setAttribute(name, value);
  }
  patch(old, [...fresh.childNodes]);
  return old;
}

/** An error is `undecided` if the change that was asked for may have been made all the same. */
async function call(path, options) {
  const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
  const silent = () => {
    throw Object.assign(new Error("The console's server does not answer."), { undecided: true });
  };
  const response = await fetch(`api/${path}`, { ...options, headers }).catch(silent);
  const result = await (response.headers.get("Content-Type") === "image/jpeg" ? response.blob() : response.json()).catch(silent);
  if (!response.ok) throw Object.assign(new Error(result.error), { status: response.status, undecided: response.status >= 500 });
  return result;
}

export const get = (name, args, signal) => call(`${name}?${new URLSearchParams(args)}`, { signal });

/** A little more than the server gives the calls that are polled. After that it is the server that is silent. */
const pollLimit = 20_000;

export const getPromptly = (name, args) => get(name, args, AbortSignal.timeout(pollLimit));
export const post = (name, args) => call(name, { method: "POST", body: new URLSearchParams(args) });

const loading = new WeakMap();

/**
 * Fills an element with the answer to a call, gives up its earlier call, and reports whether it failed.
 * With `keep` the old contents stay until the answer comes, and beyond that if `render` returns null.
 */
export async function load(target, name, args, render, keep) {
  loading.get(target)?.abort();
  const controller = new AbortController();
  loading.set(target, controller);
  if (!keep) target.replaceChildren(element("progress", { ariaLabel: "Loading" }));
  const answer = await get(name, args, controller.signal).catch((error) => ({ error }));
  if (controller.signal.aborted) return false;
  const children = answer.error ? [element("p.error", null, answer.error.message)] : render(answer);
  if (children) target.replaceChildren(...children);
  return Boolean(answer.error);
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
