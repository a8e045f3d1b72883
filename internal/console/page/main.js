import { $, poll } from "./kit.js";
import { refreshBusiest } from "./busiest.js";
import { describeStore, refreshHealth, refreshSaves } from "./cluster.js";
import { refreshHistory, showHistory } from "./history.js";
import { showOutcome } from "./rollback.js";
import { here, leadingTo, takeToken } from "./route.js";
import { drawShots, refreshShots } from "./shots.js";
import { refreshSpace } from "./space.js";
import { followViewerLink } from "./viewer.js";
import "./actions.js";

const views = ["shots", "cluster"];

function showView() {
  takeToken();
  for (const view of views) {
    const chosen = (view === "cluster") === (here().view === "cluster");
    $(`#${view}`).hidden = !chosen;
    $(`#tab-${view}`).ariaCurrent = chosen ? "page" : null;
  }
  $("#filter").value = here().filter ?? "";
  $("#span").value = here().hours ?? "";
}

for (const view of views) Object.assign($(`#tab-${view}`).dataset, leadingTo({ view: view === "cluster" && view }).dataset);

addEventListener("hashchange", () => {
  showView();
  drawShots();
  showHistory();
  followViewerLink();
  describeStore();
  refreshSpace();
});

showView();
showOutcome();
poll(3000, refreshShots);
poll(3000, refreshHistory);
poll(3000, refreshHealth);
poll(2000, refreshSaves);
poll(1000, refreshBusiest);
poll(5000, refreshSpace);
