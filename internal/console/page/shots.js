// The list of shots, each with its verdict and its snapshots on a timeline.
import { $, clock, count, element, getPromptly, note, patch, pathLabel, when } from "./kit.js";
import { applyFilter } from "./filter.js";
import { amend, here, leadingTo, link, toShot } from "./route.js";
import { wordsOf } from "./verdicts.js";

// However many snapshots there are, the timeline draws so many rows, and so many marks in each.
const maxRows = 300;
const columns = 40;

let shots; // Unset until the first answer.
let more = false;
let searching = false;
let asked = 0;

export const kindOf = (s) => (s.held ? "held" : s.scheduled ? "scheduled" : "manual");
const ranks = { scheduled: 0, manual: 1, held: 2 };

export const pathOf = (dir) => shots?.find((s) => s.dir === dir)?.path;

export async function refreshShots() {
  const mine = ++asked;
  const answer = await getPromptly("shots").catch((error) => {
    for (const shot of shots ?? []) shot.verdict = { why: error.message }; // It may have a newer snapshot by now.
    drawShots();
    throw error;
  });
  if (mine !== asked) return;
  ({ shots, more, searching } = answer);
  if (!here().shot && shots.length > 0) {
    const first = shots.find((s, i) => !shots[i + 1] || !isAbove(s, shots[i + 1])); // A whole show would be slow to check.
    location.replace(link(toShot(first)));
  }
  drawShots();
}

const isAbove = (upper, lower) => lower.path.startsWith(upper.path === "/" ? "/" : `${upper.path}/`);

export function drawShots() {
  if (!shots) return;
  const { matching, byVerdict, pending, pathExists } = applyFilter($("#filter").value, shots);
  const owners = shots.filter((s) => s.snapshots.length > 0);
  const inherited = (shot) => owners.filter((o) => isAbove(o, shot)).flatMap((o) => o.snapshots).filter((s) => s.sequence >= shot.first_held);
  const shown = matching.slice(0, maxRows).map((shot) => ({ ...shot, marks: shot.first_held ? inherited(shot) : shot.snapshots }));
  const times = shown.flatMap((s) => s.marks).map((s) => s.created_ms);
  const end = times.reduce((a, b) => Math.max(a, b), Date.now());
  const start = $("#span").value ? end - $("#span").value * 3600e3 : times.reduce((a, b) => Math.min(a, b), end - 10e3);

  $("#census").textContent = `${count(matching.length, "shot")}, ${count(matching.flatMap((s) => s.snapshots).length, "snapshot")}`;
  $("#axis span").textContent = (end - start < 12 * 3600e3 ? clock : when)(start);
  $("#axis").hidden = matching.length === 0;
  const rows = shown.map((s) => row(s, start, end));
  if (matching.length > maxRows) rows.push(note(`Filter to see the other ${count(matching.length - maxRows, "shot")}.`));
  if (rows.length === 0) rows.push(note(whyEmpty(pathExists, pending > 0)));
  if (more) rows.push(note("There are too many directories to search the deepest, so shots may be missing here. Open a parent to reach them."));
  const unsettled = [
    pending > 0 && `${count(pending, "shot")} ${pending === 1 ? "is" : "are"} still being checked.`,
    byVerdict && searching && "The search for shots is still going on.",
  ];
  $("#pending").textContent = unsettled.filter(Boolean).join(" ");
  $("#pending").hidden = !$("#pending").textContent;
  patch($("#rows"), rows);
}

function whyEmpty(pathExists, pending) {
  if (pending || searching) return "None so far.";
  if (shots.length === 0) return "There are no shots, and no snapshots. Take the first.";
  return pathExists ? "No shot has that verdict." : "No shot has that in its path, and it is no verdict such as “not ready”.";
}

function row(shot, start, end) {
  const chosen = shot.path === here().shot;
  const current = chosen && Number(here().snapshot);
  // Of the snapshots that fall on one spot, the one that matters most is drawn.
  const spots = new Map();
  const rank = (s) => (s.sequence === current ? 3 : ranks[kindOf(s)]);
  for (const s of shot.marks) {
    const column = Math.round(((s.created_ms - start) / (end - start)) * columns);
    if (column >= 0 && (!spots.has(column) || rank(s) >= rank(spots.get(column)))) spots.set(column, s);
  }
  const marks = [...spots].map(([column, s]) =>
    element("a", { key: s.sequence, ...leadingTo(toShot(shot, s.sequence)), tabIndex: -1, title: `${s.name}\n${when(s.created_ms)}`, style: { left: `${(100 * column) / columns}%` } },
      element(`i.${kindOf(s)}${s.sequence === current ? ".chosen" : ""}`)));
  const { tone, brief } = wordsOf(shot.verdict);
  return element(chosen ? "div.row.chosen" : "div.row", { key: shot.dir },
    element("a", { title: shot.path, ...leadingTo(toShot(shot)) }, pathLabel(shot.path), element(`span.pill.${tone}`, { title: shot.verdict?.why ?? "" }, brief)),
    element(shot.first_held ? "div.track.inherited" : "div.track", null, ...marks));
}

$("#filter").oninput = $("#span").onchange = () => {
  amend({ filter: $("#filter").value, hours: $("#span").value });
  drawShots();
};
