// The progress of a live mix: rounds, the ETA, and whom it waits for.

import { cloneTemplate, createElement, createRowUpdater, setText } from "../modules/dom.js";
import { formatDuration, formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { openDialog } from "./feedback.js";

const ROLE_LABELS = {
  MEMBER_ROLE_EXPECTED: "training", MEMBER_ROLE_DELIVERED: "done with this round", MEMBER_ROLE_SKIPPED: "busy, skips this round",
};

const DEPOSIT_NEED_LABELS = {
  DEPOSIT_NEED_DEPOSIT: "style not deposited yet", DEPOSIT_NEED_REVISION: "latest drawings not deposited yet",
  DEPOSIT_NEED_KEY: "key not sent yet",
};

/** A member of a mix of deposits matters only while something of it is missing. */
function describeDepositor(member) {
  const need = DEPOSIT_NEED_LABELS[member.depositNeed];
  if (!need) return member.isAwaited ? "offline" : "ready";
  return [member.isOffline ? "offline" : member.pauseReason, need].filter(Boolean).join(", ");
}

function describeMember(member, mix) {
  if (member.dropReason) return "left out";
  if (mix.hasFinishedRounds && member.index > 0) return "style received";
  if (member.needsApproval) return "has not approved yet";
  if (mix.usesDeposits && !mix.hasFinishedRounds) return describeDepositor(member);
  if (member.isOffline) return "offline";
  if (member.pauseReason) return member.pauseReason;
  if (member.isStalled) return "online, but not training";
  return mix.hasFinishedRounds ? "training" : ROLE_LABELS[member.role] ?? "ready";
}

function describeStage(mix) {
  if (mix.state === "queued") return "In the queue";
  const awaited = mix.members.filter((member) => member.isAwaited).map((member) => member.studio);
  if (mix.state === "waiting") return `Waiting for ${formatList(awaited)}`;
  if (mix.hasFinishedRounds) return "Learning to draw your blend";
  if (mix.usesDeposits || mix.isCollectingStyles || mix.version >= mix.plannedRoundCount) return "Collecting the styles";
  return `Round ${mix.version + 1} of ${mix.plannedRoundCount}`;
}

function describeEta(mix) {
  if (mix.state !== "running") return "";
  return mix.etaMs === undefined ? "Estimating the time…" : `About ${formatDuration(Math.max(1000, mix.etaMs))} left`;
}

/** Returns the awaited studios if a blend remains without them. */
function listDroppableStudios(mix) {
  const awaited = mix.activeMembers.filter((member) => member.isAwaited && member.index > 0);
  return mix.state === "waiting" && mix.activeMembers.length - awaited.length >= 2 ? awaited.map((member) => member.studio) : [];
}

function askToFinish(mix) {
  const studios = listDroppableStudios(mix);
  const text = "Their style will be missing from this mix, and the other shares grow to fill the gap.";
  openDialog({ title: `Finish without ${formatList(studios)}?`, text, confirmLabel: "Finish without them" },
    () => callAgent("FinishMix", { mix: mix.selector, withoutStudios: studios }));
}

function createMemberRow({ index, studio }) {
  const detail = createElement("span", "muted");
  const element = createElement("li", `member-${index}`, createElement("strong", "", studio), " ", detail);
  // The agent's reasons are clauses, which begin with "it" or "its".
  return { element, update: ({ description }) => setText(detail, /^its? /.test(description) ? `(${description})` : description) };
}

/** One step per round, and a last, wider one for the generator. */
function renderSteps(steps, mix) {
  if (steps.children.length !== mix.plannedRoundCount + 1) {
    steps.replaceChildren(...Array.from({ length: mix.plannedRoundCount + 1 }, () => createElement("span", "")));
  }
  const currentIndex = mix.hasFinishedRounds ? mix.plannedRoundCount : Math.min(mix.version, mix.plannedRoundCount - 1);
  [...steps.children].forEach((step, index) => {
    step.className = index < currentIndex ? "done" : index === currentIndex ? `current ${mix.state}` : "";
  });
  steps.ariaValueNow = Math.round(100 * mix.completedFraction);
}

/** Returns a function that shows a mix's progress in container. */
export function createProgress(container) {
  const progress = cloneTemplate("progress");
  const updateMembers = createRowUpdater(progress.members, (member) => member.studio, createMemberRow);
  container.append(progress.element);
  return (mix) => {
    container.hidden = !mix.isLive;
    if (!mix.isLive) return;
    setText(progress.stage, describeStage(mix));
    setText(progress.eta, describeEta(mix));
    setText(progress.explanation, mix.explanation);
    renderSteps(progress.steps, mix);
    updateMembers(mix.members.map((member) => ({ ...member, description: describeMember(member, mix) })));
    const studios = listDroppableStudios(mix);
    progress.finishHint.hidden = !mix.isChangeable || studios.length === 0;
    setText(progress.finish, `Finish without ${formatList(studios)}`);
    progress.finish.onclick = () => askToFinish(mix);
  };
}
