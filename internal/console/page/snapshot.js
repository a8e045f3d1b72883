// One snapshot of the chosen directory: its frames, and what has changed.
import { $, bytes, element, load, patch, when } from "./kit.js";
import { diffLines, followChanges } from "./changes.js";
import { sequencesOf } from "./pictures.js";
import { askRollback } from "./rollback.js";
import { go, here } from "./route.js";
import { pathOf } from "./shots.js";
import { findings, verdictOf } from "./strips.js";
import { reviewLines } from "./takes.js";
import { offerToViewer } from "./viewer.js";

// What each part was loaded for. A part is loaded again only when that changes, so a refresh leaves it and its focus alone.
let loaded = {};

function once(part, basis, show) {
  const key = JSON.stringify(basis);
  if (loaded[part] === key) return;
  loaded[part] = key;
  show();
}

addEventListener("changed", () => (loaded.diff = loaded.frees = undefined));

export function showNoSnapshot(why) {
  loaded = {};
  $("#review").hidden = true;
  $("#diff").replaceChildren();
  $("#absent").textContent = why;
  offerToViewer([]);
}

export function showSnapshot(shot, snapshot) {
  $("#review").hidden = false;
  $("#absent").textContent = "";
  patch($("#name"), [element("span", null, snapshot.name), ...(snapshot.held ? [element("span.pill.hold", null, "Held")] : [])]);
  const owner = snapshot.dir === shot.dir ? "" : ` of ${pathOf(snapshot.dir) ?? "an ancestor"}`;
  $("#origin").textContent = `Taken${owner} on ${when(snapshot.created_ms)} by ${snapshot.by}${snapshot.scheduled ? "’s schedule" : ""}`;
  if (shot.verdict?.kind === "partly_safe" && shot.verdict.sequence === snapshot.sequence) $("#origin").append(`. ${shot.verdict.why}`);
  $("#hold").textContent = snapshot.held ? "Release…" : "Hold";

  const args = { dir: shot.dir, path: shot.path, sequence: snapshot.sequence };
  once("frees", [args, shot.snapshots.length], () => load($("#frees"), "frees", args, (result) => [` · deleting it would free ${bytes(result.bytes)}`]));
  once("frames", [args, shot.basis, shot.snapshots.indexOf(snapshot)], () => showFrames(args, snapshot));
  showChanges(shot, snapshot);
}

async function showFrames(args, snapshot) {
  $("#verdict").replaceChildren(element("span.pill.quiet", null, "Checking…"));
  // When a schedule deletes an earlier snapshot, the same one is checked again. Its frames stay in view meanwhile.
  let keep = true;
  once("viewer", args, () => {
    keep = false;
    offerToViewer([]);
  });
  const failed = await load($("#frames"), "frames", args, (report) => {
    const sequences = sequencesOf(report, snapshot, args);
    $("#verdict").replaceChildren(verdictOf(report));
    offerToViewer(sequences);
    const same = keep && loaded.report === JSON.stringify(report);
    loaded.report = JSON.stringify(report);
    return same ? null : [...(report.takes ? reviewLines(report.takes) : []), ...findings(report, sequences)];
  }, keep);
  if (!failed) return;
  $("#verdict").replaceChildren();
  offerToViewer([]);
  loaded.frames = loaded.report = undefined; // The next refresh tries again.
}

function showChanges(shot, snapshot) {
  const others = shot.snapshots.filter((s) => s !== snapshot).reverse();
  const other = Number(here().against) || 0;
  const gone = other !== 0 && !others.some((s) => s.sequence === other);
  const option = (s) => element("option", { key: s.sequence, value: s.sequence }, `${s.sequence < snapshot.sequence ? "since" : "until"} ${s.name}`);
  const lost = gone ? [element("option", { key: other, value: other }, "a snapshot that has gone")] : [];
  patch($("#against"), [element("option", { key: "now", value: 0 }, "from then until now"), ...lost, ...others.map(option)]);
  $("#against-gone").hidden = !gone;
  const [sequence, to] = other && other < snapshot.sequence ? [other, snapshot.sequence] : [snapshot.sequence, other];
  const args = { dir: shot.dir, path: shot.path, sequence, to };
  once("diff", [args, other, gone, shot.basis], () => {
    const target = element("div");
    const restore = (entry) => askRollback({ dir: shot.dir, path: shot.path, entry, sequence, name: snapshot.name });
    const onAnswer = (diff) => ($("#since").hidden = !diff.counts);
    $("#against").value = other;
    $("#since").hidden = true;
    $("#diff").replaceChildren(target);
    if (!other) followChanges(target, args, { restore, onAnswer, isWanted: () => target.checkVisibility() });
    else if (!gone) load(target, "diff", args, diffLines);
  });
}

$("#against").onchange = () => go({ against: Number($("#against").value) || "" });
