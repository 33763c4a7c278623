// The sketches that the designer keeps in the studio.

import { cloneTemplate, createRowUpdater, setMessage } from "../modules/dom.js";
import { callAgent, fetchFile } from "./api.js";
import { openDialog } from "./feedback.js";
import { saveFile } from "./files.js";
import { parseMix } from "./mix.js";
import { startPolling } from "./tasks.js";
import { bindIconButton } from "./tiles.js";
import { getWorkspace, removeFiles, showThumbnail, updateWorkspace } from "./workspace.js";

const WORKSPACE_INTERVAL_MS = 10000;

const fetchMixTitle = (number) => callAgent("GetMix", { mix: `#${number}` })
  .then((mix) => parseMix(mix).title, (error) => (error.code === "MIX_UNKNOWN" ? "A deleted mix" : `Mix #${number}`));

/** titles has the promise of each mix's title by its number. */
function createKeptRow({ id, name, mix }, titles) {
  const row = cloneTemplate("kept-sketch");
  row.name.textContent = row.name.title = row.sketch.alt = name;
  if (!titles.has(mix)) titles.set(mix, fetchMixTitle(mix));
  titles.get(mix).then((title) => (row.mix.textContent = title));
  row.name.href = `#/mixes/${mix}`;
  bindIconButton(row.download, `Download ${name}`, async () => saveFile(name, await fetchFile(id)));
  bindIconButton(row.remove, `Remove ${name}`, () => {
    openDialog({ title: `Remove ${name}?`, text: "This cannot be undone.", confirmLabel: "Remove" }, () => removeFiles([id]));
  });
  return { element: row.element, update: () => showThumbnail(row.sketch, id) };
}

export function createKeptView(session, signal) {
  const view = cloneTemplate("kept");
  const titles = new Map();
  const updateRows = createRowUpdater(view.rows, (file) => file.id, (file) => createKeptRow(file, titles));
  async function loadSketches() {
    await updateWorkspace("GetWorkspace");
    const sketches = getWorkspace().files.filter((file) => file.mix).toReversed();
    updateRows(sketches);
    setMessage(view.message, sketches.length ? "" : "The star under a sketch keeps it here, also after its mix is deleted.");
  }
  startPolling(signal, () => WORKSPACE_INTERVAL_MS, loadSketches, (error) => setMessage(view.message, error.message));
  return view.element;
}
