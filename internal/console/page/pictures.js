// The frames of a sequence, and their pictures. A frame that is not whole never gets a
// picture: its place says what is wrong with it.
import { element, get, sleep } from "./kit.js";

export const faults = {
  rewritten: "written again", odd: "different size or channels", missing: "missing", empty: "empty", damaged: "cut short or damaged",
  unwritten: "partly never written", links: "not a regular file", open: "being written",
};
const whole = ["rewritten", "odd"]; // A frame with only these faults has a picture.

export const isFaulty = (sequence) => Object.keys(faults).some((kind) => sequence[kind].length > 0);

/** Returns the sequences of a survey, each with its snapshot, the arguments that name it as `shown`, and its inodes by frame number. Under takes, writing a frame again is no fault. */
export const sequencesOf = (report, snapshot, shown) =>
  report.sequences.map((s, i) => ({ ...s, snapshot, shown, files: report.files[i], rewritten: report.takes ? [] : s.rewritten }));

// A range may have steps and gaps, so its frames are counted by an index from 0.
export const lengthOf = (sequence) => indexOf(sequence, Infinity);
export const indexOf = (sequence, number) => sequence.wanted.reduce((sum, [first, last]) => sum + Math.max(0, Math.min(last + 1, number) - first), 0);

export function numberAt(sequence, index) {
  for (const [first, last] of sequence.wanted) {
    if (index <= last - first) return first + index;
    index -= last - first + 1;
  }
}

/** Says what a sequence has at a number: a file with an id, or words to show in its place. */
export function frameOf(sequence, number) {
  const kind = Object.keys(faults).findLast((k) => sequence[k].some(([first, last]) => first <= number && number <= last));
  if (kind && !whole.includes(kind)) return { kind, words: faults[kind] };
  const args = { sequence: sequence.snapshot.sequence, ino: sequence.files[number] };
  return { id: `${args.sequence}.${args.ino}`, args, remark: faults[kind] };
}

// A browser has six connections to a server, and the page's other calls need some.
const maxFetching = 3;
const maxKept = 2000;
const retryAfter = 3000;

const kept = new Map(); // By id and size, the least recently used first.
let waiting = [];
let fetching = 0;

/** Returns a frame's picture as {url}, or {kind, words} to show in its place, if that is at hand. */
export function known(frame, size) {
  const key = `${frame.id} ${size}`;
  const picture = frame.id ? kept.get(key) : frame;
  if (kept.delete(key)) kept.set(key, picture);
  return picture;
}

/** Fetches a picture, unless it is no longer wanted when its turn comes. The viewer's go first. */
export function fetchPicture(frame, size, isWanted) {
  return new Promise((resolve) => {
    waiting.push({ frame, size, isWanted, resolve });
    setTimeout(fetchMore); // By then the caller's element is in the page.
  });
}

function fetchMore() {
  waiting = waiting.filter((request) => request.isWanted() || request.resolve());
  while (fetching < maxFetching && waiting.length > 0) {
    const [{ frame, size, resolve }] = waiting.splice(Math.max(0, waiting.findIndex((request) => request.size === "view")), 1);
    fetching++;
    download(frame, size).then(resolve).finally(() => {
      fetching--;
      fetchMore();
    });
  }
}

async function download(frame, size) {
  if (known(frame, size)) return known(frame, size);
  let picture;
  try {
    picture = { url: URL.createObjectURL(await get("picture", { ...frame.args, size })) };
  } catch (error) {
    const kind = { 422: "damaged", 501: "none" }[error.status];
    picture = { kind: kind ?? "none", words: error.message.split(":")[0], detail: error.message };
    if (!kind) return picture; // It may work the next time.
  }
  kept.set(`${frame.id} ${size}`, picture);
  if (kept.size > maxKept) {
    const [key, oldest] = kept.entries().next().value;
    URL.revokeObjectURL(oldest.url);
    kept.delete(key);
  }
  return picture;
}

/** Puts a picture, or the words that stand for it, on a screen. Without either, it shows that one is coming. */
export function show(screen, picture) {
  screen.className = `screen ${picture ? (picture.kind ?? "") : "coming"}`;
  screen.title = picture?.detail ?? "";
  if (!picture?.url) return screen.replaceChildren(picture?.words ?? "");
  // An image that is reused keeps its pixels until the next are decoded, so playback does not flicker.
  if (!screen.querySelector("img")) screen.replaceChildren(element("img", { alt: "" }));
  screen.firstChild.src = picture.url;
}

/** Shows a frame on a screen that is to show no other, and tries again after a failure that may pass. */
export async function paint(screen, frame, size) {
  show(screen, known(frame, size));
  do show(screen, await fetchPicture(frame, size, () => screen.isConnected));
  while (!known(frame, size) && (await sleep(retryAfter).then(() => screen.isConnected)));
}
