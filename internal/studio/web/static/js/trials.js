// Trials of partners' styles on the designer's own photos. A trial is an ordinary mix of her style and one other.

import { callAgent } from "./api.js";
import { formatLabel, generateMixId, parseMix } from "./mix.js";
import { fetchSamplePhotos, getSelectedPhoto, selectPhotos } from "./photos.js";
import { startPolling } from "./tasks.js";
import { describeTerms, getMaxShare } from "./terms.js";
import { getWorkspace, updateWorkspace, workspaceEvents } from "./workspace.js";

const MIX_INTERVAL_MS = 400;
const TRIAL_FORMAT = { size: 384 };
const SEARCHED_MIX_COUNT = 25;
const NO_PNGS = [];
/** A request needs a positive weight for the designer's own style. */
const MAX_REQUESTED_SHARE = 0.99;

const listTrialWeights = (own, { studio, style }, share) => [{ ...own, weight: 1 - share }, { studio, style, weight: share }];
/** It changes with the selected photo and with its outline. */
const getDrawingKey = () => JSON.stringify([getSelectedPhoto()?.key, getWorkspace().correctionsVersion]);

/** Returns the caller's mix that has what a new one of request would have, or undefined. */
async function findEarlierTrial(request, entry) {
  const [plan, { mixes = [] }] = await Promise.all([callAgent("PlanMix", request),
    callAgent("ListMixes", { filter: request.name, scope: "MIX_SCOPE_CALLER", limit: SEARCHED_MIX_COUNT })]);
  const formatLabels = (styles) => styles.map(formatLabel).join();
  return mixes.map(parseMix).find((mix) => mix.name === request.name && mix.model === plan.model &&
    formatLabels(mix.styles) === formatLabels(plan.weights) && describeTerms(mix.styles[1]) === describeTerms(entry) &&
    (mix.isLive || (mix.hasGenerator && !mix.isOutdated)));
}

/** Returns { pngs, note } for a finished trial. Without photo, it draws a sample. */
async function drawTrial(mix, photo) {
  const [{ studio, style }, partner] = mix.styles;
  const [share, photos] = [getMaxShare(partner), photo ? [photo] : (await fetchSamplePhotos(mix.model, style)).slice(0, 1)];
  const weights = listTrialWeights({ studio, style }, partner, share);
  const { sketches: [sketch] } = await callAgent("Draw", { mix: mix.selector, ...selectPhotos(photos), weights, format: TRIAL_FORMAT });
  if (sketch.error) return { pngs: NO_PNGS, note: `${photos[0].name} cannot be drawn: ${sketch.error}.` };
  const notes = [photo ? `This is ${photo.name}.` : "This is a sample of your studio’s photos.",
    sketch.warning && `It may be wrong: ${sketch.warning}.`, mix.qualityProblem && `Poor result: ${mix.qualityProblem}.`,
    share < 1 && `Shown at ${Math.round(100 * share)}%, beside your style.`];
  return { pngs: [sketch.png], note: notes.filter(Boolean).join(" ") };
}

/**
 * A trial belongs to a partner's style and to the { own, model } of getSettings. Calls onChange whenever the result of getTrial, a
 * { selector, pngs, note }, changes. It never has the sketch of another photo than the selected one.
 */
export function createTrials(signal, getSettings, onChange) {
  // A trial has the `id` of its request, and once it is drawn the `drawingKey` of its pngs.
  const trials = new Map();
  const getTrialKey = (label) => JSON.stringify([label, getSettings()]);

  async function updateTrial(trial) {
    const [photo, drawingKey] = [getSelectedPhoto(), getDrawingKey()];
    if (!trial.selector || trial.drawingKey === drawingKey || photo?.file) return;
    try {
      const mix = parseMix(await callAgent("GetMix", { mix: trial.selector }));
      if (mix.hasGenerator) Object.assign(trial, await drawTrial(mix, photo), { drawingKey });
      else Object.assign(trial, { pngs: undefined, note: mix.explanation, drawingKey: undefined });
      if (!mix.hasGenerator && !mix.isLive) trial.id = trial.selector = undefined; // It can be tried again.
    } catch (error) {
      Object.assign(trial, { pngs: NO_PNGS, note: error.message, drawingKey: error.code === "unreachable" ? undefined : drawingKey });
      if (error.code === "MIX_UNKNOWN") trial.id = trial.selector = undefined;
    }
    onChange();
  }

  const refreshTrials = startPolling(signal, () => MIX_INTERVAL_MS, () => Promise.all([...trials.values()].map(updateTrial)), () => {});
  for (const listener of [onChange, refreshTrials]) workspaceEvents.addEventListener("change", listener, { signal });

  return {
    getTrial(label) {
      const [trial, photo] = [trials.get(getTrialKey(label)), getSelectedPhoto()];
      if (!trial?.selector || (!photo?.file && [undefined, getDrawingKey()].includes(trial.drawingKey))) return trial;
      return { selector: trial.selector, pngs: NO_PNGS, note: photo?.error ? `No sketch for ${photo.name}.` : "Drawing…" };
    },
    /** Repeating it after a lost response creates one mix. */
    async startTrial(entry) {
      const [key, { own, model }] = [getTrialKey(entry.label), getSettings()];
      const trial = trials.get(key) ?? {};
      trials.set(key, trial);
      trial.id ??= generateMixId();
      await updateWorkspace("GetWorkspace");
      const weights = listTrialWeights(own, entry, Math.min(MAX_REQUESTED_SHARE, getMaxShare(entry)));
      const request = { id: trial.id, name: `Trial of ${entry.label.slice(0, 39)}`, model, style: own.style, weights };
      const mix = (await findEarlierTrial(request, entry)) ?? parseMix(await callAgent("CreateMix", request));
      Object.assign(trial, { selector: mix.selector, drawingKey: undefined, note: mix.explanation });
      onChange();
    },
  };
}
