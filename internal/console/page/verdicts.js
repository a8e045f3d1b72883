// The server decides each verdict, as it does for the command. These are only its words, for the list and in full.
export const verdicts = {
  safe: { tone: "good", brief: "Ready", full: "Safe to review" },
  unfinished: { tone: "bad", brief: "Not ready", full: "Not ready" },
  mixed: { tone: "bad", brief: "Mixed", full: "Not ready: mixed takes" },
  unknown_range: { tone: "unsure", brief: "No range", full: "Frame range unknown" },
  partly_checked: { tone: "unsure", brief: "Too large", full: "Only partly checked" },
  unchecked: { tone: "unsure", brief: "Unchecked", full: "Cannot be checked" },
  no_frames: { tone: "quiet", brief: "No frames", full: "Nothing to review" },
  outdated: { tone: "unsure", brief: "Outdated" },
};
