// The size of a directory, and its largest subdirectories.
import { $, bytes, element, getPromptly, patch, pathLabel } from "./kit.js";
import { here, leadingTo } from "./route.js";

const chosen = () => `/${(here().space ?? "").split("/").filter(Boolean).join("/")}`;

const linkTo = (path, label) => element("a", leadingTo({ space: path === "/" ? "" : path }), label);

function row(key, label, size, total) {
  const share = element("progress", { max: total?.stored_bytes || 1, value: size?.stored_bytes ?? 0, ariaLabel: "Share" });
  const figures = total ? [share, bytes(size.stored_bytes), bytes(size.bytes), size.files.toLocaleString("en")] : ["", "", "", ""];
  return element("tr", { key }, ...[label, ...figures].map((cell) => element("td", null, cell)));
}

function drawTable(path, { total, subdirectories }) {
  const heading = element("tr", null, ...["Directory", "", "Stored", "Size", "Files"].map((title) => element("th", null, title)));
  const rows = subdirectories.map((dir) => row(dir.name, linkTo(`${path.replace(/\/$/, "")}/${dir.name}`, pathLabel(dir.name)), dir, total));
  patch($("#space-dirs"), [heading, ...rows, ...(total ? [row("/", "In all", total, total)] : [])]);
}

function remarkOn({ total, subdirectories, count, more }) {
  if (!total) return "This console's credential has only parts of this directory. Choose one.";
  return count > subdirectories.length ? `The largest ${subdirectories.length} of ${more ? "the first " : ""}${count.toLocaleString("en")}` : "";
}

export async function refreshSpace() {
  if ($("#cluster").hidden) return;
  const path = chosen();
  const answer = await getPromptly("space", { path }).catch((error) => ({ error }));
  if (path !== chosen()) return;
  patch($("#space-path"), [pathLabel(path)]);
  patch($("#space-up"), path === "/" ? [] : [linkTo(path.replace(/\/[^/]*$/, "") || "/", "Up")]);
  $("#space-remark").textContent = answer.error?.message ?? remarkOn(answer);
  if (answer.error) patch($("#space-dirs"), []);
  else drawTable(path, answer);
}
