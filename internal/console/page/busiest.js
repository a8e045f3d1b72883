// The busiest clients and directories.
import { $, bytes, count, element, getPromptly, patch, pathLabel } from "./kit.js";

const rates = (work) => [
  work.calls_per_second.toLocaleString("en", { maximumFractionDigits: work.calls_per_second < 10 ? 1 : 0 }),
  bytes(Math.round(work.read_bytes_per_second)),
  bytes(Math.round(work.written_bytes_per_second)),
];

const row = (tag, cells) => element("tr", null, ...cells.map((cell) => element(tag, null, cell)));

function drawTable(selector, title, all, nameOf) {
  const rows = all.map((work) => row("td", [pathLabel(nameOf(work)), ...rates(work)]));
  patch($(selector), rows.length === 0 ? [] : [row("th", [title, "Calls/s", "Read/s", "Written/s"]), ...rows]);
}

function draw(brief, clients, dirs) {
  $("#busiest-brief").textContent = brief;
  drawTable("#busiest-clients", "Client", clients, (client) => client.name || `Session ${client.session}`);
  drawTable("#busiest-dirs", "Directory", dirs, (dir) => dir.path);
}

export async function refreshBusiest() {
  if ($("#cluster").hidden) return;
  const { sessions, active_sessions: active, clients, dirs } = await getPromptly("top", { by: $("#rank").value }).catch((error) => {
    draw("", [], []);
    throw error;
  });
  draw(`${active.toLocaleString("en")} of ${count(sessions, "client")} active in the last few seconds`, clients, dirs);
}
