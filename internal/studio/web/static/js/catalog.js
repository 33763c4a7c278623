// The styles that a new mix can blend, with samples that the studio's own generators draw.

import { callAgent } from "./api.js";
import { formatLabel, parseMix } from "./mix.js";
import { fetchSamplePhotos, selectPhotos } from "./photos.js";
import { allowsUnmixedUse, describeTerms } from "./terms.js";

/** The number of recent mixes that are searched for a generator of each style. */
const SEARCHED_MIX_COUNT = 200;
const SAMPLE_COUNT = 3;
const SAMPLE_FORMAT = { size: 192 };

// An entry is { studio, style, label, isAvailable, detail, description, models, terms }.

export function listOwnEntries({ studio, styles = [] }) {
  return styles.map(({ name: style, pairCount = 0, problem, activity, description }) => ({
    studio, style, label: formatLabel({ studio, style }), isAvailable: !problem, description,
    detail: `Your studio · ${problem ?? activity ?? `${pairCount} drawings`}`,
  }));
}

function describeAvailability(isOnline, { hasDeposit }) {
  if (isOnline) return "Online";
  return hasDeposit ? "Offline, but ready to mix" : "Offline: the mix will wait for them";
}

export function listPartnerEntries({ studio, isOnline, isSharedWithCaller, requiresApproval, profile = {} }) {
  const styles = profile.styles ?? (isSharedWithCaller ? [{ requiresApproval }] : []);
  const { description, models } = profile;
  if (styles.length === 0) return [{ studio, label: studio, isAvailable: false, detail: "Does not share with you", description }];
  return styles.map((style) => ({
    studio, style: style.style, label: formatLabel({ studio, ...style }), isAvailable: true, models, terms: style.terms,
    description: [description, style.description].filter(Boolean).join(" · "),
    detail: [describeAvailability(isOnline, style), style.requiresApproval && "asks its owner first", describeTerms(style)]
      .filter(Boolean).join(" · "),
  }));
}

/** Returns the size in a built-in model's name, or 0. */
const getImageSize = (mix) => Number(/^sketch(\d+)-/.exec(mix.model)?.[1] ?? 0);

/** Calls showSamples(label, pngs) for each available entry that one of the studio's generators draws, with the largest good model. */
export async function drawSamples(entries, signal, showSamples) {
  const { mixes = [] } =
    await callAgent("ListMixes", { states: ["MIX_STATE_COMPLETE", "MIX_STATE_PARTIAL"], limit: SEARCHED_MIX_COUNT });
  const candidates = mixes.map(parseMix).filter((mix) => mix.hasGenerator)
    .sort((left, right) => Boolean(left.qualityProblem) - Boolean(right.qualityProblem) || getImageSize(right) - getImageSize(left));
  const photosByModel = new Map();
  for (const { studio, style, label, isAvailable } of entries) {
    const mix = candidates.find((candidate) => candidate.activeStyles.some((held) => held.label === label && allowsUnmixedUse(held)));
    if (!mix || !isAvailable || signal.aborted) continue;
    if (!photosByModel.get(mix.model)?.length) photosByModel.set(mix.model, await fetchSamplePhotos(mix.model, mix.styles[0].style));
    const photos = photosByModel.get(mix.model).slice(0, SAMPLE_COUNT);
    if (photos.length === 0) continue;
    const request =
      { mix: mix.selector, ...selectPhotos(photos), weights: [{ studio, style, weight: 1 }], format: SAMPLE_FORMAT };
    const { sketches = [] } = await callAgent("Draw", request).catch(() => ({})); // An external model may have no trainer now.
    showSamples(label, sketches.map((sketch) => sketch.png).filter(Boolean));
  }
}
