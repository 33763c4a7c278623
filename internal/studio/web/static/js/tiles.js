// The grid of photos and their sketches, and the downloads of sketches.

import { cloneTemplate, createRowUpdater, setMessage } from "../modules/dom.js";
import { decodeBase64, formatPngUrl, sanitizeFileName, saveFile } from "./files.js";
import { encodeZip } from "./zip.js";

// A tile is { photo, png }. `png` is the agent's file, whose text chunks hold the mix, version and weights.

const getSketchStem = (photo) => `${sanitizeFileName(photo.name.replace(/\.[^.]+$/, ""))}-sketch`;

export function downloadSketches(archiveName, tiles) {
  // Lower case, because some file systems ignore it.
  const usedNames = new Set();
  const entries = tiles.map(({ photo, png }) => {
    let name = `${getSketchStem(photo)}.png`;
    for (let number = 2; usedNames.has(name.toLowerCase()); number++) name = `${getSketchStem(photo)}-${number}.png`;
    usedNames.add(name.toLowerCase());
    return { name, bytes: decodeBase64(png) };
  });
  saveFile(`${archiveName}.zip`, encodeZip(entries));
}

/** Returns a function that shows a list of tiles in container. */
export function createTileUpdater(container, removePhoto) {
  return createRowUpdater(container, (tile) => tile.photo, ({ photo }) => {
    const row = cloneTemplate("tile");
    let shownPng;
    row.name.textContent = row.name.title = photo.name;
    for (const image of [row.photo, row.pendingPhoto]) {
      image.src = photo.url;
      image.classList.toggle("pixelated", !photo.file);
      // The agent reads formats that the browser cannot show.
      image.addEventListener("error", () => image.remove());
    }
    row.sketch.alt = `Sketch of ${photo.name}`;
    row.download.ariaLabel = row.download.title = `Download the sketch of ${photo.name}`;
    row.download.addEventListener("click", () => saveFile(`${getSketchStem(photo)}.png`, new Blob([decodeBase64(shownPng)], { type: "image/png" })));
    row.remove.ariaLabel = row.remove.title = `Remove ${photo.name}`;
    row.remove.hidden = !photo.file;
    row.remove.addEventListener("click", () => removePhoto(photo));
    function update({ png }) {
      if (png && png !== shownPng) row.sketch.src = formatPngUrl(png);
      shownPng = png;
      row.sketch.hidden = row.download.hidden = !png;
      row.element.classList.toggle("unreadable", Boolean(photo.error));
      row.pendingPhoto.hidden = Boolean(png || photo.error);
      setMessage(row.message, photo.error ?? "");
    }
    return { element: row.element, update };
  });
}
