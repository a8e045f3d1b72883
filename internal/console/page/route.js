// The view is in the address's fragment, as in #shot=/shows/heron/sh010&snapshot=41. So every view
// has a link, and outlasts a reload. Its keys are view, store, space, filter, hours, shot, dir, snapshot, against, play and frame.

export const here = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** Returns the link to the present view with some changes. An empty value removes its key. */
export function link(changes) {
  const pairs = Object.entries({ ...here(), ...changes }).filter(([, value]) => value || value === 0);
  return `#${new URLSearchParams(pairs).toString().replaceAll("%2F", "/")}`;
}

/** Returns the changes that lead to a directory, and to its newest snapshot unless one is given. */
export function toShot({ path, dir }, snapshot) {
  const garbled = path.includes("\ufffd"); // It is not UTF-8, so only its number finds it.
  return { shot: path, dir: garbled && dir, snapshot, against: "", play: "", frame: "" };
}

/** Returns the properties of an anchor that changes some of the view, and keeps the rest as it is when the anchor is used. */
export const leadingTo = (changes) => ({ href: link(changes), dataset: { changes: JSON.stringify(changes, (_, value) => value ?? "") } });

for (const use of ["pointerover", "focusin", "click"]) {
  addEventListener(use, ({ target }) => {
    const anchor = target.closest?.("a[data-changes]");
    if (anchor) anchor.href = link(JSON.parse(anchor.dataset.changes));
  }, { capture: true });
}

export const go = (changes) => location.assign(link(changes));

/** Notes in the address what the page already shows, without a step for the browser's Back. */
export const amend = (changes) => history.replaceState(null, "", link(changes));

/** Moves the token out of the address bar, where it would be seen and shared. */
export function takeToken() {
  if (!here().token) return;
  localStorage.setItem("token", here().token);
  amend({ token: "" });
}
