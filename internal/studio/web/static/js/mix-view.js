// One mix: its title and actions, its progress, and its sketches.

import { cloneTemplate, setMessage, setText } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent } from "./api.js";
import { createBoard } from "./board.js";
import { exportGenerator } from "./downloads.js";
import { openDialog, runAction, showToast } from "./feedback.js";
import { generateMixId, parseMix, renderState, validateName } from "./mix.js";
import { createProgress } from "./progress.js";
import { requestRefresh, startPolling } from "./tasks.js";
import { updateWorkspace } from "./workspace.js";

const RUNNING_INTERVAL_MS = 250;
const IDLE_INTERVAL_MS = 2000;

function askForName(mix) {
  const text = "Only your studio sees the name.";
  openDialog({ title: "Rename this mix", text, confirmLabel: "Rename", initialValue: mix.name }, async (name) => {
    validateName(name);
    await callAgent("RenameMix", { mix: mix.selector, name });
  });
}

function askToCancel(mix) {
  const text = "What it has learned so far is lost, and what it has sent is not taken back. You can start the same mix again.";
  openDialog({ title: `Cancel “${mix.title}”?`, text, confirmLabel: "Cancel mix" }, () =>
    callAgent("CancelMix", { mix: mix.selector }));
}

function askToDelete(mix) {
  const text = "Nobody in your studio can draw with it afterwards, and this cannot be undone. Kept sketches stay. " +
    "Everyone’s saved blends of it are lost, unless it has been refreshed or tried again: the new mix has them too.";
  openDialog({ title: `Delete “${mix.title}”?`, text, confirmLabel: "Delete" }, async () => {
    await callAgent("DeleteMix", { mix: mix.selector });
    showToast(`Deleted “${mix.title}”.`);
    location.hash = "#/mixes";
  });
}

/** Reports a request that would be refused before it asks. */
async function askToRepeat(mix) {
  const request = { mix: mix.selector, id: generateMixId() };
  await callAgent("PlanRepeatedMix", request);
  const text = "A new mix with the same name and shares learns from the current drawings, and has your saved blends. " +
    "This one stays until you delete it.";
  openDialog({ title: `Start “${mix.title}” again?`, text, confirmLabel: "Start mixing" }, async () => {
    location.hash = `#/mixes/${(await callAgent("RepeatMix", request)).mix.spec.number}`;
  });
}

export function createMixView(session, signal, number) {
  const view = cloneTemplate("mix-view");
  const { studio } = session.status;
  const updateProgress = createProgress(view.progress);
  const board = createBoard(view.board, signal, studio);
  let mix;

  async function loadMix() {
    const isFirstLoad = mix === undefined;
    const previousState = mix?.state;
    if (isFirstLoad) await updateWorkspace("GetWorkspace");
    mix = parseMix(await callAgent("GetMix", { mix: `#${number}` }));
    if (signal.aborted) return;
    if (mix.members[0].studio !== studio) return location.replace("#/sharing");
    setMessage(view.error, "");
    view.body.hidden = false;
    setText(view.name, mix.title);
    renderState(view.state, mix);
    setText(view.designer, mix.designer);
    setText(view.detail,
      ["", formatTime(mix.createdUnixMs), mix.id, mix.model, mix.timing].filter((text) => text !== undefined).join(" · "));
    if (!isFirstLoad && previousState !== mix.state) requestRefresh();
    if (previousState === "running" && mix.hasGenerator && !mix.isLive) showToast(`“${mix.title}” is ready.`);
    view.rename.hidden = !mix.isChangeable;
    view.cancel.hidden = !mix.isChangeable || !mix.isLive;
    view.remove.hidden = !mix.isChangeable || mix.isLive;
    view.exportGenerator.hidden = !mix.hasGenerator || mix.activeStyles.some((style) => style.terms);
    const isFlawless = mix.state === "complete" && mix.hasGenerator && !mix.qualityProblem && !mix.isOutdated;
    view.repeat.hidden = mix.isLive || isFlawless;
    setText(view.repeat, mix.isOutdated ? "Refresh" : "Try again");
    setMessage(view.outcome, view.repeat.hidden && !mix.isBlendUnverified ? "" : mix.explanation);
    updateProgress(mix);
    board.showMix(mix);
  }

  // While the agent is unreachable, the shell's banner says so and the last state stays visible.
  function reportError(error) {
    if (error.code === "unreachable" && mix) return;
    view.body.hidden = true;
    setMessage(view.error, error.message);
  }

  view.rename.addEventListener("click", () => askForName(mix));
  view.cancel.addEventListener("click", () => askToCancel(mix));
  view.remove.addEventListener("click", () => askToDelete(mix));
  view.repeat.addEventListener("click", () => runAction(view.repeat, () => askToRepeat(mix)));
  view.exportGenerator.addEventListener("click",
    () => runAction(view.exportGenerator, () => exportGenerator(board.getFileSettings(), mix.name || mix.id)));
  startPolling(signal, () => (mix?.state === "running" ? RUNNING_INTERVAL_MS : IDLE_INTERVAL_MS), loadMix, reportError);
  return view.element;
}
