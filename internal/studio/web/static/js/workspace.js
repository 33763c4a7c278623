// The page's copy of the account's Workspace, which the agent keeps.

import { callAgent, fetchFile } from "./api.js";

/** Receives the event "change" when the workspace or an upload has changed. */
export const workspaceEvents = new EventTarget();
export const announceChange = () => workspaceEvents.dispatchEvent(new Event("change"));

let workspace = { files: [], blends: [] };
let latestCall = Promise.resolve();
const thumbnailUrls = new Map();

export const getWorkspace = () => workspace;

/** Calls a method that returns the Workspace. The calls run in order, so an older answer never replaces a newer one. */
export function updateWorkspace(method, request) {
  const call = latestCall.then(async () => {
    workspace = { files: [], blends: [], usedBytes: 0, ...(await callAgent(method, request)) };
    announceChange();
  });
  latestCall = call.catch(() => {});
  return call;
}

/** Shows a file's thumbnail in image. After a failure, the next call tries again. */
export function showThumbnail(image, id) {
  if (!thumbnailUrls.has(id)) thumbnailUrls.set(id, fetchFile(id, { isThumbnail: true }).then(URL.createObjectURL));
  thumbnailUrls.get(id).then((url) => image.src === url || (image.src = url), () => thumbnailUrls.delete(id));
}

export async function removeFiles(ids) {
  await updateWorkspace("RemoveFiles", { ids });
  for (const id of ids) {
    thumbnailUrls.get(id)?.then(URL.revokeObjectURL, () => {});
    thumbnailUrls.delete(id);
  }
}
