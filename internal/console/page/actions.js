// The buttons that change something.
import { $, element, note, post, toast } from "./kit.js";
import { ask } from "./dialog.js";
import { chosen, refreshHistory } from "./history.js";
import { askRollback } from "./rollback.js";
import { go, toShot } from "./route.js";
import { refreshShots } from "./shots.js";

// The polls report any failure of these.
const refresh = () => Promise.allSettled([refreshHistory(), refreshShots()]);

addEventListener("changed", refresh);

/** Takes one of the directory at a `path`. With `dir`, the server refuses if that is no longer there. */
async function takeSnapshot({ path, dir = "" }, name) {
  const taken = await post("snapshot", { path, dir, name });
  go(toShot(taken, taken.sequence));
  await refresh();
}

$("#take").onclick = () => {
  const { shot } = chosen;
  const path = element("input", { name: "path", value: shot?.path ?? "/", required: true });
  const name = element("input", { name: "name", placeholder: "The time, if left empty", autofocus: true });
  ask({
    title: "Take a snapshot",
    body: [element("label", null, "Directory, from the root of the file system", path), element("label", null, "Name", name)],
    verb: "Take snapshot",
    tone: "primary",
    act: () => takeSnapshot(path.value === shot?.path ? shot : { path: path.value.trim() }, name.value.trim()),
  });
};

$("#hold").onclick = () => {
  const { held, sequence, name, scheduled } = chosen.snapshot;
  const { dir, path } = chosen.shot;
  const change = () => post(held ? "release" : "hold", { dir, path, sequence }).then(refresh);
  if (!held) return change().catch((error) => toast(error.message));
  const risk = scheduled ? "Its schedule may then let it expire, which cannot be undone." : "It can then be deleted again.";
  ask({ title: `Release ${name}?`, body: [note(risk)], verb: "Release", tone: "danger", act: change });
};

$("#range").onclick = () => {
  const { dir, path, range: declared } = chosen.shot;
  const range = element("input", { name: "range", value: declared, placeholder: "1001-1096", autofocus: true });
  const take = element("input", { type: "checkbox", name: "take", checked: true });
  ask({
    title: `The frame range of ${path}`,
    body: [
      element("label", null, "The frames that each sequence must have, such as 1001-1096, 1001-1099x2 or 1,5,10-20. If empty, the range is inherited.", range),
      element("label.choice", null, take, "Take a snapshot now, since earlier ones keep the range that they had"),
    ],
    verb: "Set range",
    tone: "primary",
    act: async () => {
      await post("range", { dir, path, range: range.value.trim() || "inherit" });
      await (take.checked ? takeSnapshot({ path, dir }, "") : refresh());
    },
  });
};

$("#rollback").onclick = () => {
  const { shot, snapshot } = chosen;
  askRollback({ dir: shot.dir, entry: "", path: shot.path, sequence: snapshot.sequence, name: snapshot.name });
};
