// Dialogs, toasts, and the busy and error states of a control.

import { cloneTemplate, createElement, setMessage } from "../modules/dom.js";
import { requestRefresh } from "./tasks.js";

const TOAST_DURATION_MS = 7000;
const UNDO_DURATION_MS = 30000;
let toastTimer;

/** With undo, the toast offers to run it, and stays longer. */
export function showToast(text, undo) {
  const toast = document.getElementById("toast");
  toast.textContent = text;
  if (undo) {
    const button = toast.appendChild(createElement("button", "", "Undo"));
    button.addEventListener("click", () => {
      showToast("");
      runAction(button, undo);
    });
  }
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => toast.replaceChildren(), undo ? UNDO_DURATION_MS : TOAST_DURATION_MS);
}

/** Runs action unless button is busy. An error goes to errorElement, or to a toast without one. The button keeps the focus. */
export async function runAction(button, action, errorElement) {
  if (button.ariaBusy) return;
  button.ariaBusy = "true";
  if (errorElement) setMessage(errorElement, "");
  try {
    await action();
  } catch (error) {
    if (errorElement?.isConnected) setMessage(errorElement, error.message);
    else showToast(error.message);
  }
  button.ariaBusy = null;
  requestRefresh();
}

export function handleSubmit(form, button, errorElement, action) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(button, action, errorElement);
  });
}

/** Runs save(value) when control[property] changes, and again for a change that is made while it runs. */
export function handleChange(control, property, save) {
  control.addEventListener("change", () => runAction(control, async () => {
    for (let savedValue; savedValue !== control[property];) await save((savedValue = control[property]));
  }));
}

/**
 * Asks before action(value) runs. The dialog has a text field if initialValue is defined, and stays open after an error.
 * showResult gets the result of action once the dialog has returned the focus.
 */
export function openDialog({ title, text, confirmLabel, initialValue }, action, showResult = () => {}) {
  const dialog = cloneTemplate("dialog");
  dialog.title.textContent = title;
  dialog.text.textContent = text;
  dialog.confirm.textContent = confirmLabel;
  dialog.input.hidden = initialValue === undefined;
  dialog.input.value = initialValue ?? "";
  // The second click of a double click on the opening button must not confirm.
  dialog.confirm.addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
  dialog.dismiss.addEventListener("click", () => dialog.element.close());
  dialog.element.addEventListener("close", () => dialog.element.remove());
  handleSubmit(dialog.form, dialog.confirm, dialog.error, async () => {
    const result = await action(dialog.input.value.trim());
    dialog.element.close();
    showResult(result);
  });
  document.querySelector("main").append(dialog.element);
  dialog.element.showModal();
  if (!dialog.input.hidden) dialog.input.select();
}
