// Plays a sequence of a snapshot, alone or beside the same sequence of another snapshot.
import { $, element, get, when } from "./kit.js";
import { fetchPicture, frameOf, known, sequencesOf, show } from "./pictures.js";

const framesPerSecond = 24;
const readAhead = 16;

let sides = []; // Each has a screen and a caption, and a sequence unless its snapshot lacks that.
let number;
let playing = false;
let dueAt = 0;
const asked = new Map(); // The pictures that are on their way, or whose fetch has failed, by id.

export function openViewer({ shot, snapshot, sequence, frame, play }) {
  const others = shot.snapshots.filter((s) => s.sequence !== snapshot.sequence).reverse();
  $("#viewer h2").textContent = sequence.path;
  $("#beside").replaceChildren(new Option("Compare with…", ""), ...others.map((s) => new Option(`${s.name} (${when(s.created_ms)})`, s.sequence)));
  $("#beside").onchange = () => {
    const other = others.find((s) => s.sequence === Number($("#beside").value));
    setSides([sides[0], ...(other ? [otherSide(shot, other, sequence.path)] : [])]);
  };
  asked.clear();
  number = frame;
  $("#viewer").showModal();
  setSides([newSide(snapshot, sequence)]);
  setPlaying(play);
}

const newSide = (snapshot, sequence) => ({ snapshot, sequence, screen: element("span.screen"), caption: element("figcaption") });

function otherSide(shot, snapshot, path) {
  const side = { ...newSide(snapshot), stand: { kind: "none", words: "looking at its frames…" } };
  get("frames", { dir: shot.dir, sequence: snapshot.sequence }).then(
    (report) => {
      side.sequence = sequencesOf(report, snapshot).find((s) => s.path === path);
      side.stand = !side.sequence && report.partial ? { kind: "none", words: "not among the frames that were checked" } : undefined;
    },
    (error) => (side.stand = { kind: "none", words: error.message }),
  ).then(() => sides.includes(side) && setSides(sides));
  return side;
}

function setSides(chosen) {
  sides = chosen;
  const sequences = sides.map((side) => side.sequence).filter(Boolean);
  Object.assign($("#scrub"), { min: Math.min(...sequences.map((s) => s.first)), max: Math.max(...sequences.map((s) => s.last)) });
  $("#screens").replaceChildren(...sides.map((side) => element("figure", null, side.screen, side.caption)));
  goTo(number);
}

const framesAt = (n) => sides.map((side) => side.stand ?? frameOf(side.sequence, n));
const pictureOf = (frame) => known(frame, "view") ?? asked.get(frame.id)?.failure;
const following = (n) => (n >= Number($("#scrub").max) ? Number($("#scrub").min) : n + 1);

function goTo(wanted) {
  number = Math.max($("#scrub").min, Math.min($("#scrub").max, wanted));
  $("#scrub").value = $("#frame-number").textContent = number;
  const frames = framesAt(number);
  const relation = frames[1]?.id && frames[0].id ? (frames[0].id === frames[1].id ? " · the same file" : " · a different file") : "";
  sides.forEach((side, i) => {
    show(side.screen, pictureOf(frames[i]));
    side.caption.replaceChildren(side.snapshot.name, element("span.dim", null, ` ${when(side.snapshot.created_ms)}${i > 0 ? relation : ""}`));
  });
  upcoming().forEach(request);
}

/** Returns the frames that are shown now and next. */
function upcoming() {
  const frames = [];
  for (let i = 0, n = number; i < readAhead; i++, n = following(n)) frames.push(...framesAt(n));
  return frames;
}

async function request(frame) {
  if (pictureOf(frame) || asked.has(frame.id)) return;
  asked.set(frame.id, {});
  const picture = await fetchPicture(frame, "view", () => $("#viewer").open && upcoming().some((f) => f.id === frame.id));
  if (picture && !known(frame, "view")) asked.set(frame.id, { failure: picture });
  else asked.delete(frame.id);
  if ($("#viewer").open && framesAt(number).some((f) => f.id === frame.id)) goTo(number);
}

function setPlaying(on) {
  if (on && !playing) requestAnimationFrame(tick);
  playing = on;
  dueAt = performance.now() + 1000 / framesPerSecond;
  $("#play").textContent = on ? "Pause" : "Play";
  $("#pace").textContent = `${framesPerSecond} frames a second`;
}

/** Playback waits for pictures and skips no frame, so the first pass is slow and every fault is seen. */
function tick(now) {
  if (!playing) return;
  requestAnimationFrame(tick);
  if (now < dueAt) return;
  const ready = [...framesAt(number), ...framesAt(following(number))].every(pictureOf);
  $("#pace").textContent = ready ? `${framesPerSecond} frames a second` : "Making pictures…";
  if (!ready) return;
  const interval = 1000 / framesPerSecond;
  dueAt = Math.max(dueAt, now - interval / 2) + interval;
  goTo(following(number));
}

function step(to) {
  setPlaying(false);
  goTo(to);
}

$("#play").onclick = () => setPlaying(!playing);
$("#scrub").oninput = () => step(Number($("#scrub").value));
$("#close-viewer").onclick = () => $("#viewer").close();
$("#viewer").onclose = () => setPlaying(false);
$("#viewer").onkeydown = (event) => {
  const by = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (by && !event.target.matches("input, select")) step(number + by);
};
