// The photos that the page draws. They stay in memory while the designer moves between mixes.

import { callAgent } from "./api.js";
import { formatPngUrl, readBase64 } from "./files.js";

const MAX_PHOTO_COUNT = 200;
/** The agent's limit on one request. */
const MAX_PHOTO_BYTES = 128 << 20;

// A photo is { name, url, file, reduced, error }. `reduced` maps a model to the base64 PNG that the model sees.
let addedPhotos = [];
let samplePhotos = [];

export const hasAddedPhotos = () => addedPhotos.length > 0;
export const listPhotos = () => (hasAddedPhotos() ? addedPhotos : samplePhotos);

export async function loadSamplePhotos() {
  if (samplePhotos.length > 0) return;
  const { photos = [] } = await callAgent("ListSamplePhotos");
  samplePhotos = photos.map((png, index) => ({ name: `Sample ${index + 1}`, url: formatPngUrl(png), png }));
}

/** Adds all of files, or throws and adds none. */
export function addPhotos(files) {
  const count = addedPhotos.length + files.length;
  if (count > MAX_PHOTO_COUNT) throw new Error(`That would be ${count} photos, and this page draws up to ${MAX_PHOTO_COUNT} at a time. None was added.`);
  addedPhotos = addedPhotos.concat([...files].map((file) => ({
    name: file.name, url: URL.createObjectURL(file), file, reduced: new Map(),
    error: file.size > MAX_PHOTO_BYTES ? `This file is larger than ${MAX_PHOTO_BYTES >> 20} MB. Export a smaller copy.` : "",
  })));
}

export function removePhotos(photos) {
  for (const photo of photos) URL.revokeObjectURL(photo.url);
  addedPhotos = addedPhotos.filter((photo) => !photos.includes(photo));
}

/** Returns the small PNG that stands for photo in a DrawRequest, or undefined before reducePhoto. */
export const getReducedPhoto = (photo, model) => photo.png ?? photo.reduced.get(model);

/** Sends the original once, so that a slider never waits for a large file to be decoded. Sets `reduced` or `error`. */
export async function reducePhoto(photo, mix) {
  const content = await readBase64(photo.file).catch(() => undefined);
  if (content === undefined) {
    photo.error = "This cannot be read. If it is a directory, open it and drop the photos inside.";
    return;
  }
  const { sketches: [sketch] } = await callAgent("Draw", { mix: mix.selector, photos: [content], allowsPreview: true, returnsReducedPhotos: true });
  if (sketch.error) photo.error = `Cannot be drawn: ${sketch.error}.`;
  else photo.reduced.set(mix.model, sketch.reducedPhoto);
}
