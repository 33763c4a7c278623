// Changes that leaving a view or a dialog would discard.

import { openDialog } from "./feedback.js";

/** By the element that holds the change: a function that describes it, or returns "" without one. */
const describers = new Map();

/** While element is in the document, leaving the view needs a confirmation whenever describeChange returns a text. */
export const watchUnsavedChange = (element, describeChange) => describers.set(element, describeChange);

export function describeUnsavedChange() {
  for (const element of describers.keys()) if (!element.isConnected) describers.delete(element);
  return [...describers.values()].map((describeChange) => describeChange()).find(Boolean) ?? "";
}

/** Runs discardChange at once if nothing is unsaved, and otherwise after a confirmation. */
export function confirmDiscard(discardChange) {
  const text = describeUnsavedChange();
  if (!text) return discardChange();
  openDialog({ title: "Discard the change?", text, confirmLabel: "Discard" }, discardChange);
}

/** As confirmDiscard, for an action that replaces the view. */
export const confirmLeaving = (leaveView) => confirmDiscard(() => {
  describers.clear();
  return leaveView();
});
