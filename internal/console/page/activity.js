// How long saves take, and who is busy.
import { $, bytes, count, duration, element, get, redraw, shotLink, tableRows } from "./kit.js";

export async function refreshTop() {
  if ($("#activity").hidden) return;
  const { total, sessions, active_sessions: active, clients, dirs } = await get("top", { by: $("#rank").value });
  const calls = (r) => r.calls_per_second.toLocaleString("en", { maximumFractionDigits: r.calls_per_second < 10 ? 1 : 0 });
  const flow = (n) => bytes(Math.round(n));
  const rates = (r) => [calls(r), flow(r.read_bytes_per_second), flow(r.written_bytes_per_second)];
  const heads = ["Calls/s", "Read/s", "Written/s"];
  const [asked, read, written] = rates(total);
  $("#load").textContent = `${active.toLocaleString("en")} of ${count(sessions, "client")} active · each second ${asked} calls, ${read} read, ${written} written`;
  if ($("#activity table :active")) return; // A link that is drawn anew between press and release gets no click.
  const client = (c) => element("span", { title: `Session ${c.session}: ${c.name}\nBusiest in ${c.busiest_dir || "?"}` }, c.name || `Session ${c.session}`);
  redraw($("#busy-clients"), clients, () => tableRows(["Client", ...heads], clients.map((c) => [client(c), ...rates(c)])));
  redraw($("#busy-dirs"), dirs, () => tableRows(["Directory", "Clients", ...heads], dirs.map((d) => [shotLink(d.path), d.clients, ...rates(d)])));
}

$("#rank").onchange = refreshTop;

export async function refreshSaves() {
  const { windows, all } = await get("saves");
  $("#saves-brief").textContent = all.saves === 0 ? "No saves in the last 3 minutes" :
    `${count(all.saves, "save")} in 3 minutes · median ${duration(all.p50_ms)} · p99 ${duration(all.p99_ms)}`;
  drawChart(windows);
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

function drawChart(windows) {
  const [left, right, top, bottom] = [60, 1195, 10, 165];
  const highest = Math.max(1, ...windows.map((w) => w.p99_ms));
  const decade = 10 ** Math.floor(Math.log10(highest));
  const ceiling = decade * [2, 4, 6, 10].find((step) => step * decade >= highest);
  const x = (i) => left + ((right - left) * i) / (windows.length - 1);
  const y = (ms) => bottom - ((bottom - top) * ms) / ceiling;
  // A window without saves breaks the line, and one on its own is a dot.
  const line = (name) => shape("path", {
    class: name,
    d: windows.map((w, i) => (w.saves ? `${windows[i - 1]?.saves ? "L" : "M"}${x(i)} ${y(w[`${name}_ms`])}h0` : "")).join(""),
  });
  $("#chart").replaceChildren(
    ...[0, ceiling / 2, ceiling].flatMap((ms) => [
      shape("line", { x1: left, x2: right, y1: y(ms), y2: y(ms) }),
      shape("text", { x: left - 8, y: y(ms) + 4, "text-anchor": "end" }, ms ? duration(ms) : "0"),
    ]),
    shape("text", { x: left, y: bottom + 20 }, "3 minutes ago"),
    shape("text", { x: right, y: bottom + 20, "text-anchor": "end" }, "now"),
    line("p99"), line("p50"));
}
