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

const getExtension = (format) => (format.isSvg && "svg") || (format.isPdf && "pdf") || "png";

async function drawSketches(settings, format, photos) {
  return (await callAgent("Draw", { ...settings, ...selectPhotos(photos), format, allowsPreview: true })).sketches;
}

/** Returns the file of each photo's sketch in a SketchFormat, or throws. */
async function drawFiles(settings, format, photos) {
  return (await drawSketches(settings, format, photos)).map((sketch, index) => {
    if (sketch.error) throw new Error(`${photos[index].name} cannot be drawn: ${sketch.error}.`);
    return decodeBase64(sketch[getExtension(format)]);
  });
}

export async function downloadSketch(settings, format, photo) {
  saveFile(`${getSketchStem(photo)}.${getExtension(format)}`, new Blob(await drawFiles(settings, format, [photo])));
}

export async function keepSketch(settings, format, photo, mixNumber) {
  const file = new Blob(await drawFiles(settings, { ...format, isSvg: false, isPdf: false }, [photo]));
  await uploadFile(file, { name: `${getSketchStem(photo)}.png`, mix: mixNumber });
  await updateWorkspace("GetWorkspace");
  showToast("Kept. You find it under Kept sketches.");
}

/** Saves the sketches of the photos that can be drawn as one ZIP file and returns their number, or throws and saves nothing. */
export async function downloadArchive(settings, format, photos, archiveName) {
  // Lower case, because some file systems ignore it.
  const usedNames = new Set();
  const entries = [];
  for (let start = 0; start < photos.length; start += BATCH_SIZE) {
    showToast(`Drawing sketch ${start + 1} of ${photos.length}…`);
    const batch = photos.slice(start, start + BATCH_SIZE);
    for (const [index, sketch] of (await drawSketches(settings, format, batch)).entries()) {
      if (sketch.error) continue;
      const stem = getSketchStem(batch[index]);
      let name = stem;
      for (let number = 2; usedNames.has(name.toLowerCase()); number++) name = `${stem}-${number}`;
      usedNames.add(name.toLowerCase());
      entries.push({ name: `${name}.${getExtension(format)}`, bytes: decodeBase64(sketch[getExtension(format)]) });
    }
  }
  if (entries.length) saveFile(`${archiveName}.zip`, encodeZip(entries));
  return entries.length;
}

export async function exportGenerator(settings, name) {
  const parts = [];
  for await (const { safetensors } of streamAgent("DownloadGenerator", settings)) {
    parts.push(new Blob([decodeBase64(safetensors)]));
  }
  saveFile(`${name}.safetensors`, new Blob(parts));
}
