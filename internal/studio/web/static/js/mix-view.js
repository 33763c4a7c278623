// One mix: its title and actions, its progress, and its sketches.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent, isOwner } from "./api.js";
import { createBoard } from "./board.js";
import { openDialog, runAction, showToast } from "./feedback.js";
import { decodeBase64, saveFile } from "./files.js";
import { parseMix, renderState, validateName } from "./mix.js";
import { createProgress } from "./progress.js";
import { requestRefresh, startPolling } from "./tasks.js";

const RUNNING_INTERVAL_MS = 250;
const IDLE_INTERVAL_MS = 2000;

function askForName(mix) {
  openDialog({ title: "Rename this mix", text: "Only your studio sees the name.", confirmLabel: "Rename", initialValue: mix.name }, async (name) => {
    validateName(name);
    await callAgent("RenameMix", { mix: mix.selector, name });
  });
}

function askToCancel(mix) {
  const text = "It stops for good, and what it has learned so far is lost. You can start the same mix again.";
  openDialog({ title: `Cancel “${mix.title}”?`, text, confirmLabel: "Cancel mix" }, () => callAgent("CancelMix", { mix: mix.selector }));
}

function askToDelete(mix) {
  const text = "Nobody in your studio can draw with it afterwards, and this cannot be undone. Sketches that you have downloaded stay yours.";
  openDialog({ title: `Delete “${mix.title}”?`, text, confirmLabel: "Delete" }, async () => {
    await callAgent("DeleteMix", { mix: mix.selector });
    showToast(`Deleted “${mix.title}”.`);
    location.hash = "#/mixes";
  });
}

async function exportGenerator(mix) {
  const { safetensors } = await callAgent("ExportGenerator", { mix: mix.selector });
  saveFile(`${mix.name || mix.id}.safetensors`, new Blob([decodeBase64(safetensors)]));
}

export function createMixView(session, signal, number) {
  const view = cloneTemplate("mix-view");
  const { studio, account } = session.status;
  const updateProgress = createProgress(view.progress);
  const updateBoard = createBoard(view.board, signal, studio);
  let mix;

  async function loadMix() {
    const isFirstLoad = mix === undefined;
    const previousState = mix?.state;
    mix = parseMix(await callAgent("GetMix", { mix: `#${number}` }));
    if (signal.aborted) return;
    if (mix.members[0].studio !== studio) return location.replace("#/sharing");
    const canChange = isOwner(account) || mix.designer === account.name;
    setMessage(view.error, "");
    view.body.hidden = false;
    setText(view.name, mix.title);
    renderState(view.state, mix);
    if (isFirstLoad) view.detail.append(createElement("bdi", "", mix.designer), ` · ${formatTime(mix.createdUnixMs)} · ${mix.id}`);
    else if (previousState !== mix.state) requestRefresh();
    if (previousState === "running" && mix.hasGenerator && !mix.isLive) showToast(`“${mix.title}” is ready.`);
    view.rename.hidden = !canChange;
    view.cancel.hidden = !canChange || !mix.isLive;
    view.remove.hidden = !canChange || mix.isLive;
    view.exportGenerator.hidden = !mix.hasGenerator;
    setMessage(view.outcome, mix.isLive || (mix.state === "complete" && mix.hasGenerator) ? "" : mix.explanation);
    updateProgress(mix, canChange);
    updateBoard(mix);
  }

  // While the agent is unreachable, the shell's banner says so and the last state stays visible.
  function reportError(error) {
    if (error.code === "unreachable" && mix) return;
    view.body.hidden = true;
    setMessage(view.error, error.code === "not_found" ? "This mix does not exist, or it has been deleted." : error.message);
  }

  view.rename.addEventListener("click", () => askForName(mix));
  view.cancel.addEventListener("click", () => askToCancel(mix));
  view.remove.addEventListener("click", () => askToDelete(mix));
  view.exportGenerator.addEventListener("click", () => runAction(view.exportGenerator, () => exportGenerator(mix)));
  startPolling(signal, () => (mix?.state === "running" ? RUNNING_INTERVAL_MS : IDLE_INTERVAL_MS), loadMix, reportError);
  return view.element;
}
