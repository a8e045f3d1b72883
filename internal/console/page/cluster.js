// The cluster's health and space.
import { $, bytes, clock, count, element, get, load, note, redraw, shotLink, tableRows, when } from "./kit.js";

const maxProblems = 12;
// With more stores than this, each is a square without a name.
const maxNamed = 40;

const stateOf = (node) => ({ "not answering": "silent", "catching up": "open" })[node.state] ?? (node.full ? "empty" : "done");
const chip = (node, detail) => element("span.chip", { title: node.state }, element(`i.${stateOf(node)}`), node.name, element("span.dim", null, detail));

function describe(store) {
  const state = `${store.name} (${store.address}) in ${store.domain} is ${store.state}${store.draining ? ", and set to drain" : ""}.`;
  if (stateOf(store) === "silent") return `${state} ${store.why ?? ""}`;
  return `${state} It holds ${bytes(store.stored_bytes)}, has ${bytes(store.free_bytes)} free, and lacks ${store.missing_copies} copies.`;
}

function brief(tone, text) {
  Object.assign($("#health-brief"), { className: `pill ${tone}`, textContent: text });
}

// The problems that are open, by the start of their text. The rest of it may be an error that keeps changing.
const opened = new Set();
const keyOf = (what) => what.split(/[(:]/)[0];

/** Returns a problem as one line, which opens to say what follows from it and what to do. */
function problem({ what, response, advice }, effects) {
  const line = (label, text) => element("p", null, element("span.dim", null, label), text);
  const shown = element("details", { open: opened.has(keyOf(what)), ontoggle: () => opened[shown.open ? "add" : "delete"](keyOf(what)) },
    element("summary.error", null, what),
    ...(response ? [line("Meanwhile", response)] : []),
    ...effects.map((effect) => line("Also", [effect.what, effect.response, effect.advice].filter(Boolean).join("; "))),
    ...(advice ? [line("To do", advice)] : []));
  if (shown.children.length === 1) shown.append(line("To do", "nothing, unless it lasts; “realmfs status --all” has the details"));
  return shown;
}

/** Opens one problem, or without an argument all. */
export function explain(what) {
  for (const shown of $("#problems").querySelectorAll("details")) {
    if (!what || shown.firstChild.textContent === what) shown.open = true;
  }
  $("#problems").scrollIntoView({ block: "nearest" });
}

export async function refreshHealth() {
  const report = await get("health").catch((error) => {
    brief("bad", "Unknown");
    throw error;
  });
  const problems = report.troubles.filter((trouble) => !trouble.because);
  if (report.healthy) brief("good", "Healthy");
  else brief("bad", count(problems.length, "problem"));

  const up = (nodes) => `${nodes.filter((node) => node.state === "up").length} of ${nodes.length}`;
  const [metas, stores] = [report.metas ?? [], report.stores ?? []];
  const figures = {
    "Meta nodes up": up(metas),
    "Stores up": up(stores),
    "Clients": report.clients.toLocaleString("en"),
    "Snapshots": report.snapshots?.toLocaleString("en") ?? "?",
    "Stored, all copies": bytes(report.stored_bytes),
    "Copies to repair": report.missing_copies.toLocaleString("en"),
    "Waiting to be freed": report.trim_backlog.toLocaleString("en"),
  };
  $("#figures").replaceChildren(...Object.entries(figures).map(([name, value]) =>
    element("section", null, element("span.dim", null, name), element("strong", null, value))));

  redraw($("#problems"), report.troubles, () => [
    ...problems.slice(0, maxProblems).map((trouble) => problem(trouble, report.troubles.filter((other) => other.because === trouble.what))),
    ...(problems.length > maxProblems ? [note(`And ${problems.length - maxProblems} more: see “realmfs status --all”.`)] : []),
  ]);
  $("#problems").hidden = problems.length === 0;
  if ($("#stores :active")) return; // A store that is drawn anew between press and release gets no click.

  const led = (meta) => (report.groups ?? []).filter((group) => group.leader === meta.address).length;
  $("#metas").replaceChildren(...metas.map((meta) => chip(meta, meta.crew < 0 ? "spare" : `leads ${count(led(meta), "group")}`)));
  const show = (store) => {
    const shown = stores.length > maxNamed ? element(`i.${stateOf(store)}`, { title: store.name }) : chip(store, stateOf(store) === "silent" ? "" : bytes(store.stored_bytes));
    shown.onpointerenter = () => ($("#store").textContent = describe(store));
    shown.onclick = () => store.trouble && explain(store.trouble);
    return shown;
  };
  const domains = [...Map.groupBy(stores, (store) => store.domain)].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const rows = stores.length > maxNamed && domains.length * 4 <= stores.length;
  $("#stores").replaceChildren(...(rows ?
    domains.map(([name, these]) => element("div.domain", null, element("span", null, name), element("span.dim", null, `${up(these)} up`), element("div", null, ...these.map(show)))) :
    stores.map(show)));
}

export async function refreshCapacity() {
  if ($("#cluster").hidden) return;
  const { capacity_bytes: all, free_bytes: free } = await get("capacity");
  $("#capacity").textContent = `${bytes(free)} free of ${bytes(all)}, for files that have three copies`;
  $("#fullness i").style.width = `${all > 0 ? (100 * (all - free)) / all : 0}%`;
}

/** Is called only when the view is opened, since the answer is work for every shard. */
export function showCostliest() {
  load($("#costliest"), "costliest", {}, ({ snapshots, measured_ms: measured }) => {
    if (snapshots.length === 0) return [note(`As of ${clock(measured)}, no snapshot holds data that nothing else does.`)];
    const rows = snapshots.map((s) => [shotLink(s.path, s), when(s.created_ms), s.held ? "held" : "", bytes(s.bytes)]);
    return [element("table", null, ...tableRows([`Snapshots that hold the most, as of ${clock(measured)}`, "Taken", "", "Deleting frees"], rows))];
  });
}
