// The shots on their timeline, the history of the chosen one, and the changes to it.
// The address says what is chosen, so every choice can be reloaded and passed on.
import { $, address, ask, clock, count, element, get, load, note, post, redraw, setAddress, toast, when } from "./kit.js";
import { describe, diffLines, keepVerdictTrue, showSnapshot } from "./snapshot.js";

// However many snapshots there are, the timeline draws so many rows and marks in each.
const maxRows = 300;
const columns = 250;
// The marks are taken down if the server has not confirmed them for this long.
const markLife = 10e3;

let shots = [];
let named = new Map(); // All snapshots, by sequence.
let shot, snapshot; // The chosen ones. That shot also has its ancestors' snapshots, and may have none of its own.
let asked = 0;
let markTimer;

const kindOf = (s) => (s.held ? "held" : s.scheduled ? "scheduled" : "manual");
const ranks = { scheduled: 0, manual: 1, held: 2 };
const marks = {
  safe: ["good", "Ready"],
  unfinished: ["bad", "Not ready"],
  unknown_range: ["unsure", "No range"],
  partly_checked: ["unsure", "Too large"],
  overtaken: ["unsure", "Outdated"],
  no_frames: ["unsure", "No frames"],
};
const markOf = (s) => marks[s.mark?.verdict] ?? (s.mark ? ["unsure", "Unknown"] : ["plain", "Checking"]);
const isReady = (s) => s.mark?.verdict === "safe";

export function followAddress() {
  $("#filter").value = address().filter ?? "";
  $("#unready").checked = Boolean(address().unready);
}

/** Fetches the shots, and shows what the address names. */
export async function refreshShots() {
  if ($("#shots").hidden) return;
  const mine = ++asked;
  const began = Date.now();
  const fresh = await get("shots");
  for (const of of fresh) of.snapshots.forEach((s) => (s.of = of));
  const known = new Map(fresh.flatMap((of) => of.snapshots.map((s) => [s.sequence, s])));
  const path = address().shot ?? fresh[0]?.path;
  const found = path && await fetchShot(path, fresh, known);
  // A button that is drawn anew between press and release gets no click.
  if (mine !== asked || $("#rows :active, #snapshots :active")) return;
  [shots, named] = [fresh, known];
  clearTimeout(markTimer);
  markTimer = setTimeout(dropMarks, began + markLife - Date.now());
  display(found);
  if (snapshot) await keepVerdictTrue(() => shot, snapshot);
}

function dropMarks() {
  shots.forEach((s) => (s.mark = { why: "The console’s server has not confirmed it lately." }));
  drawTimeline();
}

async function fetchShot(path, all, known) {
  try {
    const { dir, sequences, subdirs } = await get("history", { path, dir: all.find((s) => s.path === path)?.dir ?? "" });
    return { path, dir, subdirs, snapshots: sequences.map((sequence) => known.get(sequence)).filter(Boolean) };
  } catch (error) {
    if (error.status !== 404 && error.status !== 400) throw error;
    return { path, subdirs: [], snapshots: [] };
  }
}

/** Goes to a directory, and to one of its snapshots or else the newest. */
async function choose(path, sequence) {
  setAddress({ shot: path, snapshot: sequence }, true);
  if (path === shot?.path && sequence && shot.snapshots.some((s) => s.sequence === sequence)) display(shot);
  else await refreshShots().catch((error) => toast(error.message));
}

