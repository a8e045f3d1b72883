// A snapshot's sequences, on one frame axis. Each has a bar for its whole range, and under
// that the thumbnails of a stretch of frames, which is the same for all sequences.
import { count, element } from "./kit.js";
import { faults, frameOf, paint } from "./pictures.js";

const maxRanges = 400;
const stretch = 12;

const span = ([first, last]) => (first === last ? `${first}` : `${first}–${last}`);

/** Returns the strips. View opens a frame, and is false if there are no pictures. */
export function strips(sequences, view) {
  const axis = { first: Math.min(...sequences.map((s) => s.first)), last: Math.max(...sequences.map((s) => s.last)) };
  const rows = sequences.map((s) => strip(s, axis));
  const all = element("div.strips", null, ruler(axis), ...rows);
  if (view) addThumbnails(all, rows, sequences, axis, view);
  return all;
}

function addThumbnails(all, rows, sequences, axis, view) {
  const length = Math.min(stretch, axis.last - axis.first + 1);
  const inSight = new Set();
  let start;

  // Only the rows that are in sight have thumbnails, since each costs a run of oiiotool.
  const draw = (row) => {
    const sequence = sequences[rows.indexOf(row)];
    row.querySelector(".thumbnails").replaceChildren(...Array.from({ length }, (_, i) => thumbnail(sequence, start + i, view)));
  };
  const moveTo = (first) => {
    start = Math.max(axis.first, Math.min(axis.last - length + 1, Math.round(first)));
    for (const [side, value] of Object.entries(place([start, start + length - 1], axis))) all.style.setProperty(`--shown-${side}`, value);
    inSight.forEach(draw);
  };
  const watcher = new IntersectionObserver((changes) => {
    for (const { target, isIntersecting } of changes) {
      inSight[isIntersecting ? "add" : "delete"](target);
      if (isIntersecting) draw(target);
      else target.querySelector(".thumbnails").replaceChildren();
    }
    if (!all.isConnected) watcher.disconnect();
  });
  rows.forEach((row, i) => {
    const bar = row.querySelector(".strip");
    bar.append(element("b"));
    bar.onclick = (event) => {
      const { left, width } = bar.getBoundingClientRect();
      moveTo(axis.first + ((event.clientX - left) / width) * (axis.last - axis.first + 1) - length / 2);
    };
    const page = (text, ariaLabel, by) => element("button.page", { ariaLabel, onclick: () => moveTo(start + by) }, text);
    row.querySelector(".bar").append(page("‹", "Earlier frames", -length), page("›", "Later frames", length),
      element("button.play", { onclick: () => view(sequences[i], sequences[i].first, true) }, "Play"));
    row.append(element("div.thumbnails"));
    watcher.observe(row);
  });
  // The first fault is what a supervisor wants to see.
  const firstFault = Math.min(...Object.keys(faults).map((kind) => sequences[0][kind][0]?.[0] ?? Infinity));
  moveTo(firstFault < Infinity ? firstFault - length / 2 : axis.first);
}

function thumbnail(sequence, number, view) {
  const frame = frameOf(sequence, number);
  if (frame.outside) return element("span");
  const screen = element("span.screen");
  const button = element("button", { value: number, onclick: () => view(sequence, number, false) }, screen, element("span.dim", null, number));
  paint(screen, frame, "thumbnail");
  return button;
}

/** Returns the style that puts a run of frames in its place on an axis. */
function place([first, last], axis) {
  const share = (frames) => `${(100 * frames) / (axis.last - axis.first + 1)}%`;
  return { left: share(first - axis.first), width: share(last - first + 1) };
}

/** Returns the frame numbers that go above the strips. */
function ruler(axis) {
  const steps = [0, 0.25, 0.5, 0.75, 1];
  const numbers = new Set(steps.map((step) => Math.round(axis.first + step * (axis.last - axis.first))));
  return element("div.ruler.dim", null, ...[...numbers].map((n) => element("span", { style: place([n, n], axis) }, n)));
}

/** Draws a sequence. All strips share the axis, so a frame is at the same place in each. */
function strip(sequence, axis) {
  const bar = element(axis.last - axis.first < 300 ? "div.strip.ruled" : "div.strip");
  bar.style.setProperty("--frame", place([0, 0], axis).width);
  bar.append(element("i.done", { style: place([sequence.first, sequence.last], axis) }));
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
    span([sequence.first, sequence.last]) + (sequence.range_known ? "" : "?"),
    count(sequence.frames, "frame"),
    sequence.outside > 0 && `${sequence.outside} outside the range`,
    !sequence.contents_checked && "contents not checked",
  ];
  const range = element("span.dim.grow", null, facts.filter(Boolean).join(" · "));
  return element("div.sequence", null, element("div.bar", null, element("code", null, sequence.path), range, ...words), bar);
}
