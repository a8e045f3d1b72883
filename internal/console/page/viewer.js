// Plays a sequence. The address says which, and at which frame it stands if it is paused.
import { $, get, pathLabel, when } from "./kit.js";
import { fetchPicture, frameOf, indexOf, known, lengthOf, numberAt, show } from "./pictures.js";
import { amend, here } from "./route.js";

const framesPerSecond = 24;
const interval = 1000 / framesPerSecond;
const readAhead = 16;
const standFor = 150;

let offered = []; // The sequences of the snapshot that is shown.
let sequence;
let index = 0; // Among the frames of its range.
let playing = 0; // The request for the next tick.
let dueAt = 0;
const asked = new Map(); // The pictures that are on their way, or whose fetch has failed, by id.

export function offerToViewer(sequences) {
  offered = sequences;
  followViewerLink();
}

export function followViewerLink() {
  const { play, frame } = here();
  const before = sequence;
  sequence = offered.find((s) => s.path === play);
  if (!sequence) {
    setPlaying(false);
    return $("#viewer").close();
  }
  if ($("#viewer").open && before?.path === play && frame === undefined) return;
  asked.clear();
  $("#viewer h2").replaceChildren(pathLabel(sequence.path));
  $("#viewed").textContent = sequence.snapshot.name;
  $("#scrub").max = lengthOf(sequence) - 1;
  $("#viewer").showModal();
  goTo(frame === undefined ? 0 : indexOf(sequence, Number(frame) || 0));
  setPlaying(frame === undefined);
}

const frameAt = (i) => frameOf(sequence, numberAt(sequence, i % lengthOf(sequence)));
const pictureOf = (frame) => known(frame, "view") ?? asked.get(frame.id)?.failure;
const upcoming = () => (sequence ? Array.from({ length: readAhead }, (_, i) => frameAt(index + i)) : []);

function goTo(wanted) {
  $("#scrub").value = index = Math.max(0, Math.min(lengthOf(sequence) - 1, wanted));
  $("#scrub").ariaValueText = $("#frame-number").textContent = numberAt(sequence, index);
  $("#remark").textContent = frameAt(index).remark ?? "";
  show($("#screen"), pictureOf(frameAt(index)));
  upcoming().forEach(request);
  showWriter();
}

let described; // The frame that the line about the writer is for.

/** Says who wrote the frame at which the viewer stands, once it has stood there for a moment. */
function showWriter() {
  const ino = playing ? undefined : sequence?.files[numberAt(sequence, index)];
  const key = ino && `${sequence.snapshot.sequence}.${ino}`;
  if (key === described) return;
  described = key;
  $("#writer").textContent = "";
  if (!key) return;
  const args = { ...sequence.shown, ino };
  setTimeout(async () => {
    if (described !== key) return;
    const text = await get("who", args).then(describeWriter, (error) => error.message);
    if (described === key) $("#writer").textContent = text;
  }, standFor);
}

function describeWriter({ host, user, take, modified_ms: modified }) {
  if (!host) return `Modified ${when(modified)}. Its writer was not recorded.`;
  return `Written ${user && `by ${user} `}on ${host}, ${take ? `for take ${take}` : "outside any take"}. Modified ${when(modified)}.`;
}

async function request(frame) {
  if (pictureOf(frame) || asked.has(frame.id)) return;
  asked.set(frame.id, {});
  const picture = await fetchPicture(frame, "view", () => upcoming().some((f) => f.id === frame.id));
  if (picture && !known(frame, "view")) asked.set(frame.id, { failure: picture });
  else asked.delete(frame.id);
  if (sequence && frameAt(index).id === frame.id) goTo(index);
}

function setPlaying(on) {
  cancelAnimationFrame(playing);
  playing = on ? requestAnimationFrame(tick) : 0;
  dueAt = performance.now() + interval;
  $("#play").textContent = on ? "Pause" : "Play";
  $("#pace").textContent = "";
  showWriter();
}

/** Playback waits for pictures and skips no frame, so the first pass is slow and every fault is seen. */
function tick(now) {
  playing = requestAnimationFrame(tick);
  if (now < dueAt) return;
  const ready = [frameAt(index), frameAt(index + 1)].every(pictureOf);
  $("#pace").textContent = ready ? `${framesPerSecond} frames a second` : "Making pictures…";
  if (!ready) return;
  dueAt = Math.max(dueAt, now - interval / 2) + interval;
  goTo((index + 1) % lengthOf(sequence));
}

const noteFrame = () => amend({ frame: playing ? "" : numberAt(sequence, index) });

function step(to) {
  setPlaying(false);
  goTo(to);
}

$("#play").onclick = () => {
  setPlaying(!playing);
  noteFrame();
};
$("#scrub").oninput = () => step(Number($("#scrub").value));
$("#scrub").onchange = $("#viewer").onkeyup = () => void (sequence && noteFrame());
$("#viewer").onkeydown = (event) => {
  const by = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (by && !event.target.matches("input")) step(index + by);
};
$("#close-viewer").onclick = () => $("#viewer").close();
$("#viewer").onclose = () => {
  if (!sequence || $("#viewer").open) return; // It has only followed the address.
  amend({ play: "", frame: "" });
  followViewerLink();
};
