// The photo that the style picker's trials draw: the one that the designer has added or selected last.

import { setMessage } from "../modules/dom.js";
import { runAction } from "./feedback.js";
import { addPhotos, describeUpload, getSelectedPhoto, handleDrops, listOwnPhotos, selectPhoto } from "./photos.js";
import { updateWorkspace, workspaceEvents } from "./workspace.js";

/** Drives the parts of the template "new-mix" that name, select and add that photo. */
export function bindTrialPhoto(view, signal) {
  let shownKeys;

  function renderPhoto() {
    const [photos, selected] = [listOwnPhotos(), getSelectedPhoto()];
    const keys = photos.map((photo) => photo.key).join();
    if (keys !== shownKeys) view.trialPhoto.replaceChildren(...photos.map((photo) => new Option(photo.name, photo.key)));
    shownKeys = keys;
    view.trialPhoto.value = selected?.key;
    view.trialPhotoField.hidden = !selected;
    view.photoStatus.classList.toggle("error", Boolean(selected?.error));
    setMessage(view.photoStatus, selected?.file ? `${selected.name}: ${describeUpload(selected)}` : "");
  }

  function addFiles(fileList) {
    const files = [...fileList]; // The list is emptied after its event.
    if (files.length) runAction(view.choosePhoto, () => updateWorkspace("GetWorkspace").then(() => addPhotos(files)));
  }

  handleDrops(view.element, signal, addFiles);
  workspaceEvents.addEventListener("change", renderPhoto, { signal });
  view.trialPhoto.addEventListener("change", () => selectPhoto(view.trialPhoto.value));
  view.choosePhoto.addEventListener("click", () => view.photo.click());
  view.photo.addEventListener("change", () => {
    addFiles(view.photo.files);
    view.photo.value = "";
  });
  updateWorkspace("GetWorkspace").catch(() => {}); // The banner reports outages.
}
