// Trials of partners' styles on the designer's own photos. A trial is an ordinary mix of her style and one other.

import { callAgent } from "./api.js";
import { generateMixId, parseMix } from "./mix.js";
import { fetchSamplePhotos, listOwnPhotos, selectPhotos } from "./photos.js";
import { startPolling } from "./tasks.js";
import { getMaxShare } from "./terms.js";
import { updateWorkspace, workspaceEvents } from "./workspace.js";

const MIX_INTERVAL_MS = 400;
const TRIAL_FORMAT = { size: 384 };
/** A request needs a positive weight for the designer's own style. */
const MAX_REQUESTED_SHARE = 0.99;

const listTrialWeights = (own, { studio, style }, share) => [{ ...own, weight: 1 - share }, { studio, style, weight: share }];
const findLatestPhoto = () => listOwnPhotos().findLast((photo) => photo.id);

/** Calls onChange whenever the result of getTrial, a { pngs, note }, changes. */
export function createTrials(signal, onChange) {
  // By label. A trial has the `id` of its request, and once it is drawn the `photoKey` of its photo.
  const trials = new Map();

  async function updateTrial(trial) {
    const photo = findLatestPhoto();
    if (!trial.selector || trial.photoKey === (photo?.key ?? "")) return;
    const mix = parseMix(await callAgent("GetMix", { mix: trial.selector }));
    trial.note = mix.explanation;
    if (mix.hasGenerator) {
      const [{ studio, style }, partner] = mix.styles;
      const [share, photos] = [getMaxShare(partner), photo ? [photo] : (await fetchSamplePhotos(mix.model, style)).slice(0, 1)];
      const weights = listTrialWeights({ studio, style }, partner, share);
      const { sketches: [sketch] } = await callAgent("Draw", { mix: mix.selector, ...selectPhotos(photos), weights, format: TRIAL_FORMAT });
      trial.pngs = sketch.png ? [sketch.png] : [];
      trial.note = [sketch.error, sketch.warning, mix.qualityProblem && `Poor result: ${mix.qualityProblem}.`,
        share < 1 && `Shown at ${Math.round(100 * share)}%, beside your style.`].filter(Boolean).join(" ");
    }
    if (mix.hasGenerator || !mix.isLive) trial.photoKey = photo?.key ?? "";
    if (!mix.hasGenerator && !mix.isLive) trial.id = trial.selector = undefined; // It can be tried again.
    onChange();
  }

  const updateTrials = () => Promise.all([...trials.values()].map((trial) => updateTrial(trial).catch((error) => {
    trial.note = error.message;
    if (error.code !== "unreachable") trial.photoKey = findLatestPhoto()?.key ?? "";
    onChange();
  })));
  const refreshTrials = startPolling(signal, () => MIX_INTERVAL_MS, updateTrials, () => {});
  workspaceEvents.addEventListener("change", refreshTrials, { signal });

  return {
    getTrial: (label) => trials.get(label),
    /** Repeating it after a lost response creates one mix. */
    async startTrial(own, entry, model) {
      const trial = trials.get(entry.label) ?? {};
      trials.set(entry.label, trial);
      trial.id ??= generateMixId();
      await updateWorkspace("GetWorkspace");
      const weights = listTrialWeights(own, entry, Math.min(MAX_REQUESTED_SHARE, getMaxShare(entry)));
      const created = await callAgent("CreateMix", { id: trial.id, name: `Trial of ${entry.label.slice(0, 39)}`, model, style: own.style, weights });
      Object.assign(trial, { selector: parseMix(created).selector, photoKey: undefined, note: created.explanation });
      onChange();
    },
  };
}
