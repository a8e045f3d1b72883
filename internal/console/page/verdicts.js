// The server decides each verdict, as it does for the command. These are only its words, for the list and in full.
export const verdicts = {
  safe: { tone: "good", brief: "Safe", full: "Safe to review" },
  unsafe: { tone: "bad", brief: "Not ready", full: "Not safe to review" },
  partly_safe: { tone: "unsure", brief: "Partly safe" },
  complete: { tone: "good", brief: "Complete", full: "Complete" },
  unfinished: { tone: "bad", brief: "Not ready", full: "Not ready" },
  mixed: { tone: "bad", brief: "Written again", full: "Frames were written again, and may be of several takes" },
  unknown_range: { tone: "unsure", brief: "No range", full: "Frame range unknown" },
  partly_checked: { tone: "unsure", brief: "Too large", full: "Only partly checked" },
  unchecked: { tone: "unsure", brief: "Unchecked", full: "Cannot be checked" },
  no_frames: { tone: "quiet", brief: "No frames", full: "Nothing to review" },
  outdated: { tone: "unsure", brief: "Outdated" },
  changed: { tone: "unsure", brief: "Changed" },
  ambiguous: { tone: "unsure", brief: "Ambiguous" },
  no_snapshot: { tone: "unsure", brief: "No snapshot" },
};

/** Returns the words for a row's verdict, which may be unknown so far, or be that of a check that has failed. */
export const wordsOf = (verdict) => (verdict ? (verdicts[verdict.kind] ?? { tone: "unsure", brief: "Unknown" }) : { tone: "quiet", brief: "Checking…" });
