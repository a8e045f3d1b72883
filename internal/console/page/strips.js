// What a survey has found: a strip for each sequence with some of its pictures, and lines for the rest.
import { count, element, note, pathLabel, toast } from "./kit.js";
import { faults, frameOf, isFaulty, lengthOf, numberAt, paint } from "./pictures.js";
import { go } from "./route.js";
import { verdicts } from "./verdicts.js";

const maxStrips = 200;
const maxRuns = 400;
const thumbnails = 8;

// Frames with these faults have to be rendered again. One that is being written may yet be finished.
const spoiled = ["missing", "empty", "damaged", "unwritten", "odd", "links"];

export function verdictOf(report) {
  if (report.takes) return element(`span.pill.${verdicts[report.takes.verdict].tone}`, null, verdicts[report.takes.verdict].full);
  const { tone, full } = verdicts[report.verdict];
  const isUnfinished = (s) => [...spoiled, "open"].some((fault) => s[fault].length > 0);
  const sequences = report.sequences.filter(isUnfinished).length + report.not_begun.length + report.emptied.length;
  const what = sequences > 0 ? count(sequences, "unfinished sequence") : count(report.bad_stills.length, "unfinished picture");
  return element(`span.pill.${tone}`, null, report.verdict === "unfinished" ? `${full}: ${what}` : full);
}

export function findings(report, sequences) {
  const shown = [...sequences.filter(isFaulty), ...sequences.filter((s) => !isFaulty(s))].slice(0, maxStrips);
  const axis = { first: Math.min(...shown.map((s) => s.first)), last: Math.max(...shown.map((s) => s.last)) };
  const lines = (spec, all) => [
    ...all.slice(0, maxStrips).map((line) => element(spec, null, line)),
    ...(all.length > maxStrips ? [note(`And ${count(all.length - maxStrips, "more line")}.`)] : []),
  ];
  const remarks = [
    sequences.length === 0 && "It has no frames.",
    sequences.length > maxStrips && `And ${count(sequences.length - maxStrips, "more sequence")}.`,
    !report.takes && sequences.some((s) => !s.range_known) && "Where no range is declared, frames may be missing at either end. “Frame range…” declares one.",
    report.partial && "This tree is large, and only a part was checked. “realmfs snapshot frames” checks all of it.",
    sequences.length > 0 && !report.pictures && "To see pictures, install OpenImageIO’s oiiotool where the console runs, and start it again.",
  ];
  return [
    ...lines("p.says-missing", [...report.not_begun.map((dir) => `${dir} has a frame range, and no frames.`), ...report.emptied, ...report.bad_stills]),
    ...shown.map((s) => sequenceBox(s, axis, report.pictures && s.pictures, !report.takes)),
    ...lines("p.dim", [...remarks.filter(Boolean), ...report.unchecked, ...report.other_open.map((file) => `${file}: also being written`)]),
    ...lines("p.dim.small", report.left_out.map((line) => `Left out: ${line}.`)),
    ...lines("p.dim.small", (report.takes ? [] : report.notes).map((line) => `Note: ${line}.`)),
  ];
}

const span = ([first, last], dash = "–") => (first === last ? `${first}` : `${first}${dash}${last}`);

/** Under takes it offers no lists of frames to render, since those have their own. */
function sequenceBox(sequence, axis, hasPictures, hasLists) {
  const facts = [
    (sequence.wanted.length > 1 ? sequence.range : span(sequence.wanted[0])) + (sequence.range_known ? "" : "?"),
    count(sequence.frames, "frame"),
    sequence.outside > 0 && `${sequence.outside} outside the range`,
    !sequence.contents_checked && "contents not checked",
  ];
  const words = Object.entries(faults).filter(([kind]) => sequence[kind].length > 0).map(([kind, word]) =>
    element(`span.says-${kind}`, { title: pasteable(sequence[kind]) }, `${word} ${sequence[kind].slice(0, 4).map((run) => span(run)).join(", ")}${sequence[kind].length > 4 ? "…" : ""}`));
  const [missing, all] = [sequence.missing, spoiled.flatMap((kind) => sequence[kind])].map(pasteable);
  return element("div.sequence", null,
    element("div.heading", null,
      element("code", { title: sequence.path }, pathLabel(sequence.path)),
      element("span.dim.grow", null, facts.filter(Boolean).join(" · ")),
      hasPictures ? element("button.play", { onclick: () => go({ play: sequence.path, frame: "" }) }, "▶ Play") : ""),
    hasPictures ? filmstrip(sequence) : "",
    strip(sequence, axis),
    element("div.bar", null, ...words),
    hasLists ? element("div.lists", null, missing && copyable("Missing", missing), all !== missing ? copyable("All to render", all) : "") : "");
}

/** Returns runs of frames as farms take them, such as 1003-1005,1010. */
function pasteable(runs) {
  const joined = [];
  for (const [first, last] of runs.toSorted((a, b) => a[0] - b[0])) {
    const previous = joined.at(-1);
    if (previous && first <= previous[1] + 1) previous[1] = Math.max(previous[1], last);
    else joined.push([first, last]);
  }
  return joined.map((run) => span(run, "-")).join(",");
}

export function copyable(label, value) {
  const field = element("input", { value, readOnly: true, ariaLabel: label, onfocus: () => field.select() });
  const copy = (event) => {
    field.select();
    // navigator.clipboard is missing where the console is served without HTTPS.
    toast(document.execCommand("copy") ? "The frames are on the clipboard." : "The browser refused. Press Ctrl-C in the field.");
    event.target.focus();
  };
  return element("div.copyable", null, element("span.dim", null, label), field, element("button", { onclick: copy }, "Copy"));
}

/** Returns the style that puts a run of frames in its place on an axis. */
function place([first, last], axis) {
  const share = (frames) => `${(100 * frames) / (axis.last - axis.first + 1)}%`;
  return { left: share(first - axis.first), width: share(last - first + 1) };
}

/** All strips share the axis, so a frame is at the same place in each. */
function strip(sequence, axis) {
  const bar = element(axis.last - axis.first < 200 ? "div.strip.ruled" : "div.strip");
  bar.style.setProperty("--frame", place([0, 0], axis).width);
  const wanted = sequence.wanted.length <= maxRuns ? sequence.wanted : [[sequence.first, sequence.last]];
  bar.append(...wanted.map((run) => element("i.done", { style: place(run, axis) })));
  for (const [kind, word] of Object.entries(faults)) {
    const stride = Math.ceil(sequence[kind].length / maxRuns);
    for (const run of sequence[kind].filter((_, i) => i % stride === 0)) {
      bar.append(element(`i.${kind}`, { style: place(run, axis), title: `${word}: ${span(run)}` }));
    }
  }
  return bar;
}

/** Returns evenly spaced frames. Each picture costs the server a process, so they are fetched only once they are in sight. */
function filmstrip(sequence) {
  const length = lengthOf(sequence);
  const shown = Math.min(thumbnails, length);
  const numbers = Array.from({ length: shown }, (_, i) => numberAt(sequence, Math.round((i * (length - 1)) / Math.max(1, shown - 1))));
  const film = element("div.film", null, ...numbers.map((frame) =>
    element("button", { ariaLabel: `Frame ${frame}`, onclick: () => go({ play: sequence.path, frame }) }, element("span.screen"), element("span.number", null, frame))));
  const watcher = new IntersectionObserver((entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    watcher.disconnect();
    numbers.forEach((number, i) => paint(film.children[i].firstChild, frameOf(sequence, number), "thumbnail"));
  });
  watcher.observe(film);
  return film;
}
