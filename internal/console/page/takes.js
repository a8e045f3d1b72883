// A shot's takes: how far they are now, and the verdict on them in a snapshot.
import { $, clock, count, element, get, note, sleep } from "./kit.js";
import { copyable } from "./strips.js";

const liveEvery = 3000;
const maxProblems = 20;

function takeBox({ name, shot, frames, fixes, void: whyVoid, files, accepted, by_hand: byHand, problems, requeue, outdated, unchecked }, label) {
  const progress = whyVoid ?? `${accepted.toLocaleString("en")} of ${count(files, "file")} accepted${byHand ? `, ${byHand} by hand` : ""}`;
  const problem = (p) => element("p.says-open.small", null, `${p.output} ${p.frames}: ${p.fault}`);
  return element("div.take", null,
    element("div.heading", null,
      element("strong", null, name),
      element("span.dim.grow", null, [shot && `of ${shot}`, `frames ${frames}`, fixes && `fixes ${fixes}`, progress].filter(Boolean).join(" · ")),
      whyVoid ? "" : element("progress", { max: files, value: accepted, ariaLabel: "Accepted" })),
    ...problems.slice(0, maxProblems).map(problem),
    problems.length > maxProblems ? note(`And ${count(problems.length - maxProblems, "more line")}.`) : "",
    ...[unchecked, outdated].filter(Boolean).map((fault) => element("p.says-missing", null, `But ${fault}.`)),
    requeue ? copyable(label, requeue) : "");
}

/** Returns what the verdict on a snapshot rests on. */
export const reviewLines = ({ takes, faults = [], left_out: leftOut = [] }) => [
  ...takes.map((status) => takeBox(status, "Not accepted then")),
  ...faults.map((fault) => element("p.says-missing", null, `But ${fault}.`)),
  ...leftOut.map((name) => note(`Left out: take ${name}, which has other outputs.`)),
  element("p.dim.small", null, "The verdict goes by the takes. Below are the files, whether or not they were accepted."),
];

let followed = "";

/** Keeps the live takes of a directory in view, until it is called for another or for none. */
export async function followTakes(shot) {
  const args = shot?.has_takes ? { dir: shot.dir, path: shot.path } : null;
  if (followed === JSON.stringify(args)) return;
  followed = JSON.stringify(args);
  const [lines, time] = [element("div", null, element("progress", { ariaLabel: "Loading" })), element("p.dim.small")];
  $("#takes").hidden = !args;
  $("#takes > div").replaceChildren(lines, time);
  for (let shown; args && lines.isConnected; ) {
    const began = Date.now();
    const answer = await get("takes", args).catch((error) => ({ error: error.message }));
    if (answer.error) lines.replaceChildren(element("p.error", null, answer.error));
    else if (JSON.stringify(answer) !== shown) lines.replaceChildren(...(answer.takes?.map((status) => takeBox(status, "Not accepted yet")) ?? [note("It has none that is not cancelled.")]));
    shown = JSON.stringify(answer);
    time.textContent = answer.error ? "" : `As of ${clock(began)}`;
    await sleep(Math.max(liveEvery, 4 * (Date.now() - began)));
    while (lines.isConnected && (document.hidden || !lines.checkVisibility())) await sleep(250);
  }
}
