// Dialogs, toasts, and the busy and error states of a control.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { requestRefresh } from "./tasks.js";

const TOAST_DURATION_MS = 7000;
const UNDO_DURATION_MS = 30000;
let toastTimer;

/** Replaces the previous text. The offers of offerUndo stay. */
export function showToast(text) {
  const message = document.getElementById("toast-message");
  message.replaceChildren(); // A repeated text is announced again.
  setText(message, text);
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => message.replaceChildren(), TOAST_DURATION_MS);
}

/** Offers to run undo, until that succeeds or UNDO_DURATION_MS have passed. The offer takes the focus if a removed control had it. */
export function offerUndo(text, undo) {
  const button = createElement("button", "", "Undo");
  const offer = createElement("p", "undo", createElement("span", "", text), button);
  function removeOffer() {
    if (offer.contains(document.activeElement)) document.querySelector("main").focus({ preventScroll: true });
    offer.remove();
  }
  // After the first click of a double click, another offer can be under the pointer.
  button.addEventListener("click", (event) => event.detail > 1 || runAction(button, async () => {
    await undo();
    removeOffer();
  }));
  document.getElementById("undo-offers").prepend(offer);
  if (document.activeElement === document.body) button.focus();
  setTimeout(removeOffer, UNDO_DURATION_MS);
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
  setText(dialog.title, title);
  setText(dialog.text, text);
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