function display(chosen) {
  const before = { dir: shot?.dir, sequence: snapshot?.sequence };
  const wanted = Number(address().snapshot);
  shot = chosen;
  // An address whose snapshot has gone must not show another in its place.
  snapshot = wanted ? shot?.snapshots.find((s) => s.sequence === wanted) : shot?.snapshots.at(-1);
  if (snapshot) setAddress({ shot: shot.path, snapshot: snapshot.sequence });
  $("#history").hidden = !shot;
  $("#detail").hidden = !snapshot;
  $("#absent").hidden = !shot || Boolean(snapshot);
  drawTimeline();
  if (!shot) return;
  drawHistory();
  if (shot.dir !== before.dir) $("#rows .row.chosen")?.scrollIntoView({ block: "nearest" });
  if (!snapshot) {
    const why = wanted ? "That snapshot has been deleted, or does not hold this directory." : "No snapshot holds this directory yet.";
    $("#absent").textContent = shot.dir ? why : "There is no such directory.";
    return;
  }
  describe(shot, snapshot);
  if (snapshot.sequence !== before.sequence || shot.dir !== before.dir) {
    showSnapshot(() => shot, snapshot);
    $("#snapshots .chosen").scrollIntoView({ block: "nearest" });
  }
}

function drawTimeline() {
  const filter = $("#filter").value.toLowerCase();
  const matching = shots.filter((s) => s.path.toLowerCase().includes(filter) && !($("#unready").checked && isReady(s)));
  const all = matching.flatMap((s) => s.snapshots);
  const end = all.reduce((latest, s) => Math.max(latest, s.created_ms), Date.now());
  const oldest = all.reduce((earliest, s) => Math.min(earliest, s.created_ms), end - 10e3);
  const start = $("#span").value ? end - $("#span").value * 3600e3 : oldest;
  const label = end - start < 3600e3 ? clock : when;
  const focused = $("#rows").contains(document.activeElement);

  const checking = matching.filter((s) => !s.mark).length;
  const readiness = `${matching.filter(isReady).length} ready${checking > 0 ? `, ${checking} being checked` : ""}`;
  $("#census").textContent = `${count(matching.length, "shot")}, ${count(all.length, "snapshot")} · ${readiness}`;
  $("#axis").replaceChildren(...[0, 1, 2, 3, 4].map((i) => element("span", null, label(start + ((end - start) * i) / 4))));
  $("#axis").hidden = matching.length === 0;
  const rows = matching.slice(0, maxRows).map((s) => row(s, start, end));
  if (matching.length > maxRows) rows.push(note(`Filter to see the other ${count(matching.length - maxRows, "shot")}.`));
  if (rows.length === 0) rows.push(note(shots.length ? "No shot matches. Press Enter to open a whole path." : "A directory appears here once it has a snapshot. Take the first."));
  $("#rows").replaceChildren(...rows);
  if (focused) $("#rows .row.chosen button")?.focus({ preventScroll: true });
}

function row(of, start, end) {
  // Of the snapshots that fall on one spot, the one that matters most is drawn.
  const spots = new Map();
  const rank = (s) => (s === snapshot ? 3 : ranks[kindOf(s)]);
  for (const s of of.snapshots) {
    const column = Math.round(((s.created_ms - start) / (end - start)) * columns);
    if (column >= 0 && (!spots.has(column) || rank(s) >= rank(spots.get(column)))) spots.set(column, s);
  }
  const dots = [...spots].map(([column, s]) =>
    element(`i.${kindOf(s)}${s === snapshot ? ".chosen" : ""}`, {
      title: `${s.name}\n${when(s.created_ms)}`,
      style: { left: `${(100 * column) / columns}%` },
      onclick: () => choose(of.path, s.sequence),
    }));
  const [tone, word] = markOf(of);
  return element(of.dir === shot?.dir ? "div.row.chosen" : "div.row", null,
    element("button", { title: of.path, onclick: () => choose(of.path) }, of.path),
    element(`span.pill.${tone}`, { title: [named.get(of.mark?.sequence)?.name, of.mark?.why].filter(Boolean).join(": "), onclick: () => choose(of.path, of.mark?.sequence) }, word),
    element("span.dim", null, of.snapshots.length),
    element("div.track", null, ...dots));
}

