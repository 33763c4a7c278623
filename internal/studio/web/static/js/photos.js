// The designer's photos.
// A photo is { key, name } with the `id` of a stored file, the `png` of a sample, or the `file` of an upload.

import { callAgent, fetchFile, getToken, uploadFile } from "./api.js";
import { offerUndo } from "./feedback.js";
import { formatBytes } from "./files.js";
import { announceChange, getWorkspace, removeFiles, updateWorkspace } from "./workspace.js";

const MAX_PHOTO_COUNT = 200;
/** The agent's limit on one file. */
const MAX_PHOTO_BYTES = 128 << 20;

const SELECTED_PHOTO_KEY = "sketchmix-selected-photo";

// An upload also has `fraction` once it has started, and `error` once it has failed.
let uploads = [];
/** The upload in progress, also if it has been removed from uploads, and the promise of its end. */
let activeUpload, activeTransfer;

const listStoredPhotos = () => getWorkspace().files.filter((file) => !file.mix).map(({ id, name }) => ({ key: id, id, name }));
export const listOwnPhotos = () => [...listStoredPhotos(), ...uploads];

/** Returns the photo that the designer has added or selected last, also if its upload is unfinished or has failed. */
export function getSelectedPhoto() {
  const key = localStorage.getItem(SELECTED_PHOTO_KEY);
  return listOwnPhotos().find((photo) => photo.key === key) ?? listStoredPhotos().at(-1);
}

export function selectPhoto(key) {
  localStorage.setItem(SELECTED_PHOTO_KEY, key);
  announceChange();
}

export function describeUpload({ error, fraction }) {
  if (error) return error.code === "unreachable" ? "The upload was interrupted." : error.message;
  return fraction === undefined ? "Waiting to upload…" : `Uploading… ${Math.floor(100 * fraction)}%`;
}

export const countUnfinishedUploads = () =>
  uploads.filter((upload) => !upload.error && upload !== activeUpload).length + (activeUpload ? 1 : 0);

export async function fetchSamplePhotos(model, style) {
  const { photos = [] } = await callAgent("ListSamplePhotos", { model, style });
  return photos.map((png, index) => ({ key: `sample ${index}`, name: `Sample ${index + 1}`, png }));
}

/** Returns the fields of a DrawRequest for photos, which are all samples or all stored. */
export const selectPhotos = (photos) =>
  (photos[0].png ? { photos: photos.map((photo) => photo.png) } : { photoIds: photos.map((photo) => photo.id) });

/** Throws for a file that would fail only after it was sent. */
async function checkFile(file) {
  const { usedBytes, quotaBytes } = getWorkspace();
  if (file.size > MAX_PHOTO_BYTES) {
    throw new Error(`This file is larger than ${formatBytes(MAX_PHOTO_BYTES)}. Export a smaller copy.`);
  }
  if (file.size > quotaBytes - usedBytes) {
    throw new Error(`It does not fit in your ${formatBytes(quotaBytes)}. Remove some photos.`);
  }
  await file.slice(0, 1).arrayBuffer().catch(() => {
    throw new Error("This cannot be read. If it is a directory, open it and drop the photos inside.");
  });
}

async function sendUpload(upload) {
  upload.fraction = 0;
  try {
    await checkFile(upload.file);
    const { id } = await uploadFile(upload.file, { name: upload.name }, (fraction) => {
      upload.fraction = fraction;
      announceChange();
    });
    await updateWorkspace("GetWorkspace");
    // A removed upload is completed and then undone, because the agent may store the file of an aborted request.
    if (!uploads.includes(upload)) await removeFiles([id]);
    if (getSelectedPhoto() === upload) localStorage.setItem(SELECTED_PHOTO_KEY, id);
    uploads = uploads.filter((other) => other !== upload);
  } catch (error) {
    upload.error = error;
  }
  activeUpload = undefined;
  startUploads();
}

/** Uploads one file at a time, because the workspace lists its files in the order of their arrival. */
function startUploads() {
  if (!activeUpload) {
    activeUpload = uploads.find((upload) => upload.fraction === undefined);
    if (activeUpload) activeTransfer = sendUpload(activeUpload);
  }
  announceChange();
}

/** Adds all of files, or throws and adds none. A photo whose removal is undone does not become the selected one. */
export function addPhotos(files, { isUndo = false } = {}) {
  const count = listOwnPhotos().length + files.length;
  if (count > MAX_PHOTO_COUNT) {
    throw new Error(`That would be ${count} photos, and the limit is ${MAX_PHOTO_COUNT}. None was added.`);
  }
  uploads = uploads.concat([...files].map((file) => ({ key: crypto.randomUUID(), name: file.name, file })));
  selectPhoto(((isUndo && getSelectedPhoto()) || uploads.at(-1)).key);
  startUploads();
}

export function retryUpload(upload) {
  upload.error = upload.fraction = undefined;
  startUploads();
}

/** Removes stored photos and uploads. */
export async function removePhotos(photos) {
  const [removedUpload, transfer] = photos.includes(activeUpload) ? [activeUpload, activeTransfer] : [];
  uploads = uploads.filter((upload) => !photos.includes(upload));
  announceChange();
  await Promise.all([removeFiles(photos.map((photo) => photo.id).filter(Boolean)), transfer]);
  if (removedUpload?.error?.code === "unreachable") throw removedUpload.error;
}

/** Removes one photo. The page keeps a stored one in memory while the removal can be undone. */
export async function removePhoto(photo) {
  const contents = photo.id && (await fetchFile(photo.id).catch(() => {})); // A damaged photo must be removable too.
  await removePhotos([photo]);
  if (contents) offerUndo(`Removed ${photo.name}.`, () => addPhotos([new File([contents], photo.name)], { isUndo: true }));
}

/** Passes the files that are dropped or pasted anywhere on the page to addFiles, and highlights element during a drag. */
export function handleDrops(element, signal, addFiles) {
  const setHighlight = (isHighlighted) => element.classList.toggle("dropping", isHighlighted);
  addEventListener("dragover", (event) => setHighlight(event.dataTransfer.types.includes("Files")), { signal });
  addEventListener("dragleave", () => setHighlight(false), { signal });
  addEventListener("drop", (event) => {
    setHighlight(false);
    addFiles(event.dataTransfer.files);
  }, { signal });
  addEventListener("paste", (event) => addFiles(event.clipboardData.files), { signal });
}

// Without a token, no upload can finish.
addEventListener("beforeunload", (event) => getToken() && countUnfinishedUploads() && event.preventDefault());
