// Saving sketches and generators. Each file is made anew from `settings`, the { mix, weights, seed } that the page shows.

import { callAgent, streamAgent, uploadFile } from "./api.js";
import { showToast } from "./feedback.js";
import { decodeBase64, sanitizeFileName, saveFile } from "./files.js";
import { selectPhotos } from "./photos.js";
import { updateWorkspace } from "./workspace.js";
import { encodeZip } from "./zip.js";

/** Few enough that a batch of the largest sketches is drawn within the timeout of a request. */
const BATCH_SIZE = 4;
/** Leaves room for the suffixes within the 255 bytes that file systems allow a name. */
const MAX_STEM_BYTES = 200;

function getSketchStem(photo) {
  const stem = sanitizeFileName(photo.name.replace(/\.[^.]+$/, ""));
  const { read: keptLength } = new TextEncoder().encodeInto(stem, new Uint8Array(MAX_STEM_BYTES));
  return `${stem.slice(0, keptLength)}-sketch`;
}

const getExtension = (format) => (format.isSvg ? "svg" : "png");

/** Returns the file of each photo's sketch in a SketchFormat, or throws. */
async function drawFiles(settings, format, photos) {
  const { sketches } = await callAgent("Draw", { ...settings, ...selectPhotos(photos), format, allowsPreview: true });
  return sketches.map((sketch, index) => {
    if (sketch.error) throw new Error(`${photos[index].name} cannot be drawn: ${sketch.error}.`);
    return decodeBase64(sketch.png ?? sketch.svg);
  });
}

export async function downloadSketch(settings, format, photo) {
  saveFile(`${getSketchStem(photo)}.${getExtension(format)}`, new Blob(await drawFiles(settings, format, [photo])));
}

export async function keepSketch(settings, format, photo, mixNumber) {
  const file = new Blob(await drawFiles(settings, { ...format, isSvg: false }, [photo]));
  await uploadFile(file, { name: `${getSketchStem(photo)}.png`, mix: mixNumber });
  await updateWorkspace("GetWorkspace");
  showToast("Kept. You find it under Kept sketches.");
}

/** Saves the sketches of all photos as one ZIP file, or throws and saves nothing. */
export async function downloadArchive(settings, format, photos, archiveName) {
  // Lower case, because some file systems ignore it.
  const usedNames = new Set();
  const entries = [];
  while (entries.length < photos.length) {
    showToast(`Drawing sketch ${entries.length + 1} of ${photos.length}…`);
    for (const bytes of await drawFiles(settings, format, photos.slice(entries.length, entries.length + BATCH_SIZE))) {
      const stem = getSketchStem(photos[entries.length]);
      let name = stem;
      for (let number = 2; usedNames.has(name.toLowerCase()); number++) name = `${stem}-${number}`;
      usedNames.add(name.toLowerCase());
      entries.push({ name: `${name}.${getExtension(format)}`, bytes });
    }
  }
  saveFile(`${archiveName}.zip`, encodeZip(entries));
}

export async function exportGenerator(settings, name) {
  const parts = [];
  for await (const { safetensors } of streamAgent("DownloadGenerator", settings)) {
    parts.push(new Blob([decodeBase64(safetensors)]));
  }
  saveFile(`${name}.safetensors`, new Blob(parts));
}
