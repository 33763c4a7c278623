// For owners: the mixes that use the studio's styles, with approval and veto.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent } from "./api.js";
import { renderBlendBar } from "./blend.js";
import { openDialog } from "./feedback.js";
import { createMixList } from "./mix-list.js";
import { formatShares, renderState } from "./mix.js";
import { describeTerms } from "./terms.js";

const DISCLOSURE_TEXTS = {
  DISCLOSURE_NOTHING: "Nothing was sent.",
  DISCLOSURE_DELTAS: "Sent: training updates, which reveal the style approximately.",
  DISCLOSURE_STYLE: "Sent: the style. The requester can draw in it.",
};

function describeGrant(requester, { label, terms }) {
  const extent = terms?.maxSharePercent ? "" : ", also unmixed";
  const duration = terms?.endsWithWithdrawal ? "Its agent stops that when you stop sharing." : "That cannot be taken back.";
  return `${requester} will be able to draw in ${label}${extent}. ${duration}${terms ? ` Terms: ${describeTerms({ terms })}.` : ""}`;
}

function describeDisclosure(disclosure, { terms, isWithdrawn }) {
  if (disclosure !== "DISCLOSURE_STYLE" || !terms) return DISCLOSURE_TEXTS[disclosure];
  return isWithdrawn ? "Sent: the style. Its use has ended with your withdrawal."
    : `${DISCLOSURE_TEXTS[disclosure]} Terms: ${describeTerms({ terms })}.`;
}

function createStyleUseRow(ownStudio, created) {
  const row = cloneTemplate("style-use");
  const { selector, designer, members: [{ studio: requester }] } = created;
  const { label } = created.styles.find((style) => style.studio === ownStudio);
  let latest = created;
  row.name.append(`${selector} · ${requester}, `, createElement("bdi", "", designer));
  row.approve.addEventListener("click", () => {
    const acceptsNewKey = Boolean(latest.hasKeyChanged);
    const keyWarning = latest.isSealed
      ? ` The key of ${requester} has changed, and this accepts it for later mixes too. First ask its owner whether it has joined again.`
      : ` The mix has no key to encrypt the style to. First ask the owner of ${requester} whether an earlier release has requested it.`;
    const grant = describeGrant(requester, latest.styles.find((style) => style.label === label));
    const text = `${formatShares(latest)}. ${grant}${acceptsNewKey ? keyWarning : ""}`;
    openDialog({ title: `Approve mix ${selector} of ${requester}?`, text, confirmLabel: "Approve" },
      () => callAgent("ApproveMix", { mix: selector, acceptsNewKey }));
  });
  row.veto.addEventListener("click", () => {
    const text =
      `Your studio leaves this mix and sends nothing more for it. What ${requester} has received cannot be taken back.`;
    openDialog({ title: `Veto mix ${selector} of ${requester}?`, text, confirmLabel: "Veto" }, () =>
      callAgent("VetoMix", { mix: selector }));
  });
  function update(mix) {
    latest = mix;
    const style = mix.styles.find((candidate) => candidate.label === label);
    const details = [formatShares(mix), formatTime(mix.createdUnixMs), mix.model, style.revision && `our revision ${style.revision}`];
    renderState(row.state, mix);
    setText(row.detail, details.filter(Boolean).join(" · "));
    renderBlendBar(row.bar, mix.activeStyles);
    setMessage(row.explanation, mix.state === "complete" && !mix.isOutdated ? "" : mix.explanation);
    setText(row.disclosure, describeDisclosure(mix.disclosure, style));
    const isMember = mix.activeMembers.some((member) => member.studio === ownStudio) && !mix.isVetoed;
    row.actions.hidden = !mix.isLive || !isMember || requester === ownStudio;
    row.approve.hidden = !mix.needsApproval;
  }
  return { element: row.element, update };
}

export function createStyleUseList(session, signal) {
  return createMixList(signal, {
    includesForeign: true,
    holdsRowsUnderPointer: true,
    createRow: (mix) => createStyleUseRow(session.status.studio, mix),
    scopes: [
      { label: "Other studios’", scope: "MIX_SCOPE_FOREIGN", emptyText: "No other studio has used your styles." },
      { label: "To approve", scope: "MIX_SCOPE_NEEDS_APPROVAL", emptyText: "No mix waits for your approval." },
      { label: "Ours too", emptyText: "No mix has used your styles." },
    ],
  }).element;
}
