// Drawing with a mix: the photos, their sketches, and the downloads.

import { cloneTemplate, setMessage, setText } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { createBlendPanel } from "./blend-panel.js";
import { validateShares } from "./blend.js";
import { downloadArchive, downloadSketch, keepSketch } from "./downloads.js";
import { openDialog, runAction, showToast } from "./feedback.js";
import { createPngImage, formatBytes, formatPngUrl } from "./files.js";
import { formatLabel } from "./mix.js";
import { addPhotos, countUnfinishedUploads, fetchSamplePhotos, handleDrops, listOwnPhotos, removePhotos, selectPhotos } from "./photos.js";
import { createCoalescedTask, startPolling } from "./tasks.js";
import { createTileUpdater } from "./tiles.js";
import { getWorkspace, updateWorkspace, workspaceEvents } from "./workspace.js";

const MAX_PREVIEW_COUNT = 8;
const MAX_LISTED_NAME_COUNT = 5;
const DOWNLOAD_SETTINGS_KEY = "sketchmix-download-settings";
/** About one screen of tiles. A moved slider waits for at most one batch. */
const BATCH_SIZE = 6;
/** Fills a tile on a screen with two pixels per CSS pixel. */
const TILE_SIZE = 384;
/** Another tab or computer of the account can add and remove photos. */
const WORKSPACE_INTERVAL_MS = 5000;

const isDrawable = (mix, style) => mix.hasGenerator || mix.previewLabels.includes(formatLabel(style));
const getStyleKey = (mix) => mix.activeStyles.map((style) => `${style.label} ${style.isWithdrawn}`).join();

function isInViewport(element) {
  const box = element?.getBoundingClientRect();
  return box?.bottom > 0 && box.top < innerHeight;
}

/** Keeps the first preview and the latest ones. */
function appendPreview(board, png) {
  if (board.previews.lastChild?.src === formatPngUrl(png)) return;
  board.previews.append(createPngImage(png, "An earlier sketch"));
  if (board.previews.children.length > MAX_PREVIEW_COUNT) board.previews.children[1].remove();
  board.history.hidden = false;
}

function describeRefusedFiles(names) {
  const listed = names.slice(0, MAX_LISTED_NAME_COUNT);
  if (listed.length < names.length) listed.push(`${names.length - listed.length} more`);
  return names.length ? `No sketch for ${formatList(listed)}. Each tile says why.` : "";
}

/** Keeps the download settings in the browser. */
function bindDownloadSettings({ format, isTransparent, page, detail, isAligned }) {
  const controls = [format, isTransparent, page, detail, isAligned];
  const getProperty = (control) => (control.type === "checkbox" ? "checked" : "value");
  const stored = JSON.parse(localStorage.getItem(DOWNLOAD_SETTINGS_KEY)) ?? [];
  stored.forEach((value, index) => (controls[index][getProperty(controls[index])] = value));
  const storeSettings = () =>
    localStorage.setItem(DOWNLOAD_SETTINGS_KEY, JSON.stringify(controls.map((control) => control[getProperty(control)])));
  for (const control of controls) control.addEventListener("change", storeSettings);
}

async function waitForUploads() {
  while (countUnfinishedUploads() > 0) {
    showToast(`The download starts when all photos are uploaded (${countUnfinishedUploads()} to go).`);
    await new Promise((resolve) => workspaceEvents.addEventListener("change", resolve, { once: true }));
  }
}

