// The page's view of a LocalMix.

import { setText } from "../modules/dom.js";
import { computePercentages, formatList } from "../modules/format.js";
import { limitShares } from "./terms.js";

const STATE_LABELS = {
  queued: "Queued", running: "Learning", waiting: "Waiting", complete: "Ready", partial: "Ready, in part",
  failed: "Failed", cancelled: "Cancelled", poor: "Poor result", outdated: "Outdated",
};
const MAX_NAME_BYTES = 128;
/** Exceeds the rounding of a weight to parts per million, in tenths of a percent. */
const SHARE_TOLERANCE = 0.002;

/** A style is named STUDIO, or STUDIO/NAME if it is not its studio's default style. */
export const formatLabel = ({ studio, style }) => (style ? `${studio}/${style}` : studio);
export const formatStyleName = (name) => name || "Default style";
const hasVisibleText = (text = "") => /[^\s\p{Default_Ignorable_Code_Point}]/u.test(text);
export const generateMixId = () => `mix-${crypto.randomUUID().replaceAll("-", "").slice(0, 12)}`;

/** Returns copies of a mix's remaining styles, with the shares that a sketch has under the terms. */
function computeDefaultBlend(styles) {
  const total = styles.reduce((sum, style) => sum + style.weight, 0);
  return limitShares(styles.map((style) => ({ ...style, weight: style.weight / total })));
}

/** Flattens a LocalMix and fills in the defaults that JSON omits. `members` are studios, and `styles` are what is blended. */
export function parseMix({ mix: { spec, status }, ...local }) {
  const members = spec.request.cohort.map((share, index) => ({ ...status.members[index], index, studio: share.studio }));
  const activeMembers = members.filter((member) => !member.dropReason);
  const styles = local.styles.map((style, index) => ({ ...style, index, label: formatLabel(style) }));
  const state = status.state.replace("MIX_STATE_", "").toLowerCase();
  return {
    name: "", explanation: "", plannedRoundCount: 0, completedFraction: 0, previewLabels: [], repeatedMixes: [], ...local,
    number: spec.number,
    selector: `#${spec.number}`,
    id: spec.request.id,
    isSealed: Boolean(spec.request.headKey),
    model: spec.request.model,
    usesDeposits: spec.request.usesDeposits ?? false,
    designer: spec.request.designer ?? "",
    createdUnixMs: spec.createdUnixMs ?? 0,
    title: hasVisibleText(local.name) ? local.name : `With ${formatList(styles.slice(1).map((style) => style.label))}`,
    state,
    isLive: ["queued", "running", "waiting"].includes(state),
    members,
    activeMembers,
    styles,
    activeStyles: computeDefaultBlend(styles.filter((style) => activeMembers.some((member) => member.studio === style.studio))),
    version: status.version ?? 0,
    isCollectingStyles: status.isCatchUp ?? false,
    hasFinishedRounds: status.hasFinishedRounds ?? false,
    hasGenerator: local.generator !== undefined,
  };
}

export function renderState(element, mix) {
  const state = mix.qualityProblem ? "poor" : mix.isOutdated ? "outdated" : mix.state;
  element.className = `state ${state}`;
  setText(element, STATE_LABELS[state] + (mix.isBlendUnverified ? ", unverified" : ""));
}

/** Returns each style's percentage. They sum to 100, and have a decimal only if some share needs exactly one. */
export function computeShares(styles) {
  const weights = styles.map((style) => style.weight);
  const total = weights.reduce((sum, weight) => sum + weight, 0);
  const isInteger = (value) => Math.abs(value - Math.round(value)) < SHARE_TOLERANCE;
  const scale = weights.some((weight) => isInteger((1000 * weight) / total) && !isInteger((100 * weight) / total)) ? 10 : 1;
  return computePercentages(weights, 100 * scale).map((unitCount) => unitCount / scale);
}

/** Lists the actual shares, which grow when a member is dropped. A failed mix keeps the requested ones. */
export function formatShares(mix) {
  const styles = mix.state === "failed" ? mix.styles : mix.activeStyles;
  const percentages = computeShares(styles);
  return styles.map((style, position) => `${style.label}\u00a0${percentages[position]}%`).join(" · ");
}

/** Throws the designer's version of the agent's refusal, which counts bytes. */
export function validateName(name) {
  if (name.startsWith("#")) throw new Error("A name cannot begin with #, which marks the number of a mix.");
  if (new TextEncoder().encode(name).length > MAX_NAME_BYTES) {
    throw new Error(`This name is too long. It can have ${MAX_NAME_BYTES} plain letters, and fewer of other characters.`);
  }
}
