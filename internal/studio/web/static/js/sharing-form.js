// The fields of the form "sharing". A style's settings are { sharing, allowsOfflineUse, description }.

import { createElement, setMessage } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { describeTerms } from "./terms.js";

/** Adds an unchecked checkbox for each of studios that has none. */
export function addStudioChoices(container, studios) {
  const listedStudios = new Set([...container.querySelectorAll("input")].map((checkbox) => checkbox.value));
  for (const studio of studios.filter((candidate) => !listedStudios.has(candidate))) {
    const checkbox = Object.assign(createElement("input", ""), { type: "checkbox", name: "studio", value: studio });
    container.append(createElement("label", "choice", checkbox, studio));
  }
}

export const isShared = ({ isSharedWithAll, studios }) => Boolean(isSharedWithAll || studios?.length);
const formatTerms = ({ terms }) => (terms?.forbidsExport ? describeTerms({ terms }) : "");

/** Returns the settings of a LocalStyle. */
export const getSettings = ({ sharing = {}, offlineUse, description = "" }) =>
  ({ sharing, allowsOfflineUse: offlineUse === "OFFLINE_USE_ALLOWED", description });

export const encodeSharing = ({ isSharedWithAll = false, studios = [], requiresApproval = false, terms }) =>
  JSON.stringify([isSharedWithAll, studios.toSorted(), requiresApproval, formatTerms({ terms })]);

export const areSettingsEqual = (left, right) => encodeSharing(left.sharing) === encodeSharing(right.sharing) &&
  left.allowsOfflineUse === right.allowsOfflineUse && left.description === right.description;

export function describeSettings({ sharing, allowsOfflineUse }) {
  if (!isShared(sharing)) return "shared with no other studio";
  const conditions = [sharing.requiresApproval && "after your approval", !allowsOfflineUse && "only while this computer is on", formatTerms(sharing)];
  return [`shared with ${sharing.isSharedWithAll ? "every studio" : formatList(sharing.studios)}`, ...conditions].filter(Boolean).join(", ");
}

/**
 * Reports whether saving `entered`, which was edited from `seen`, would replace a setting that has since become that of `latest`, or
 * would share the style under an offline use that the form does not show.
 */
export function hasConflict(entered, seen, latest) {
  const isChanged = (name) => latest[name] !== seen[name] && latest[name] !== entered[name];
  return (isChanged("description") && entered.description !== seen.description) || (isChanged("allowsOfflineUse") && isShared(entered.sharing));
}

function describeTermsFields(view, stored) {
  const storedTerms = formatTerms(stored);
  if (view.terms.hidden) return `Terms can be set once other studios may use it.${storedTerms && ` It keeps these: ${storedTerms}.`}`;
  if (view.allowsExport.checked) {
    return `An exported file obeys no other term.${storedTerms && ` Saving removes the present ones: ${storedTerms}.`}`;
  }
  return storedTerms ? "" : "No terms are in force yet. These apply once you save.";
}

/** Shows only the terms that a save would store. `stored` is the style's Sharing. */
export function renderTermsFields(view, stored) {
  view.terms.hidden = view.terms.disabled = view.form.elements.audience.value === "none";
  view.limits.hidden = view.limits.disabled = view.allowsExport.checked;
  setMessage(view.termsNote, describeTermsFields(view, stored));
}

export function fillForm(view, { sharing, allowsOfflineUse, description }) {
  const { isSharedWithAll, studios = [], requiresApproval = false, terms } = sharing;
  view.allowsExport.checked = !terms && isShared(sharing); // A private style is proposed no export.
  view.maxShare.value = terms?.maxSharePercent ?? 100;
  view.endsWithWithdrawal.checked = terms?.endsWithWithdrawal ?? false;
  view.form.elements.audience.value = isSharedWithAll ? "all" : studios.length ? "list" : "none";
  view.requiresApproval.checked = requiresApproval;
  view.allowsOfflineUse.checked = allowsOfflineUse;
  view.description.value = description;
  addStudioChoices(view.studios, studios);
  for (const checkbox of view.studios.querySelectorAll("input")) checkbox.checked = studios.includes(checkbox.value);
  renderTermsFields(view, sharing);
}

function readTerms(view) {
  if (view.allowsExport.checked) return {};
  return { forbidsExport: true, maxSharePercent: view.maxShare.valueAsNumber % 100, endsWithWithdrawal: view.endsWithWithdrawal.checked };
}

/** Returns the form's settings, also while it is disabled. Those of a private style keep the terms of `stored`, its Sharing. */
export function readForm(view, stored) {
  const audience = view.form.querySelector("[name=audience]:checked")?.value;
  const studios = audience === "list" ? [...view.studios.querySelectorAll("input:checked")].map((checkbox) => checkbox.value) : [];
  const sharing = { isSharedWithAll: audience === "all", studios, requiresApproval: view.requiresApproval.checked };
  sharing.terms = isShared(sharing) ? readTerms(view) : stored.terms ?? {};
  return { sharing, allowsOfflineUse: view.allowsOfflineUse.checked, description: view.description.value };
}
