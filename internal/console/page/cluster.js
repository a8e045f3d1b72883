// The cluster's health, and how long saves take.
import { $, bytes, clock, count, duration, element, getPromptly, patch } from "./kit.js";
import { here, leadingTo } from "./route.js";

const maxProblems = 12;
// With more stores than this, each is a square without a name.
const maxNamed = 40;

const stateOf = (node) => ({ "not answering": "silent", "catching up": "open" })[node.state] ?? (node.full ? "empty" : "done");
const up = (nodes) => `${nodes.filter((node) => node.state === "up").length} of ${nodes.length}`;
const chip = (node, detail) => element("span.chip", { title: node.state }, element(`i.${stateOf(node)}`), node.name, element("span.dim", null, detail));

function describe(store) {
  const state = `${store.name} (${store.address}) in ${store.domain} is ${store.state}${store.draining ? ", and set to drain" : ""}.`;
  if (stateOf(store) === "silent") return state;
  return `${state} It holds ${bytes(store.stored_bytes)}, has ${bytes(store.free_bytes)} free, and lacks ${store.missing_copies} copies.`;
}

let stores = [];
let pointedAt; // The name of the store that is under the mouse.

export function describeStore() {
  const store = stores.find((s) => s.name === (pointedAt ?? here().store));
  $("#store").textContent = store ? describe(store) : "Choose a store for its figures.";
  for (const shown of document.querySelectorAll("#stores a")) shown.classList.toggle("chosen", shown.title === here().store);
}

$("#stores").onpointerover = $("#stores").onpointerleave = (event) => {
  pointedAt = event.target.closest("a")?.title;
  describeStore();
};

function brief(tone, text) {
  Object.assign($("#health-brief"), { className: `pill ${tone}`, textContent: text });
}

export async function refreshHealth() {
  const report = await getPromptly("health").catch((error) => {
    brief("bad", "Unknown");
    for (const stale of ["#figures", "#metas"]) $(stale).replaceChildren();
    stores = [];
    drawStores();
    $("#problems").hidden = true;
    throw error;
  });
  if (report.healthy) brief("good", "Healthy");
  else brief("bad", count(report.problems.length, "problem"));

  const metas = report.metas ?? [];
  stores = report.stores ?? [];
  const figures = {
    "Meta nodes up": up(metas),
    "Stores up": up(stores),
    "Clients": report.clients.toLocaleString("en"),
    "Snapshots": report.snapshots?.toLocaleString("en") ?? "?",
    "Stored, all copies": bytes(report.stored_bytes),
    "Copies to repair": report.missing_copies.toLocaleString("en"),
    "Waiting to be freed": report.trim_backlog.toLocaleString("en"),
  };
  patch($("#figures"), Object.entries(figures).map(([name, value]) =>
    element("section", null, element("span.dim", null, name), element("strong", null, value))));

  const problems = report.troubles.slice(0, maxProblems);
  if (report.troubles.length > maxProblems) problems.push({ what: `And ${report.troubles.length - maxProblems} more: see “realmfs status --all”.` });
  patch($("#problems"), problems.map(({ what, response, advice }) => element("p", null,
    element("span.error", null, what),
    ...(response ? [element("span.dim", null, `Meanwhile: ${response}`)] : []),
    ...(advice ? [element("span", null, `To do: ${advice}`)] : []))));
  $("#problems").hidden = problems.length === 0;

  const led = (meta) => (report.groups ?? []).filter((group) => group.leader === meta.address).length;
  $("#metas").replaceChildren(...metas.map((meta) => chip(meta, meta.crew < 0 ? "spare" : `leads ${count(led(meta), "group")}`)));
  drawStores();
}

function drawStores() {
  const show = (store) => element("a", { key: store.name, title: store.name, ...leadingTo({ view: "cluster", store: store.name }) },
    stores.length > maxNamed ? element(`i.${stateOf(store)}`) : chip(store, stateOf(store) === "silent" ? "" : bytes(store.stored_bytes)));
  const domains = [...Map.groupBy(stores, (store) => store.domain)].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const row = ([name, these]) => element("div.domain", { key: name },
    element("span", null, name), element("span.dim", null, `${up(these)} up`), element("div", null, ...these.map(show)));
  patch($("#stores"), stores.length > maxNamed && domains.length * 4 <= stores.length ? domains.map(row) : stores.map(show));
  describeStore();
}

function drawSpace({ free_bytes: free, capacity_bytes: capacity }) {
  $("#space").hidden = !capacity;
  $("#space-brief").textContent = capacity ? `${bytes(free)} free` : "";
  if (!capacity) return;
  $("#space strong").textContent = `${bytes(free)} free of ${bytes(capacity)}`;
  $("#space meter").value = 1 - free / capacity;
}

export async function refreshSaves() {
  const { windows, all, since_ms: since, ...space } = await getPromptly("saves").catch((error) => {
    $("#saves-brief").textContent = "";
    $("#chart").replaceChildren();
    drawSpace({});
    throw error;
  });
  const period = since ? `since a new leader began to count at ${clock(since)}` : "in the last 3 minutes";
  $("#saves-brief").textContent = all.saves === 0 ? `No saves reported ${period}` :
    `${count(all.saves, "save")} ${period} · median ${duration(all.p50_ms)} · p99 ${duration(all.p99_ms)}`;
  drawChart(windows);
  drawSpace(space);
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

function drawChart(windows) {
  const [left, right, top, bottom] = [60, 1195, 10, 165];
  const highest = Math.max(1, ...windows.map((w) => w.p99_ms));
  const decade = 10 ** Math.floor(Math.log10(highest));
  const ceiling = decade * [2, 4, 6, 10].find((step) => step * decade >= highest);
  const x = (i) => left + ((right - left) * i) / (windows.length - 1);
  const y = (ms) => bottom - ((bottom - top) * ms) / ceiling;
  // A window without saves breaks the line, and one on its own is a dot.
  const line = (name) => shape("path", {
    class: name,
    d: windows.map((w, i) => (w.saves ? `${windows[i - 1]?.saves ? "L" : "M"}${x(i)} ${y(w[`${name}_ms`])}h0` : "")).join(""),
  });
  $("#chart").replaceChildren(
    ...[0, ceiling / 2, ceiling].flatMap((ms) => [
      shape("line", { x1: left, x2: right, y1: y(ms), y2: y(ms) }),
      shape("text", { x: left - 8, y: y(ms) + 4, "text-anchor": "end" }, ms ? duration(ms) : "0"),
    ]),
    shape("text", { x: left, y: bottom + 20 }, "3 minutes ago"),
    shape("text", { x: right, y: bottom + 20, "text-anchor": "end" }, "now"),
    line("p99"), line("p50"));
}
