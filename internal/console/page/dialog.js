// The dialog that asks before a change.
import { $, element } from "./kit.js";

const dialog = $("#dialog");
const submit = dialog.querySelector("[type=submit]");
const cancel = dialog.querySelector(".cancel");
const failure = dialog.querySelector("form > .error");

cancel.onclick = () => dialog.close();

// A change that has been sent cannot be called off, so nothing may look as if it did that.
dialog.addEventListener("cancel", (event) => cancel.disabled && event.preventDefault());
dialog.addEventListener("close", () => cancel.disabled && dialog.showModal()); // Browsers let a second Escape through.

// A double click, or a key that is held down, must not answer a second question before it has been read.
submit.addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
dialog.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault());

/** Asks before acting, and returns the button. The dialog stays open if the action fails, and says why. */
export function ask({ title, body, verb, tone, act }) {
  dialog.querySelector("h2").textContent = title;
  dialog.querySelector(".body").replaceChildren(...body);
  Object.assign(submit, { textContent: verb, className: tone, disabled: false });
  cancel.textContent = "Cancel";
  failure.textContent = "";
  dialog.querySelector("form").onsubmit = async (event) => {
    event.preventDefault();
    if (cancel.disabled) return;
    setWorking(true);
    failure.replaceChildren(element("progress", { ariaLabel: "Working" }), element("span.dim", null, " This has been sent, and cannot be cancelled."));
    const error = await act().then(() => null, (thrown) => thrown);
    setWorking(false);
    if (!error) return dialog.close();
    failure.textContent = error.message;
    if (error.undecided) cancel.textContent = "Close";
  };
  dialog.showModal();
  return submit;
}

function setWorking(working) {
  cancel.disabled = working;
  submit.ariaDisabled = working; // A disabled button would lose the focus.
}
