// Rolling back: the question, and afterwards the outcome with its undo.
import { $, element, note, post } from "./kit.js";
import { followChanges } from "./changes.js";
import { ask } from "./dialog.js";

const verbs = { added: "remove", changed: "revert", removed: "restore", renamed: "undo" };
const [outcomeLost, treeChanged] = [410, 412];

// The latest rollback outlasts a reload. It is noted before it is sent, and has an outcome once that is known.
const latest = () => JSON.parse(sessionStorage.getItem("rollback"));

function setLatest(rollback) {
  sessionStorage.setItem("rollback", JSON.stringify(rollback));
  showOutcome();
}

const newID = () => `console/${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;

const labelOf = ({ path, entry }) => (entry ? `${path.replace(/\/$/, "")}/${entry}` : path);

/**
 * Asks whether to roll back to the snapshot with a `sequence` and a `name`: the directory `dir` at `path`, or an `entry` below that.
 * The server refuses if the directory has left its path, or if the entry has another `occupant` than was first shown.
 */
export function askRollback({ dir, entry, path, sequence, name, occupant = "" }) {
  const before = latest();
  // Whoever tries again after an open outcome must get that outcome, and not a second rollback.
  let undecided = before && !before.outcome && before.dir === dir && before.entry === entry && before.sequence === sequence;
  const rollback = { dir, entry, path, sequence, name, id: undecided ? before.id : newID() };
  const preview = element("div.preview");
  const regardless = element("input", { type: "checkbox", name: "regardless" });
  const offer = element("label.choice", { hidden: true }, regardless, "A render is still running: also take back whatever it saves from now on");
  // The list may change under the user's hand, so a press confirms the one that the question was asked about.
  let asked, shown;

  async function act() {
    setLatest(rollback);
    try {
      const outcome = await post("rollback", { dir, path, entry, occupant, sequence, id: rollback.id, fingerprint: regardless.checked ? "" : asked });
      setLatest({ ...rollback, outcome });
      dispatchEvent(new Event("changed"));
    } catch (error) {
      // Any other refusal says nothing about an earlier attempt.
      undecided = error.undecided || (undecided && ![outcomeLost, treeChanged].includes(error.status));
      if (!undecided) setLatest(before?.id === rollback.id ? null : before);
      if (error.undecided) error.message += " It is not known whether it was rolled back. Trying again is safe: that finds out, and rolls back only once.";
      if (error.status === treeChanged) askAgain();
      throw error;
    }
  }

  function showPreview() {
    asked = "00"; // No tree has this, so until there is a list a press can only find out about an earlier attempt.
    shown = false;
    const args = { dir, path, entry, occupant, sequence, preview: true };
    const onAnswer = (diff) => {
      if (shown || diff.error) return;
      [asked, shown, submit.disabled] = [diff.fingerprint, true, false];
      occupant = args.occupant = diff.occupant;
    };
    followChanges(preview, args, { verbs, onAnswer, isWanted: () => $("#dialog").open });
  }

  function askAgain() {
    offer.hidden = false;
    showPreview();
  }

  const submit = ask({
    title: `Roll ${labelOf(rollback)} back to ${name}?`,
    body: [note("The present state is snapshotted first, so this can be undone. Programs that are writing there get an error."), preview, offer],
    verb: "Roll back",
    tone: "danger",
    act,
  });
  submit.disabled = !undecided; // Until it has shown what it will do.
  showPreview();
}

export function showOutcome() {
  const rollback = latest();
  $("#outcome").hidden = !rollback;
  if (!rollback) return;
  const [path, { name, outcome }] = [labelOf(rollback), rollback];
  $("#outcome").className = outcome ? "" : "unsure";
  $("#outcome span").textContent = !outcome ? `It is not known yet whether ${path} was rolled back to ${name}.` :
    `${path} ${outcome.repeated ? "had already been" : "was"} rolled back to ${name}. What it held before is in ${outcome.undo_name}.`;
  $("#undo").textContent = outcome ? "Undo…" : "Try again…";
  $("#undo").onclick = () => askRollback(outcome ? { ...rollback, sequence: outcome.undo, name: outcome.undo_name, occupant: outcome.occupant } : rollback);
}

$("#dismiss").onclick = () => setLatest(null);
