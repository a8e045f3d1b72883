// What differs between a snapshot and another, or the live tree.
import { clock, count, element, get, note, sleep } from "./kit.js";

const liveEvery = 2000;
const maxOpen = 10;

/** Returns a diff's lines. Verbs, if given, say what will be done about each kind, and `restore` brings back a directory. */
export function diffLines(diff, { verbs, restore } = {}) {
  const lines = diff.lines.map(({ kind, text, count: n, noun, entry }) =>
    element("div.change", null,
      element(verbs ? "span.verb" : `span.${kind}`, null, verbs?.[kind] ?? kind),
      element("code", null, text),
      element("span.dim", null, n > 1 ? count(n, noun) : ""),
      entry && restore ? element("button", { onclick: () => restore(entry) }, "Restore…") : ""));
  if (diff.left_out > 0) {
    const totals = Object.entries(diff.totals).map(([kind, n]) => verbs ? `${n} to ${verbs[kind]}` : `${n} ${kind}`).join(", ");
    lines.unshift(note(`${totals} in all. These are the first lines; “realmfs snapshot diff” lists the rest.`));
  }
  const open = diff.writing.files ?? [];
  if (open.length > 0) {
    const names = open.slice(0, maxOpen).join(", ") + (open.length > maxOpen ? ", and more" : "");
    lines.unshift(element("p.says-open", null, `Being written now, and to be taken back too: ${names}`));
  }
  if (diff.writing.partial) lines.unshift(note("This tree is too large to find all the files that are being written."));
  return lines.length > 0 ? lines : [note("Nothing has changed.")];
}

/**
 * Keeps an element filled with the changes since a snapshot, for as long as they are wanted. It says
 * when it last looked, since a large diff is repeated less often, and a hidden page repeats none.
 */
export async function followChanges(target, args, { isWanted, onAnswer, ...wording }) {
  const [lines, time] = [element("div", null, element("progress", { ariaLabel: "Loading" })), element("p.dim.small")];
  target.replaceChildren(lines, time);
  let shown;
  do {
    const began = Date.now();
    const diff = await get("diff", args).catch((error) => ({ error }));
    if (!lines.isConnected) return;
    if (diff.error) lines.replaceChildren(element("p.error", null, diff.error.message));
    else if (JSON.stringify(diff) !== shown) lines.replaceChildren(...diffLines(diff, wording));
    shown = JSON.stringify(diff);
    time.textContent = diff.error ? "" : `As of ${clock(began)}. What a program is still writing may not be listed yet.`;
    onAnswer(diff);
    await sleep(Math.max(liveEvery, diff.error ? 0 : 4 * (Date.now() - began)));
    while (lines.isConnected && (document.hidden || !isWanted())) await sleep(250);
  } while (lines.isConnected);
}
