// One snapshot: its frames, and what has changed.
import { $, bytes, count, element, load, note, when } from "./kit.js";

const maxStrips = 200;
const maxRanges = 400;
const faults = { missing: "missing", empty: "empty", open: "being written" };

/** Shows what may change while a snapshot is being looked at. */
export function describe(snapshot) {
  $("#name").replaceChildren(snapshot.name, snapshot.held ? element("span.pill.hold", null, "Held") : "");
  $("#origin").textContent = `Taken ${when(snapshot.created_ms)} by ${snapshot.by}${snapshot.scheduled ? "’s schedule" : ""}`;
  $("#hold").textContent = snapshot.held ? "Release…" : "Hold";
}

export function showSnapshot(shot, snapshot) {
  const args = { dir: shot.dir, sequence: snapshot.sequence };
  load($("#frees"), "frees", args, (result) => [` · deleting it would free ${bytes(result.bytes)}`]);
  $("#verdict").replaceChildren();
  load($("#frames"), "frames", args, strips);

  const others = shot.snapshots.filter((s) => s !== snapshot).reverse();
  const option = (s) => new Option(`${s.sequence < snapshot.sequence ? "since" : "until"} ${s.name}`, s.sequence);
  $("#against").replaceChildren(new Option("from then until now", ""), ...others.map(option));
  $("#against").onchange = () => {
    const other = Number($("#against").value);
    const [sequence, to] = other && other < snapshot.sequence ? [other, snapshot.sequence] : [snapshot.sequence, other];
    load($("#diff"), "diff", { dir: shot.dir, sequence, to }, diffLines);
  };
  $("#against").onchange();
}

const isFaulty = (sequence) => Object.keys(faults).some((kind) => sequence[kind].length > 0);

function strips(report) {
  const faulty = report.sequences.filter(isFaulty);
  if (faulty.length > 0) {
    $("#verdict").append(element("span.pill.bad", null, `Not ready: ${count(faulty.length, "unfinished sequence")}`));
  } else if (report.ready && report.sequences.length > 0) {
    $("#verdict").append(element("span.pill.good", null, "Safe to review"));
  }
  const ordered = [...faulty, ...report.sequences.filter((s) => !isFaulty(s))];
  const parts = ordered.slice(0, maxStrips).map(strip);
  if (ordered.length > maxStrips) parts.push(note(`And ${count(ordered.length - maxStrips, "more sequence")}.`));
  if (report.partial) parts.push(note("This tree is large, and only a part was checked. “realmfs snapshot frames” checks all of it."));
  if (report.other_open.length > 0) parts.push(note(`Also being written: ${report.other_open.slice(0, 5).join(", ")}`));
  return parts.length > 0 ? parts : [note("It has no frames.")];
}

const span = ([first, last]) => (first === last ? `${first}` : `${first}–${last}`);

function strip(sequence) {
  const length = sequence.last - sequence.first + 1;
  const share = (frames) => `${(100 * frames) / length}%`;
  const bar = element(length <= 300 ? "div.strip.ruled" : "div.strip");
  bar.style.setProperty("--frame", share(1));
  const words = [];
  for (const [kind, word] of Object.entries(faults)) {
    const ranges = sequence[kind];
    const stride = Math.ceil(ranges.length / maxRanges);
    for (const range of ranges.filter((_, i) => i % stride === 0)) {
      const style = { left: share(range[0] - sequence.first), width: share(range[1] - range[0] + 1) };
      bar.append(element(`i.${kind}`, { style, title: `${word}: ${span(range)}` }));
    }
    if (ranges.length > 0) {
      words.push(element(`span.says-${kind}`, null, `${word} ${ranges.slice(0, 4).map(span).join(", ")}${ranges.length > 4 ? "…" : ""}`));
    }
  }
  const range = element("span.dim.grow", null, `${span([sequence.first, sequence.last])} · ${count(sequence.frames, "frame")}`);
  return element("div.sequence", null, element("div.bar", null, element("code", null, sequence.path), range, ...words), bar);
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