function drawHistory() {
  $("#shot-path").textContent = shot.path;
  const { path, dir, subdirs, snapshots } = shot;
  const below = (name) => `${path.replace(/\/$/, "")}/${name}`;
  redraw($("#subdirs"), [path, subdirs], () => [
    new Option("Go to a directory…", ""),
    ...(path === "/" ? [] : [new Option("..", path.replace(/\/[^/]*$/, "") || "/")]),
    ...subdirs.map((name) => new Option(name, below(name))),
  ]);
  redraw($("#snapshots"), [path, snapshots.map((s) => [s.sequence, s.held, s.of.path])], () => snapshots.toReversed().map((s) => {
    const ancestor = s.of.dir === dir ? "" : element("span.dim", { title: `Taken of ${s.of.path}` }, ` of ${s.of.path.split("/").at(-1) || "/"}`);
    return element("button", { value: s.sequence, title: s.name, onclick: () => choose(path, s.sequence) },
      element(`i.${kindOf(s)}`), element("span.grow", null, s.name, ancestor), element("span.dim", null, when(s.created_ms)));
  }));
  $("#snapshots .chosen")?.classList.remove("chosen");
  $(`#snapshots [value="${snapshot?.sequence}"]`)?.classList.add("chosen");
}

$("#span").onchange = drawTimeline;
$("#filter").oninput = $("#unready").onchange = () => {
  setAddress({ filter: $("#filter").value, unready: $("#unready").checked ? "yes" : "" });
  drawTimeline();
};

/** Returns a path as the server writes it. */
const tidy = (path) => `/${path.split("/").filter((name) => name && name !== ".").join("/")}`;

$("#filter").onkeydown = (event) => event.key === "Enter" && $("#filter").value.startsWith("/") && choose(tidy($("#filter").value));
$("#subdirs").onchange = () => $("#subdirs").value && choose($("#subdirs").value);

$("#take").onclick = () => {
  const path = element("input", { name: "path", value: shot?.path ?? "/", required: true });
  const name = element("input", { name: "name", placeholder: "The time, if left empty", autofocus: true });
  ask({
    title: "Take a snapshot",
    body: [element("label", null, "Directory, from the root of the file system", path), element("label", null, "Name", name)],
    verb: "Take snapshot",
    tone: "primary",
    act: async () => choose(tidy(path.value), (await post("snapshot", { path: path.value, name: name.value })).sequence),
  });
};

$("#hold").onclick = () => {
  const { held, sequence, name, scheduled } = snapshot;
  const args = { dir: snapshot.of.dir, sequence };
  const change = () => post(held ? "release" : "hold", args).then(refreshShots);
  if (!held) return change().catch((error) => toast(error.message));
  const risk = scheduled ? "Its schedule may then let it expire, which cannot be undone." : "It can then be deleted again.";
  ask({ title: `Release ${name}?`, body: [note(risk)], verb: "Release", tone: "danger", act: change });
};

$("#rollback").onclick = () => {
  const { sequence, name } = snapshot;
  const args = { dir: shot.dir, sequence };
  const preview = element("div.preview");
  const scope = snapshot.of.dir === shot.dir ? "" : `Only this directory changes, and not the rest of ${snapshot.of.path}. `;
  const submit = ask({
    title: `Roll ${shot.path} back to ${name}?`,
    body: [note(`${scope}The present state is snapshotted first, so this can be undone. Programs that are writing there get an error.`), preview],
    verb: "Roll back",
    tone: "danger",
    act: async () => {
      const undo = await post("rollback", args);
      await refreshShots(); // So that the undo is in the list when it is spoken of.
      if (snapshot) showSnapshot(() => shot, snapshot);
      toast(`Rolled back to ${name}. To undo that, roll back to ${(named.get(undo.sequence) ?? undo).name}.`);
    },
  });
  submit.disabled = true; // Until it has shown what it will do.
  load(preview, "diff", args, (diff) => {
    if (preview.isConnected) submit.disabled = false;
    return diffLines(diff, { added: "remove", changed: "revert", removed: "restore", renamed: "undo" });
  });
};
