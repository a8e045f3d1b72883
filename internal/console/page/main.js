import { $, address, poll, setAddress, takeToken } from "./kit.js";
import { refreshSaves, refreshTop } from "./activity.js";
import { explain, refreshCapacity, refreshHealth, showCostliest } from "./cluster.js";
import { followAddress, refreshShots } from "./shots.js";

// What each view fetches at once when it is opened. If that fails, its poll says why.
const views = {
  shots: [refreshShots],
  activity: [refreshTop],
  cluster: [refreshCapacity, showCostliest],
};

function showView(chosen) {
  for (const view of Object.keys(views)) {
    $(`#${view}`).hidden = view !== chosen;
    $(`#tab-${view}`).ariaPressed = view === chosen;
  }
  Promise.allSettled(views[chosen].map((refresh) => refresh()));
}

function open(view) {
  setAddress({ view: view === "shots" ? "" : view }, true);
  showView(view);
}

function showAddress() {
  takeToken();
  followAddress();
  showView(Object.hasOwn(views, address().view) ? address().view : "shots");
}

for (const view of Object.keys(views)) $(`#tab-${view}`).onclick = () => open(view);
$("#health-brief").onclick = () => {
  open("cluster");
  explain();
};

addEventListener("hashchange", showAddress);
showAddress();
poll(3000, refreshShots);
poll(3000, refreshHealth);
poll(3000, refreshCapacity);
poll(2000, refreshSaves);
poll(2000, refreshTop);
