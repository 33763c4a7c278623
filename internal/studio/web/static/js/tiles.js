// The grid of photos, each beside its sketch.

import { cloneTemplate, createRowUpdater, setMessage } from "../modules/dom.js";
import { runAction } from "./feedback.js";
import { formatPngUrl } from "./files.js";
import { openOutlineEditor } from "./outline-editor.js";
import { describeUpload, removePhoto, retryUpload } from "./photos.js";
import { showThumbnail } from "./workspace.js";

function describeTile(photo, sketch) {
  if (photo.file) return describeUpload(photo);
  return sketch?.error ? `Cannot be drawn: ${sketch.error}.` : "";
}

/** Makes button run action, under an accessible name. */
export function bindIconButton(button, label, action) {
  button.ariaLabel = button.title = label;
  // After the first click of a double click, another row can be under the pointer.
  button.addEventListener("click", (event) => event.detail > 1 || runAction(button, action));
}

/**
 * Returns a function that shows a list of tiles, each { photo, sketch, isStale }, in container. A stale sketch was drawn with
 * other settings than the current ones.
 */
export function createTileUpdater(container, { downloadSketch, keepSketch }) {
  return createRowUpdater(container, (tile) => tile.photo.key, ({ photo }) => {
    const row = cloneTemplate("tile");
    let shownPng;
    row.name.textContent = row.name.title = photo.name;
    row.sketch.alt = `Sketch of ${photo.name}`;
    row.photo.hidden = Boolean(photo.file);
    if (photo.png) row.photo.src = formatPngUrl(photo.png);
    bindIconButton(row.download, `Download the sketch of ${photo.name}`, () => downloadSketch(photo));
    bindIconButton(row.keep, `Keep this sketch of ${photo.name} in the studio`, () => keepSketch(photo));
    bindIconButton(row.remove, `Remove ${photo.name}`, () => removePhoto(photo));
    bindIconButton(row.outline, `Correct the outline of ${photo.name}`, () => openOutlineEditor(photo));
    bindIconButton(row.correct, `Correct the outline of ${photo.name}`, () => openOutlineEditor(photo));
    row.retry.addEventListener("click", () => retryUpload(photo));
    function update({ sketch, isStale }) {
      if (photo.id && !row.photo.src) showThumbnail(row.photo, photo.id);
      if (sketch?.png && sketch.png !== shownPng) row.sketch.src = formatPngUrl(sketch.png);
      shownPng = sketch?.png;
      row.sketch.hidden = row.download.hidden = row.keep.hidden = !shownPng;
      row.remove.hidden = !photo.id && !photo.error;
      row.retry.hidden = photo.error?.code !== "unreachable";
      row.element.classList.toggle("unreadable", Boolean(photo.error || sketch?.error));
      row.element.classList.toggle("stale", isStale);
      row.outline.hidden = !photo.id;
      row.outline.classList.toggle("corrected", Boolean(sketch?.isCorrected));
      row.doubt.hidden = !photo.id || !sketch?.warning; // A sample cannot be corrected.
      setMessage(row.warning, sketch?.warning ? `This sketch may be wrong: ${sketch.warning}.` : "");
      setMessage(row.message, describeTile(photo, sketch));
    }
    return { element: row.element, update };
  });
}
