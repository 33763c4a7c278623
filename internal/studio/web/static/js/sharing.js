// For owners: the studio's consent, and every mix that uses its style.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { formatTime } from "../modules/format.js";
import { callAgent } from "./api.js";
import { renderBlendBar } from "./blend.js";
import { handleSubmit, openDialog, runAction, showToast } from "./feedback.js";
import { createMixList } from "./mix-list.js";
import { formatShares, renderState } from "./mix.js";

function createStyleUseRow(ownStudio, { selector, members, designer, createdUnixMs }) {
  const row = cloneTemplate("style-use");
  const requester = members[0].studio;
  row.name.append(`${selector} · ${requester}, `, createElement("bdi", "", designer));
  row.approve.addEventListener("click", () => runAction(row.approve, () => callAgent("ApproveMix", { mix: selector })));
  row.veto.addEventListener("click", () => {
    const text = `Your studio leaves this mix for good and sends nothing more for it. What ${requester} has already received cannot be taken back.`;
    openDialog({ title: `Veto mix ${selector} of ${requester}?`, text, confirmLabel: "Veto" }, () => callAgent("VetoMix", { mix: selector }));
  });
  function update(mix) {
    const ownMember = mix.activeMembers.find((member) => member.studio === ownStudio);
    renderState(row.state, mix);
    setText(row.detail, `${formatShares(mix)} · ${formatTime(createdUnixMs)}`);
    renderBlendBar(row.bar, mix.activeMembers);
    setMessage(row.explanation, mix.state === "complete" ? "" : mix.explanation);
    row.actions.hidden = !mix.isLive || !ownMember || requester === ownStudio;
    row.approve.hidden = !ownMember?.needsApproval;
  }
  return { element: row.element, update };
}

/** Adds a checkbox for each of studios that has none. */
function addStudioChoices(container, studios, isChecked) {
  const listedStudios = new Set([...container.querySelectorAll("input")].map((checkbox) => checkbox.value));
  for (const studio of studios.filter((candidate) => !listedStudios.has(candidate))) {
    const checkbox = Object.assign(createElement("input", ""), { type: "checkbox", name: "studio", value: studio, checked: isChecked });
    container.append(createElement("label", "choice", checkbox, studio));
  }
}

async function saveSharing(view) {
  const fields = new FormData(view.form);
  const studios = fields.get("audience") === "list" ? fields.getAll("studio") : [];
  if (fields.get("audience") === "list" && studios.length === 0) throw new Error("Choose at least one studio, or “No other studio”.");
  const sharing = { isSharedWithAll: fields.get("audience") === "all", studios, requiresApproval: view.requiresApproval.checked };
  const { isConfirmed } = await callAgent("SetSharing", { sharing });
  showToast(isConfirmed ? "Saved. It applies from now on." : "Saved, and in force in your studio. The consortium learns of it when the connection is back.");
}

/** Reads the consent anew, because saving a stale copy could undo another owner's withdrawal. */
async function loadSharing(view) {
  const { sharing: { isSharedWithAll, studios = [], requiresApproval = false } = {} } = await callAgent("GetStatus");
  view.form.elements.audience.value = isSharedWithAll ? "all" : studios.length ? "list" : "none";
  view.requiresApproval.checked = requiresApproval;
  addStudioChoices(view.studios, studios, true);
  view.form.inert = false;
  // Withdrawing needs no partner list, so it works while the coordinator is unreachable.
  const { partners = [] } = await callAgent("ListPartners").catch(() => {
    throw new Error("The other studios cannot be listed at the moment. You can still withdraw your style.");
  });
  addStudioChoices(view.studios, partners.map((partner) => partner.studio), false);
}

export function createSharingView(session, signal) {
  const view = cloneTemplate("sharing");
  view.form.inert = true;
  loadSharing(view).catch((error) => setMessage(view.error, error.message));
  handleSubmit(view.form, view.save, view.error, () => saveSharing(view));
  view.uses.append(createMixList(signal, {
    includesForeign: true,
    createRow: (mix) => createStyleUseRow(session.status.studio, mix),
    scopes: [
      { label: "Other studios’", scope: "MIX_SCOPE_FOREIGN", emptyText: "No other studio has used your style." },
      { label: "To approve", scope: "MIX_SCOPE_NEEDS_APPROVAL", emptyText: "No mix waits for your approval." },
      { label: "Ours too", emptyText: "No mix has used your style." },
    ],
  }).element);
  return view.element;
}
