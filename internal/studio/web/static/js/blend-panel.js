// The blend and the pen variation with which a designer draws. The agent keeps the current ones and her named ones for each mix.

import { cloneTemplate, createRowUpdater, setMessage } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { listWeights, renderBlendControl, validateShares } from "./blend.js";
import { offerUndo, openDialog, runAction } from "./feedback.js";
import { formatLabel, validateName } from "./mix.js";
import { bindIconButton } from "./tiles.js";
import { getWorkspace, updateWorkspace, workspaceEvents } from "./workspace.js";

/** A slider that has rested this long is saved. */
const SAVE_DELAY_MS = 400;

/** The current SavedBlend of each mix that the agent has not confirmed. */
const unsavedBlends = new Map();
let saveTimer;

function saveBlends() {
  for (const [number, blend] of unsavedBlends) {
    updateWorkspace("SaveBlend", blend).then(() => unsavedBlends.get(number) === blend && unsavedBlends.delete(number),
      scheduleSave);
  }
}

function scheduleSave() {
  clearTimeout(saveTimer);
  saveTimer = setTimeout(saveBlends, SAVE_DELAY_MS);
}

addEventListener("pagehide", () => {
  for (const blend of unsavedBlends.values()) callAgent("SaveBlend", blend, { keepalive: true }).catch(() => {});
});

/** Returns the mix's active styles with the weights of a SavedBlend, or with their own if it has none for them. */
function applyWeights(mix, blend) {
  const saved = new Map(blend?.weights.map((entry) => [formatLabel(entry), entry.weight]));
  const hasSavedWeight = mix.activeStyles.some((style) => saved.get(style.label) > 0);
  const getWeight = (style) => (hasSavedWeight ? saved.get(style.label) ?? 0 : style.weight);
  const total = mix.activeStyles.reduce((sum, style) => sum + getWeight(style), 0);
  return mix.activeStyles.map((style) => ({ ...style, weight: getWeight(style) / total }));
}

function describeDroppedStyles(mix, blend) {
  const labels = (blend?.weights ?? []).filter((entry) => entry.weight > 0).map(formatLabel)
    .filter((label) => !mix.activeStyles.some((style) => style.label === label));
  return labels.length ? `This blend was saved with ${formatList(labels)}, which the mix no longer has, so its shares have changed.` : "";
}

/** Returns the named blends of mix and of the mixes that it repeats. Of two with one name, it returns that of the newer mix. */
function listNamedBlends(mix) {
  const numbers = mix ? [mix.number, ...mix.repeatedMixes].reverse() : [];
  const blends = numbers.flatMap((number) => getWorkspace().blends.filter((blend) => blend.mix === number && blend.name));
  return [...new Map(blends.map((blend) => [blend.name, blend])).values()];
}

async function removeBlend(blend) {
  await updateWorkspace("SaveBlend", { mix: blend.mix, name: blend.name });
  offerUndo(`Removed the blend ${blend.name}.`, async () => {
    await updateWorkspace("GetWorkspace");
    if (getWorkspace().blends.some((other) => other.mix === blend.mix && other.name === blend.name)) {
      throw new Error(`Another blend is now named ${blend.name}. Remove that one first.`);
    }
    await updateWorkspace("SaveBlend", blend);
  });
}

/** Drives the parts of the template "board" that set the blend. Call showMix first, and again when the mix's styles change. */
export function createBlendPanel(board, signal, onChange) {
  let mix, styles, seed;
  // The stored blend that this page has last seen. A different one is from another browser.
  let storedKey;
  const findBlend = (name) => listNamedBlends(mix).find((blend) => blend.name === name);
  const getStoredBlend = () => getWorkspace().blends.find((blend) => blend.mix === mix?.number && !blend.name);
  const buildBlend = () => ({ mix: mix.number, weights: listWeights(styles), seed });

  function recordChange() {
    unsavedBlends.set(mix.number, buildBlend());
    scheduleSave();
    onChange();
  }

  function showBlend(blend) {
    styles = applyWeights(mix, blend);
    seed = Number(blend?.seed ?? 0);
    renderBlendControl(board.blend, styles, { onChange: recordChange, onRound: onChange });
    setMessage(board.blendNote, describeDroppedStyles(mix, blend));
  }

  function followStoredBlend() {
    const previousKey = storedKey;
    storedKey = JSON.stringify(getStoredBlend());
    if (!mix || storedKey === previousKey || unsavedBlends.has(mix.number)) return;
    showBlend(getStoredBlend());
    onChange();
  }

  function selectBlend(blend) {
    showBlend(blend);
    recordChange();
  }

  const updateNamedBlends = createRowUpdater(board.namedBlends, (blend) => blend.name, ({ name }) => {
    const row = cloneTemplate("named-blend");
    row.select.textContent = name;
    row.select.addEventListener("click", () => selectBlend(findBlend(name)));
    bindIconButton(row.remove, `Remove the blend ${name}`, () => removeBlend(findBlend(name)));
    return { element: row.element, update: () => {} };
  });
  const renderNamedBlends = () => updateNamedBlends(listNamedBlends(mix));

  workspaceEvents.addEventListener("change", renderNamedBlends, { signal });
  workspaceEvents.addEventListener("change", followStoredBlend, { signal });
  board.reset.addEventListener("click", () => selectBlend(undefined));
  board.vary.addEventListener("click", async () => {
    await updateWorkspace("GetWorkspace").catch(() => {}); // The banner reports outages.
    seed++;
    recordChange();
  });
  board.saveBlend.addEventListener("click", () => runAction(board.saveBlend, () => {
    validateShares(board.blend);
    const blend = buildBlend(); // Another browser can change the shown blend while the dialog is open.
    const text = "It keeps these shares and this variation of the pen. A name that you have used before is replaced.";
    openDialog({ title: "Name this blend", text, confirmLabel: "Save", initialValue: "" }, async (name) => {
      validateName(name);
      if (!name) throw new Error("Type a name.");
      await updateWorkspace("SaveBlend", { ...blend, name, mix: findBlend(name)?.mix ?? blend.mix });
    });
  }));

  return {
    getSettings: () => ({ mix: mix.selector, weights: listWeights(styles), seed }),
    showMix(latestMix) {
      mix = latestMix;
      storedKey = JSON.stringify(getStoredBlend());
      showBlend(unsavedBlends.get(mix.number) ?? getStoredBlend());
      renderNamedBlends();
    },
  };
}
