// What the list's filter means: a verdict, words of a path, or both, as in "sq10 not ready".
import { verdicts, wordsOf } from "./verdicts.js";

const isReady = (verdict) => wordsOf(verdict).tone === "good";
const isNotReady = (verdict) => Boolean(verdict) && !isReady(verdict);
const saying = (brief) => (verdict) => wordsOf(verdict).brief === brief;

// The first phrase that is found counts, so "not ready" comes before "ready".
const phrases = [
  ["not[ _-]*(ready|complete)|unready|incomplete", isNotReady],
  ["not[ _-]*safe|unsafe", (verdict) => Boolean(verdict) && verdict.kind !== "safe"],
  ["partly safe", saying(verdicts.partly_safe.brief)],
  ["ready", isReady],
  ["checking…?", saying("Checking…")],
  ["unknown", saying("Unknown")],
  ["mixed", saying(verdicts.mixed.brief)],
  ...Object.values(verdicts).map(({ brief }) => [brief, saying(brief)]),
].map(([words, test]) => ({ pattern: new RegExp(`(?<=^| )(${words})(?= |$)`, "i"), test }));

/** Returns the shots that match. If the text has a verdict, it also counts those that may yet turn out to match. */
export function applyFilter(text, shots) {
  const typed = text.trim().replace(/\s+/g, " ").toLowerCase();
  const phrase = phrases.find(({ pattern }) => pattern.test(typed));
  const words = typed.replace(phrase?.pattern ?? /^/, "").split(" ");
  const onPath = (shot) => words.every((word) => shot.path.toLowerCase().includes(word));
  const matches = (shot) => shot.path.toLowerCase().includes(typed) || (onPath(shot) && (phrase?.test(shot.verdict) ?? true));
  return {
    matching: shots.filter(matches),
    byVerdict: Boolean(phrase),
    pending: phrase ? shots.filter((shot) => !shot.verdict && onPath(shot) && !matches(shot)).length : 0,
    pathExists: shots.some(onPath),
  };
}
