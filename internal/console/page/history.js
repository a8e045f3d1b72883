// The chosen directory: the way to it, its subdirectories, and the snapshots that hold it.
import { $, element, getPromptly, note, patch, when } from "./kit.js";
import { amend, here, leadingTo, toShot } from "./route.js";
import { drawShots, kindOf, pathOf } from "./shots.js";
import { showNoSnapshot, showSnapshot } from "./snapshot.js";
import { followTakes } from "./takes.js";

/** What is shown. Either may be unset. */
export const chosen = { shot: undefined, snapshot: undefined };

let fetched = ""; // The view for which the shot was fetched.
let asked = 0;

const viewKey = () => JSON.stringify([here().shot, here().dir]);

export async function refreshHistory() {
  const [mine, key, { shot: path, dir = "" }] = [++asked, viewKey(), here()];
  if (!path) return;
  const answer = await getPromptly("history", { path, dir }).catch((error) => ({ error }));
  if (mine !== asked || key !== viewKey()) return; // The address changes a little before the page hears of it.
  if (answer.error) return clear(`${path}: ${answer.error.message}`);
  [chosen.shot, fetched] = [answer, key];
  draw();
}

function clear(why) {
  chosen.shot = chosen.snapshot = undefined;
  fetched = "";
  $("#history").hidden = true;
  followTakes();
  showNoSnapshot(why);
}

/** Follows the address. A snapshot that is not in the list may be new, so the server is asked first. */
export function showHistory() {
  if (fetched === viewKey() && chosen.shot.snapshots.some((s) => String(s.sequence) === here().snapshot)) {
    asked++; // An answer that is on its way may be for another view.
    return draw();
  }
  if (fetched !== viewKey()) {
    followTakes();
    showNoSnapshot("");
  }
  return refreshHistory();
}

function draw() {
  const { shot, snapshot: before } = chosen;
  const wanted = here().snapshot;
  const newest = shot.snapshots.findLast((s) => !s.undo) ?? shot.snapshots.at(-1);
  const snapshot = (chosen.snapshot = wanted ? shot.snapshots.find((s) => String(s.sequence) === wanted) : newest);
  if (snapshot && !wanted) {
    amend({ snapshot: snapshot.sequence });
    drawShots();
  }
  document.title = `${shot.path} · realmfs`;
  $("#history").hidden = false;
  followTakes(shot);
  const hadFocus = $("#history").contains(document.activeElement);
  patch($("#shot-path"), crumbs(shot.path));
  patch($("#subdirs"), shot.subdirs.map((name) => element("a.chip", { key: name, ...leadingTo(toShot({ path: `${shot.path.replace(/\/$/, "")}/${name}` })) }, `${name}/`)));
  patch($("#snapshots"), shot.snapshots.length > 0 ? shot.snapshots.toReversed().map(line) : [note("No snapshot holds it.")]);
  if (hadFocus && !$("#history").contains(document.activeElement)) $("#shot-path a:last-child").focus();
  if (!snapshot) return showNoSnapshot(wanted ? "The snapshot of this link has been deleted, or does not hold this directory. Choose another." : "");
  if (snapshot.sequence !== before?.sequence) $("#snapshots .chosen").scrollIntoView({ block: "nearest" });
  showSnapshot(shot, snapshot);
}

function crumbs(path) {
  const names = path.split("/").filter(Boolean);
  const crumb = (to, text) => element("a", { key: to, ...leadingTo(toShot({ path: to, dir: to === path && chosen.shot.dir })) }, text);
  return [crumb("/", "/"), ...names.map((name, i) => crumb(`/${names.slice(0, i + 1).join("/")}`, i < names.length - 1 ? `${name}/` : name))];
}

function line(s) {
  const { shot, snapshot } = chosen;
  const owner = s.dir === shot.dir ? "" : ` of ${pathOf(s.dir)?.replace(/.*\/(?=.)/s, "") ?? "an ancestor"}`;
  return element(s === snapshot ? "a.chosen" : "a", { key: s.sequence, title: s.name, ...leadingTo(toShot(shot, s.sequence)) },
    element(`i.${kindOf(s)}`), element("span.grow", null, s.name, element("span.dim", null, owner)), element("span.dim", null, when(s.created_ms)));
}
