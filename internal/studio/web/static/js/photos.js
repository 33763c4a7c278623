// The designer's photos.
// A photo is { key, name } with the `id` of a stored file, the `png` of a sample, or the `file` of an upload.

import { callAgent, fetchFile, getToken, uploadFile } from "./api.js";
import { showToast } from "./feedback.js";
import { formatBytes } from "./files.js";
import { announceChange, getWorkspace, removeFiles, updateWorkspace } from "./workspace.js";

const MAX_PHOTO_COUNT = 200;
/** The agent's limit on one file. */
const MAX_PHOTO_BYTES = 128 << 20;

// An upload also has `fraction` once it has started, and `error` once it has failed.
let uploads = [];
/** The upload in progress, also if it has been removed from uploads, and the promise of its end. */
let activeUpload, activeTransfer;

const listStoredPhotos = () => getWorkspace().files.filter((file) => !file.mix).map(({ id, name }) => ({ key: id, id, name }));
export const listOwnPhotos = () => [...listStoredPhotos(), ...uploads];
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

/** Adds all of files, or throws and adds none. */
export function addPhotos(files) {
  const count = listOwnPhotos().length + files.length;
  if (count > MAX_PHOTO_COUNT) {
    throw new Error(`That would be ${count} photos, and the limit is ${MAX_PHOTO_COUNT}. None was added.`);
  }
  uploads = uploads.concat([...files].map((file) => ({ key: crypto.randomUUID(), name: file.name, file })));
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
  if (contents) showToast(`Removed ${photo.name}.`, () => addPhotos([new File([contents], photo.name)]));
}

// Without a token, no upload can finish.
addEventListener("beforeunload", (event) => getToken() && countUnfinishedUploads() && event.preventDefault());
