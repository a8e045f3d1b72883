// One snapshot: its verdict, its frames, and what has changed.
import { $, bytes, count, element, get, load, note, when } from "./kit.js";
import { isFaulty, sequencesOf } from "./pictures.js";
import { strips } from "./strips.js";
import { openViewer } from "./viewer.js";

const maxStrips = 200;

let shownRange; // What the verdict on the page went by.

/** Shows what may change while a snapshot is being looked at. */
export function describe(shot, snapshot) {
  const inherited = snapshot.of.dir === shot.dir ? "" : `of ${snapshot.of.path} `;
  $("#name").replaceChildren(snapshot.name, snapshot.held ? element("span.pill.hold", null, "Held") : "");
  $("#origin").textContent = `Taken ${inherited}${when(snapshot.created_ms)} by ${snapshot.by}${snapshot.scheduled ? "’s schedule" : ""}`;
  $("#hold").textContent = snapshot.held ? "Release…" : "Hold";
}

/** Takes the shot as a function, since its list of snapshots grows. */
export function showSnapshot(currentShot, snapshot) {
  const shot = currentShot();
  const args = { dir: shot.dir, sequence: snapshot.sequence };
  load($("#frees"), "frees", args, (result) => [` · deleting it would free ${bytes(result.bytes)}`]);
  showFrames(currentShot, snapshot);

  const others = shot.snapshots.filter((s) => s.sequence !== snapshot.sequence).reverse();
  const option = (s) => new Option(`${s.sequence < snapshot.sequence ? "since" : "until"} ${s.name}`, s.sequence);
  $("#against").replaceChildren(new Option("from then until now", ""), ...others.map(option));
  $("#against").onchange = () => {
    const other = Number($("#against").value);
    const [sequence, to] = other && other < snapshot.sequence ? [other, snapshot.sequence] : [snapshot.sequence, other];
    load($("#diff"), "diff", { dir: shot.dir, sequence, to }, diffLines);
  };
  $("#against").onchange();
}

function showFrames(currentShot, snapshot) {
  shownRange = undefined;
  $("#verdict").replaceChildren();
  load($("#frames"), "frames", { dir: currentShot().dir, sequence: snapshot.sequence }, (report) => {
    shownRange = report.range;
    return frames(report, snapshot, (sequence, frame, play) => openViewer({ shot: currentShot(), snapshot, sequence, frame, play }));
  });
}

/** Checks the frames again if the range that they inherit from above the snapshot has changed. */
export async function keepVerdictTrue(currentShot, snapshot) {
  const [before, shown] = [shownRange, $("#verdict").firstChild];
  if (before === undefined) return;
  const range = await get("range", { dir: currentShot().dir, sequence: snapshot.sequence });
  if (range !== before && shown.isConnected) showFrames(currentShot, snapshot);
}

/** The server decides the verdict, as it does for the command. This only words it. */
function verdict(report, unfinished) {
  const [tone, words] = {
    safe: ["good", "Safe to review"],
    unfinished: ["bad", `Not ready: ${count(unfinished, "unfinished sequence")}`],
    unknown_range: ["unsure", "Frame range unknown"],
    partly_checked: ["unsure", "Only partly checked"],
    no_frames: ["unsure", "Nothing to review"],
  }[report.verdict];
  return element(`span.pill.${tone}`, null, words);
}

function frames(report, snapshot, view) {
  const all = sequencesOf(report, snapshot);
  const faulty = all.filter(isFaulty);
  $("#verdict").append(verdict(report, faulty.length + report.not_begun.length));
  const ordered = [...faulty, ...all.filter((s) => !isFaulty(s))];
  const parts = all.length > 0 ? [strips(ordered.slice(0, maxStrips), report.pictures && view)] : [];
  if (all.length > 0 && !report.pictures) {
    parts.push(note("There are no pictures, because OpenImageIO’s oiiotool is not installed where the console runs. Install it, and start the console again."));
  }
  if (ordered.length > maxStrips) parts.push(note(`And ${count(ordered.length - maxStrips, "more sequence")}.`));
  parts.push(...report.not_begun.slice(0, maxStrips).map((dir) => element("p.says-missing", null, `${dir} has a frame range, and no frames.`)));
  if (ordered.some((s) => !s.range_known)) {
    parts.push(note("Where no range is declared, frames may be missing at either end. “realmfs snapshot range PATH FIRST-LAST” declares one for later snapshots."));
  }
  if (report.partial) parts.push(note("This tree is large, and only a part was checked. “realmfs snapshot frames” checks all of it."));
  if (report.other_open.length > 0) parts.push(note(`Also being written: ${report.other_open.slice(0, 5).join(", ")}`));
  return parts.length > 0 ? parts : [note("It has no frames.")];
}

/** Returns a diff's lines. Verbs, if given, say what will be done about each kind. */
export function diffLines(diff, verbs) {
  const lines = diff.lines.map(({ kind, text, count: frames }) =>
    element("div.change", null,
      element(verbs ? "span.verb" : `span.${kind}`, null, verbs?.[kind] ?? kind),
      element("code", null, text),
      element("span.dim", null, frames > 1 ? count(frames, "frame") : "")));
  if (diff.left_out > 0) {
    const totals = Object.entries(diff.totals).map(([kind, n]) => `${n} ${kind}`).join(", ");
    lines.unshift(note(`${totals} in all. These are the first lines; “realmfs snapshot diff” lists the rest.`));
  }
  return lines.length > 0 ? lines : [note("Nothing has changed.")];
}
