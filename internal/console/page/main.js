import { $, poll, takeToken } from "./kit.js";
import { refreshHealth, refreshSaves } from "./cluster.js";
import { showOutcome } from "./rollback.js";
import { refreshShots } from "./shots.js";

const views = ["shots", "cluster"];
for (const chosen of views) {
  $(`#tab-${chosen}`).onclick = () => {
    for (const view of views) {
      $(`#${view}`).hidden = view !== chosen;
      $(`#tab-${view}`).ariaPressed = view === chosen;
    }
  };
}

takeToken();
showOutcome();
addEventListener("hashchange", takeToken);
poll(3000, refreshShots);
poll(3000, refreshHealth);
poll(2000, refreshSaves);
