// The shots on their timeline, the history of the chosen one, and the changes to it.
import { $, clock, count, element, getPromptly, note, post, toast, when } from "./kit.js";
import { ask } from "./dialog.js";
import { askRollback } from "./rollback.js";
import { describe, showSnapshot } from "./snapshot.js";

// However many snapshots there are, the timeline draws so many rows and marks in each.
const maxRows = 300;
const columns = 250;

let shots = [];
let shot, snapshot; // The chosen ones.
let listed = ""; // What the history shows, so that a refresh leaves it and its focus alone.
let asked = 0;

const kindOf = (s) => (s.held ? "held" : s.scheduled ? "scheduled" : "manual");
const ranks = { scheduled: 0, manual: 1, held: 2 };

/** Fetches the shots, and stays with the chosen snapshot unless told of another. */
export async function refreshShots(wanted) {
  const mine = ++asked;
  const fresh = await getPromptly("shots");
  // A button that is drawn anew between press and release gets no click.
  if (!wanted && (mine !== asked || $("#rows :active, #snapshots :active"))) return;
  shots = fresh;
  choose(wanted?.dir ?? shot?.dir, wanted?.sequence ?? snapshot?.sequence);
}

function choose(dir, sequence) {
  const before = snapshot?.sequence;
  shot = shots.find((s) => s.dir === dir) ?? shots[0];
  snapshot = shot?.snapshots.find((s) => s.sequence === sequence) ?? shot?.snapshots.at(-1);
  $("#history").hidden = $("#detail").hidden = !shot;
  drawTimeline();
  if (!shot) return;
  drawHistory();
  describe(snapshot);
  if (snapshot.sequence !== before) {
    showSnapshot(shot, snapshot);
    $("#snapshots .chosen").scrollIntoView({ block: "nearest" });
  }
}

function drawTimeline() {
  const filter = $("#filter").value.toLowerCase();
  const matching = shots.filter((s) => s.path.toLowerCase().includes(filter));
  const all = matching.flatMap((s) => s.snapshots);
  const end = all.reduce((latest, s) => Math.max(latest, s.created_ms), Date.now());
  const oldest = all.reduce((earliest, s) => Math.min(earliest, s.created_ms), end - 10e3);
  const start = $("#span").value ? end - $("#span").value * 3600e3 : oldest;
  const label = end - start < 3600e3 ? clock : when;
  const focused = $("#rows").contains(document.activeElement);

  $("#census").textContent = `${count(matching.length, "shot")}, ${count(all.length, "snapshot")}`;
  $("#axis").replaceChildren(...[0, 1, 2, 3, 4].map((i) => element("span", null, label(start + ((end - start) * i) / 4))));
  $("#axis").hidden = matching.length === 0;
  const rows = matching.slice(0, maxRows).map((s) => row(s, start, end));
  if (matching.length > maxRows) rows.push(note(`Filter to see the other ${count(matching.length - maxRows, "shot")}.`));
  if (rows.length === 0) rows.push(note(shots.length ? "No shot matches." : "A directory appears here once it has a snapshot. Take the first."));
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
  const marks = [...spots].map(([column, s]) =>
    element(`i.${kindOf(s)}${s === snapshot ? ".chosen" : ""}`, {
      title: `${s.name}\n${when(s.created_ms)}`,
      style: { left: `${(100 * column) / columns}%` },
      onclick: () => choose(of.dir, s.sequence),
    }));
  return element(of === shot ? "div.row.chosen" : "div.row", null,
    element("button", { title: of.path, onclick: () => choose(of.dir) }, of.path),
    element("span.dim", null, of.snapshots.length),
    element("div.track", null, ...marks));
}

function drawHistory() {
  $("#shot-path").textContent = shot.path;
  const state = JSON.stringify(shot.snapshots);
  if (state !== listed) {
    listed = state;
    $("#snapshots").replaceChildren(...shot.snapshots.toReversed().map((s) =>
      element("button", { value: s.sequence, title: s.name, onclick: () => choose(shot.dir, s.sequence) },
        element(`i.${kindOf(s)}`), element("span.grow", null, s.name), element("span.dim", null, when(s.created_ms)))));
  }
  $("#snapshots .chosen")?.classList.remove("chosen");
  $(`#snapshots [value="${snapshot.sequence}"]`).classList.add("chosen");
}

$("#filter").oninput = $("#span").onchange = drawTimeline;

$("#take").onclick = () => {
  const path = element("input", { name: "path", value: shot?.path ?? "/", required: true });
  const name = element("input", { name: "name", placeholder: "The time, if left empty", autofocus: true });
  ask({
    title: "Take a snapshot",
    body: [element("label", null, "Directory, from the root of the file system", path), element("label", null, "Name", name)],
    verb: "Take snapshot",
    tone: "primary",
    act: async () => refreshShots(await post("snapshot", { path: path.value, name: name.value })),
  });
};

$("#hold").onclick = () => {
  const { held, sequence, name, scheduled } = snapshot;
  const args = { dir: shot.dir, sequence };
  const change = async () => refreshShots(await post(held ? "release" : "hold", args));
  if (!held) return change().catch((error) => toast(error.message));
  const risk = scheduled ? "Its schedule may then let it expire, which cannot be undone." : "It can then be deleted again.";
  ask({ title: `Release ${name}?`, body: [note(risk)], verb: "Release", tone: "danger", act: change });
};

$("#rollback").onclick = () => askRollback({ dir: shot.dir, path: shot.path, sequence: snapshot.sequence, name: snapshot.name });

addEventListener("changed", async () => {
  await refreshShots({}).catch((error) => toast(error.message));
  showSnapshot(shot, snapshot);
});
