// The page's view of a LocalMix.

import { setText } from "../modules/dom.js";
import { computePercentages, formatList } from "../modules/format.js";

const STATE_LABELS = {
  queued: "Queued", running: "Learning", waiting: "Waiting", complete: "Ready", partial: "Ready, in part", failed: "Failed", cancelled: "Cancelled",
};
const MAX_NAME_BYTES = 128;

/** Flattens a LocalMix and fills in the defaults that JSON omits. A member's weight is its share of the request. */
export function parseMix(local) {
  const { spec, status } = local.mix;
  const totalPpm = spec.request.cohort.reduce((sum, share) => sum + share.weightPpm, 0);
  const members = spec.request.cohort.map((share, index) => ({ ...status.members[index], index, studio: share.studio, weight: share.weightPpm / totalPpm }));
  const state = status.state.replace("MIX_STATE_", "").toLowerCase();
  return {
    number: spec.number,
    selector: `#${spec.number}`,
    id: spec.request.id,
    model: spec.request.model,
    designer: spec.request.designer ?? "",
    createdUnixMs: spec.createdUnixMs,
    name: local.name ?? "",
    title: local.name || `With ${formatList(members.slice(1).map((member) => member.studio))}`,
    state,
    isLive: ["queued", "running", "waiting"].includes(state),
    members,
    activeMembers: members.filter((member) => !member.dropReason),
    version: status.version ?? 0,
    plannedRoundCount: local.plannedRoundCount ?? 0,
    hasFinishedRounds: status.hasFinishedRounds ?? false,
    completedFraction: local.completedFraction ?? 0,
    etaMs: local.etaMs,
    explanation: local.explanation ?? "",
    hasGenerator: local.generator !== undefined,
    hasPreview: local.hasPreview ?? false,
  };
}

export function renderState(element, mix) {
  element.className = `state ${mix.state}`;
  setText(element, STATE_LABELS[mix.state]);
}

/** Lists the actual shares, which grow when a member is dropped. A failed mix keeps the requested ones. */
export function formatShares(mix) {
  const members = mix.state === "failed" ? mix.members : mix.activeMembers;
  const percentages = computePercentages(members.map((member) => member.weight));
  return members.map((member, position) => `${member.studio}\u00a0${percentages[position]}%`).join(" · ");
}

/** Throws the designer's version of the agent's refusal, which counts bytes. */
export function validateName(name) {
  if (name.startsWith("#")) throw new Error("A name cannot begin with #, which marks the number of a mix.");
  if (new TextEncoder().encode(name).length > MAX_NAME_BYTES) throw new Error(`This name is too long. It can have ${MAX_NAME_BYTES} plain letters, and fewer of other characters.`);
}
