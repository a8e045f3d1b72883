// One snapshot: its frames, and what has changed.
import { $, bytes, count, element, load, note, when } from "./kit.js";
import { diffLines, followChanges } from "./changes.js";

const maxStrips = 200;
const maxRanges = 400;
const faults = {
  rewritten: "mixed: rewritten", missing: "missing", empty: "empty", damaged: "cut short or damaged", unwritten: "partly never written",
  odd: "different size or channels", links: "not a regular file", open: "being written",
};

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
    const target = element("div");
    $("#diff").replaceChildren(target);
    if (to) load(target, "diff", { dir: shot.dir, sequence, to }, diffLines);
    else followChanges(target, args, { isWanted: () => target.checkVisibility() });
  };
  $("#against").onchange();
}

const isFaulty = (sequence) => Object.keys(faults).some((kind) => sequence[kind].length > 0);

/** The server decides the verdict, as it does for the command. This only words it. */
function verdict(report, unfinished) {
  const [tone, words] = {
    safe: ["good", "Safe to review"],
    unfinished: ["bad", `Not ready: ${count(unfinished, unfinished > report.bad_stills.length ? "unfinished sequence" : "unfinished picture")}`],
    mixed: ["bad", "Not ready: mixed takes"],
    unknown_range: ["unsure", "Frame range unknown"],
    partly_checked: ["unsure", "Only partly checked"],
    unchecked: ["unsure", "Cannot be checked"],
    no_frames: ["unsure", "Nothing to review"],
  }[report.verdict];
  return element(`span.pill.${tone}`, null, words);
}

function strips(report) {
  const faulty = report.sequences.filter(isFaulty);
  $("#verdict").append(verdict(report, faulty.length + report.not_begun.length + report.emptied.length + report.bad_stills.length));
  const ordered = [...faulty, ...report.sequences.filter((s) => !isFaulty(s))];
  const shown = ordered.slice(0, maxStrips);
  const axis = { first: Math.min(...shown.map((s) => s.first)), last: Math.max(...shown.map((s) => s.last)) };
  const parts = shown.map((s) => strip(s, axis));
  if (shown.length > 0) parts.push(ruler(axis));
  if (ordered.length > maxStrips) parts.push(note(`And ${count(ordered.length - maxStrips, "more sequence")}.`));
  parts.push(...report.not_begun.slice(0, maxStrips).map((dir) => element("p.says-missing", null, `${dir} has a frame range, and no frames.`)));
  parts.push(...[...report.emptied, ...report.bad_stills].slice(0, maxStrips).map((line) => element("p.says-missing", null, line)));
  parts.push(...[...report.unchecked, ...report.notes].slice(0, maxStrips).map((line) => note(line)));
  if (ordered.some((s) => !s.range_known)) {
    parts.push(note("Where no range is declared, frames may be missing at either end. “realmfs snapshot range PATH FIRST-LAST” declares one for later snapshots."));
  }
  if (report.partial) parts.push(note("This tree is large, and only a part was checked. “realmfs snapshot frames” checks all of it."));
  if (report.other_open.length > 0) parts.push(note(`Also being written: ${report.other_open.slice(0, 5).join(", ")}`));
  return parts.length > 0 ? parts : [note("It has no frames.")];
}

const span = ([first, last]) => (first === last ? `${first}` : `${first}–${last}`);

/** Returns the style that puts a run of frames in its place on an axis. */
function place([first, last], axis) {
  const share = (frames) => `${(100 * frames) / (axis.last - axis.first + 1)}%`;
  return { left: share(first - axis.first), width: share(last - first + 1) };
}

/** Returns the frame numbers that go under the strips. */
function ruler(axis) {
  const steps = [0, 0.25, 0.5, 0.75, 1];
  const numbers = new Set(steps.map((step) => Math.round(axis.first + step * (axis.last - axis.first))));
  return element("div.ruler.dim", null, ...[...numbers].map((n) => element("span", { style: place([n, n], axis) }, n)));
}

/** Draws a sequence. All strips share the axis, so a frame is at the same place in each. */
function strip(sequence, axis) {
  const bar = element(axis.last - axis.first < 300 ? "div.strip.ruled" : "div.strip");
  bar.style.setProperty("--frame", place([0, 0], axis).width);
  const wanted = sequence.wanted.length <= maxRanges ? sequence.wanted : [[sequence.first, sequence.last]];
  bar.append(...wanted.map((range) => element("i.done", { style: place(range, axis) })));
  const words = [];
  for (const [kind, word] of Object.entries(faults)) {
    const ranges = sequence[kind];
    const stride = Math.ceil(ranges.length / maxRanges);
    for (const range of ranges.filter((_, i) => i % stride === 0)) {
      bar.append(element(`i.${kind}`, { style: place(range, axis), title: `${word}: ${span(range)}` }));
    }
    if (ranges.length > 0) {
      words.push(element(`span.says-${kind}`, null, `${word} ${ranges.slice(0, 4).map(span).join(", ")}${ranges.length > 4 ? "…" : ""}`));
    }
  }
  const facts = [
    (sequence.wanted.length > 1 ? sequence.range : span(sequence.wanted[0])) + (sequence.range_known ? "" : "?"),
    count(sequence.frames, "frame"),
    sequence.outside > 0 && `${sequence.outside} outside the range`,
    !sequence.contents_checked && "contents not checked",
  ];
  const range = element("span.dim.grow", null, facts.filter(Boolean).join(" · "));
  return element("div.sequence", null, element("div.bar", null, element("code", null, sequence.path), range, ...words), bar);
}