/** The workspace must be loaded before showMix gives the board in container the mix's latest state. */
export function createBoard(container, signal) {
  const board = cloneTemplate("board");
  const panel = createBlendPanel(board, signal, refreshBoard);
  let mix;
  let samplePhotos = [];
  // A Sketch by its photo's key, with the `drawingKey` that it was drawn under.
  const sketches = new Map();
  // A preview lacks the styles that have not arrived, and the others divide their shares.
  const getSettings = () =>
    ({ ...panel.getSettings(), weights: panel.getSettings().weights.filter((style) => isDrawable(mix, style)) });
  const canDraw = () => getSettings().weights.some((style) => style.weight > 0);
  const getTileFormat = () => ({ size: TILE_SIZE, detail: Number(board.detail.value), isAligned: board.isAligned.checked });
  const getDrawingKey = () =>
    JSON.stringify([getSettings(), getTileFormat(), mix.hasGenerator || mix.completedFraction, getWorkspace().correctionsVersion]);
  const listPhotos = () => (listOwnPhotos().length ? listOwnPhotos() : samplePhotos);
  const getFormat = () => ({
    ...getTileFormat(), size: Number(board.format.value) || 1024, page: board.page.value, isTransparent: board.isTransparent.checked,
    isSvg: board.format.value === "svg", isPdf: board.format.value === "pdf",
  });
  /** A file has the blend that the share fields show, so this throws while one of them holds a refused text. */
  function getFileSettings() {
    validateShares(board.blend);
    return getSettings();
  }
  const updateTiles = createTileUpdater(board.tiles, {
    downloadSketch: (photo) => downloadSketch(getFileSettings(), getFormat(), photo),
    keepSketch: (photo) => keepSketch(getFileSettings(), getFormat(), photo, mix.number),
  });

  function listTiles() {
    const drawingKey = getDrawingKey();
    return listPhotos().map((photo) => {
      const sketch = sketches.get(photo.key);
      return { photo, sketch, isStale: !photo.file && sketch?.drawingKey !== drawingKey };
    });
  }

  function describePendingStyles() {
    if (!mix.hasGenerator && !mix.hasPreview) return "The first sketches appear while the mix learns.";
    if (!canDraw()) return "None of this blend’s styles has arrived yet.";
    const labels = panel.getSettings().weights.filter((style) => style.weight > 0 && !isDrawable(mix, style)).map(formatLabel);
    return labels.length ? `This preview lacks ${formatList(labels)}, which the mix has not received yet.` : "";
  }

  function renderTiles() {
    const ownCount = listOwnPhotos().length;
    const { usedBytes, quotaBytes } = getWorkspace();
    const refusedNames = listTiles().filter(({ photo, sketch }) => photo.error || sketch?.error).map(({ photo }) => photo.name);
    const sketchCount = ownCount && ownCount - refusedNames.length;
    updateTiles(listTiles());
    setMessage(board.refusedNote, describeRefusedFiles(refusedNames));
    setText(board.heading, `${mix.hasGenerator ? "Sketches" : "Preview"}${sketchCount ? ` (${sketchCount})` : ""}`);
    setText(board.hint,
      `${!ownCount && samplePhotos.length ? "These are samples of your studio’s photos. " : ""}Drop or paste photos ` +
      `anywhere on this page. Your studio keeps them for you: ${formatBytes(usedBytes)} of ${formatBytes(quotaBytes)} used.`);
    setMessage(board.pendingNote, describePendingStyles());
    board.clear.hidden = !ownCount;
    board.downloadAll.hidden = !canDraw() || !listPhotos().length;
  }

  /** Returns the stale photos to draw next: those on the screen, if there are any. */
  function selectBatch() {
    const tiles =
      listTiles().map((tile, index) => ({ ...tile, element: board.tiles.children[index] })).filter((tile) => tile.isStale);
    const visibleTiles = tiles.filter((tile) => isInViewport(tile.element));
    return (visibleTiles.length ? visibleTiles : tiles).slice(0, BATCH_SIZE).map((tile) => tile.photo);
  }

  async function drawStalePhotos() {
    if (!listPhotos().length) {
      samplePhotos = await fetchSamplePhotos(mix.model, mix.styles[0].style);
      renderTiles();
    }
    for (let photos = selectBatch(); photos.length && canDraw() && !signal.aborted; photos = selectBatch()) {
      const drawingKey = getDrawingKey();
      const response =
        await callAgent("Draw", { ...getSettings(), ...selectPhotos(photos), format: getTileFormat(), allowsPreview: true });
      photos.forEach((photo, index) => sketches.set(photo.key, { ...response.sketches[index], drawingKey }));
      const firstPng = sketches.get(listPhotos()[0]?.key)?.png;
      if (response.isPreview && firstPng) appendPreview(board, firstPng);
      renderTiles();
    }
    setMessage(board.drawError, "");
  }

  // After a failure, the next state of the mix starts another attempt. A preview can be withdrawn between two states.
  const drawSketches = createCoalescedTask(() => drawStalePhotos().catch((error) => {
    if (error.code !== "GENERATOR_ABSENT") setMessage(board.drawError, `This blend is not drawn yet. ${error.message}`);
  }));

  function refreshBoard() {
    if (!mix || container.hidden) return;
    renderTiles();
    drawSketches();
  }

  function addFiles(files) {
    if (mix && !container.hidden && files.length) runAction(board.files, () => addPhotos(files), board.error);
  }

  async function downloadAll() {
    const [settings, format] = [getFileSettings(), getFormat()];
    await waitForUploads();
    await updateWorkspace("GetWorkspace");
    const photos = listPhotos().filter((photo) => !photo.file && !sketches.get(photo.key)?.error);
    const photoCount = listPhotos().length;
    const savedCount = await downloadArchive(settings, format, photos, "sketches");
    const omittedCount = photoCount - savedCount;
    showToast(`Sketches saved: ${savedCount}.${omittedCount ? ` Photos that cannot be drawn: ${omittedCount}.` : ""}`);
  }

  bindDownloadSettings(board);
  for (const control of [board.detail, board.isAligned]) control.addEventListener("input", refreshBoard);
  handleDrops(board.element, signal, addFiles);
  workspaceEvents.addEventListener("change", refreshBoard, { signal });
  board.add.addEventListener("click", () => board.files.click());
  board.files.addEventListener("change", () => {
    addFiles(board.files.files);
    board.files.value = "";
  });
  board.clear.addEventListener("click", () => {
    const text = "They are removed from all your mixes. Your kept sketches stay.";
    openDialog({ title: "Remove all your photos?", text, confirmLabel: "Remove" }, () => removePhotos(listOwnPhotos()));
  });
  board.downloadAll.addEventListener("click", () => runAction(board.downloadAll, downloadAll));
  container.append(board.element);
  startPolling(signal, () => WORKSPACE_INTERVAL_MS, () => updateWorkspace("GetWorkspace"), () => {}); // The banner reports outages.

  function showMix(latestMix) {
    if (!mix || getStyleKey(mix) !== getStyleKey(latestMix)) panel.showMix(latestMix);
    mix = latestMix;
    container.hidden = !mix.isLive && !mix.hasGenerator;
    refreshBoard();
  }
  return { showMix, getFileSettings };
}
