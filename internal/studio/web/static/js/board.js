// Drawing with a mix: photos, sketches, and the sliders that change the blend.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { createBlendControl } from "./blend.js";
import { formatPngUrl } from "./files.js";
import { addPhotos, getReducedPhoto, hasAddedPhotos, listPhotos, loadSamplePhotos, reducePhoto, removePhotos } from "./photos.js";
import { createCoalescedTask } from "./tasks.js";
import { createTileUpdater, downloadSketches } from "./tiles.js";

const MAX_PREVIEW_COUNT = 8;

const canDraw = (mix) => mix.hasGenerator || mix.hasPreview;
const getMemberKey = (mix) => mix.activeMembers.map((member) => member.studio).join();
/** Changes when the mix's generator may have changed. */
const getGeneratorKey = (mix) => `${getMemberKey(mix)} ${mix.hasGenerator || (mix.hasPreview && mix.completedFraction)}`;

function handleDrops(element, signal, addFiles) {
  const setHighlight = (isHighlighted) => element.classList.toggle("dropping", isHighlighted);
  addEventListener("dragover", (event) => setHighlight(event.dataTransfer.types.includes("Files")), { signal });
  addEventListener("dragleave", () => setHighlight(false), { signal });
  addEventListener("drop", (event) => {
    setHighlight(false);
    addFiles(event.dataTransfer.files);
  }, { signal });
  addEventListener("paste", (event) => addFiles(event.clipboardData.files), { signal });
}

/** Keeps the first preview and the latest ones. */
function appendPreview(board, png) {
  if (board.previews.lastChild?.src === formatPngUrl(png)) return;
  board.previews.append(Object.assign(createElement("img", "sketch"), { src: formatPngUrl(png), alt: "An earlier sketch" }));
  if (board.previews.children.length > MAX_PREVIEW_COUNT) board.previews.children[1].remove();
  board.history.hidden = false;
}

/** Returns a function that gives the board in container the mix's latest state. */
export function createBoard(container, signal, ownStudio) {
  const board = cloneTemplate("board");
  let mix;
  let listWeights;
  let seed = 0;
  let sketches = new Map();
  // The generator key of the latest request, or undefined after a failure, so that the next update draws again.
  let drawnKey;
  const updateTiles = createTileUpdater(board.tiles, (photo) => changePhotos(() => removePhotos([photo])));
  const listTiles = () => listPhotos().map((photo) => ({ photo, png: sketches.get(photo) }));

  function renderTiles() {
    updateTiles(listTiles());
    setText(board.heading, mix.hasGenerator ? "Sketches" : "Preview");
    setText(board.hint, hasAddedPhotos() ? "Drop or paste more photos anywhere on this page."
      : `${listPhotos().length ? "These are samples of your studio’s photos. " : ""}Drop or paste your own garment photos anywhere on this page.`);
    board.pendingNote.hidden = canDraw(mix);
    board.tiles.classList.toggle("drawing", canDraw(mix));
    board.clear.hidden = !hasAddedPhotos();
    board.downloadAll.hidden = !listTiles().some((tile) => tile.png);
  }

  async function drawReducedPhotos() {
    const photos = listPhotos().filter((photo) => getReducedPhoto(photo, mix.model));
    if (photos.length === 0) return;
    const request = { mix: mix.selector, photos: photos.map((photo) => getReducedPhoto(photo, mix.model)), weights: listWeights(), seed, allowsPreview: true };
    const response = await callAgent("Draw", request);
    sketches = new Map(photos.map((photo, index) => [photo, response.sketches[index].png]));
    setMessage(board.drawError, "");
    if (response.isPreview) appendPreview(board, response.sketches[0].png);
  }

  const reportFailure = (error) => {
    drawnKey = undefined;
    // A preview can be withdrawn between two polls.
    if (mix.hasGenerator && error.code !== "unreachable") setMessage(board.drawError, error.message);
  };

  const drawSketches = createCoalescedTask(async () => {
    if (signal.aborted) return;
    drawnKey = getGeneratorKey(mix);
    board.tiles.ariaBusy = "true";
    await loadSamplePhotos().then(() => canDraw(mix) && drawReducedPhotos()).catch(reportFailure);
    board.tiles.ariaBusy = null;
    renderTiles();
  });

  // Separate from drawSketches, so that the sliders respond while large files are read.
  const reduceAddedPhotos = createCoalescedTask(async () => {
    for (const photo of listPhotos()) {
      if (signal.aborted || !canDraw(mix)) return;
      if (photo.error || getReducedPhoto(photo, mix.model) || !listPhotos().includes(photo)) continue;
      try {
        await reducePhoto(photo, mix);
      } catch (error) {
        return reportFailure(error);
      }
      drawSketches();
    }
  });

  function refreshSketches() {
    renderTiles();
    drawSketches();
    reduceAddedPhotos();
  }

  function changePhotos(change) {
    if (!mix || container.hidden) return;
    try {
      change();
      setMessage(board.error, "");
    } catch (error) {
      setMessage(board.error, error.message);
    }
    refreshSketches();
  }

  function resetBlend() {
    seed = 0;
    listWeights = createBlendControl(board.blend, mix.activeMembers, { ownStudio, onChange: drawSketches });
  }

  const addFiles = (files) => files.length && changePhotos(() => addPhotos(files));
  handleDrops(board.element, signal, addFiles);
  board.add.addEventListener("click", () => board.files.click());
  board.files.addEventListener("change", () => {
    addFiles(board.files.files);
    board.files.value = "";
  });
  board.clear.addEventListener("click", () => changePhotos(() => removePhotos(listPhotos())));
  board.downloadAll.addEventListener("click", () => downloadSketches(mix.name || mix.id, listTiles().filter((tile) => tile.png)));
  board.reset.addEventListener("click", () => {
    resetBlend();
    drawSketches();
  });
  board.vary.addEventListener("click", () => {
    seed++;
    drawSketches();
  });
  container.append(board.element);

  return (latestMix) => {
    const hasNewMembers = !mix || getMemberKey(mix) !== getMemberKey(latestMix);
    mix = latestMix;
    container.hidden = !mix.isLive && !mix.hasGenerator;
    if (container.hidden) return;
    if (hasNewMembers) {
      sketches = new Map();
      resetBlend();
    }
    if (drawnKey !== getGeneratorKey(mix) || listPhotos().length === 0) refreshSketches();
  };
}
