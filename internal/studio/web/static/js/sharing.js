// For owners: the consent for each of the studio's styles.

import { cloneTemplate, createElement, createRowUpdater, setMessage } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { handleChange, handleSubmit, openDialog, runAction, showToast } from "./feedback.js";
import { formatStyleName, parseMix } from "./mix.js";
import { createStyleData } from "./style-data.js";
import { createStyleUseList } from "./style-uses.js";
import { startPartnerPages } from "./partner-pages.js";
import { startPolling } from "./tasks.js";
import { describeTerms } from "./terms.js";

const STATUS_INTERVAL_MS = 3000;
/** For the partners and the styles' groups, which cost more to list. */
const SLOW_INTERVAL_MS = 10000;
const OFFLINE_USE_ALLOWED = "OFFLINE_USE_ALLOWED";
const UNCONFIRMED_MESSAGE = "Until the connection is back, partners can still use what is at the coordinator.";
const CHANGED_MESSAGE =
  "Someone has changed this style’s sharing meanwhile. Your changes were not saved, and the form now shows theirs.";

/** Adds an unchecked checkbox for each of studios that has none. */
function addStudioChoices(container, studios) {
  const listedStudios = new Set([...container.querySelectorAll("input")].map((checkbox) => checkbox.value));
  for (const studio of studios.filter((candidate) => !listedStudios.has(candidate))) {
    const checkbox = Object.assign(createElement("input", ""), { type: "checkbox", name: "studio", value: studio });
    container.append(createElement("label", "choice", checkbox, studio));
  }
}

function renderTermsFields(view) {
  view.maxShare.disabled = view.endsWithWithdrawal.disabled = view.allowsExport.checked;
}

function fillForm(view, { sharing: { isSharedWithAll, studios = [], requiresApproval = false, terms }, description = "", offlineUse }) {
  view.allowsExport.checked = !terms && Boolean(isSharedWithAll || studios.length); // A private style is proposed no export.
  view.maxShare.value = terms?.maxSharePercent ?? 100;
  view.endsWithWithdrawal.checked = terms?.endsWithWithdrawal ?? false;
  renderTermsFields(view);
  view.form.elements.audience.value = isSharedWithAll ? "all" : studios.length ? "list" : "none";
  view.requiresApproval.checked = requiresApproval;
  view.allowsOfflineUse.checked = offlineUse === OFFLINE_USE_ALLOWED;
  view.description.value = description;
  addStudioChoices(view.studios, studios);
  for (const checkbox of view.studios.querySelectorAll("input")) checkbox.checked = studios.includes(checkbox.value);
}

/** A form that leaves a style private changes no terms. */
function readTerms(view, audience, presentTerms = {}) {
  if (audience === "none") return presentTerms;
  if (view.allowsExport.checked) return {};
  return { forbidsExport: true, maxSharePercent: view.maxShare.valueAsNumber % 100, endsWithWithdrawal: view.endsWithWithdrawal.checked };
}

function readForm(view, presentTerms) {
  const fields = new FormData(view.form);
  const studios = fields.get("audience") === "list" ? fields.getAll("studio") : [];
  if (fields.get("audience") === "list" && studios.length === 0) {
    throw new Error("Choose at least one studio, or “No other studio”.");
  }
  const terms = readTerms(view, fields.get("audience"), presentTerms);
  return { isSharedWithAll: fields.get("audience") === "all", studios, requiresApproval: view.requiresApproval.checked, terms };
}

const encodeSharing = ({ isSharedWithAll = false, studios = [], requiresApproval = false, terms = {} }) =>
  JSON.stringify([isSharedWithAll, studios.toSorted(), requiresApproval, terms.forbidsExport ? describeTerms({ terms }) : ""]);

/** Resolves name as the agent does: to the only style that differs in case or Unicode normalization, unless one is equal. */
function matchStyleName(styles, name) {
  const foldName = (text = "") => text.normalize().toLowerCase();
  const matches = styles.filter((style) => foldName(style.name) === foldName(name));
  return matches.length === 1 ? matches[0].name : name;
}

function askToEndMixes(endedMixes, action) {
  const names = endedMixes.map(parseMix).map((mix) => `${mix.selector} of ${mix.members[0].studio}`);
  const text = `Your studio would leave ${formatList(names)}. A mix with no other partner then fails.`;
  openDialog({ title: "End your part in unfinished mixes?", text, confirmLabel: "Save and leave" }, action);
}

async function listUnfinishedRequests() {
  const { mixes = [] } = await callAgent("ListMixes", { states: ["MIX_STATE_QUEUED", "MIX_STATE_RUNNING", "MIX_STATE_WAITING"] });
  return mixes.map(parseMix).filter((mix) => mix.members.length > 1);
}

export function createSharingView(session, signal) {
  const view = cloneTemplate("sharing");
  const showStyleData = createStyleData(view.data);
  let styles = [];
  let shownStatus;
  let groupsByRevision = new Map();
  // The LocalStyle that the form was filled from. Saving is refused once its tag is outdated.
  let base;
  let isEdited = false;
  // After a lost reply, the agent's description can differ from that of base, so equality with base proves nothing.
  let isDescriptionEdited = false;
  // The Sharing of the latest save of this style. A status that shows it is no change by someone else, whatever its tag.
  let sentSharing;
  let requestedStatusCount = 0;
  let shownStatusNumber = 0;
  const reportLoadError = (error) => setMessage(view.loadError, `${error.message} This page keeps trying.`);
  const describeUnsavedChange = () =>
    (isEdited ? `Your change to “${formatStyleName(base.name)}” has not been saved, and is not in force.` : "");

  function selectStyle(name) {
    base = { name };
    isEdited = false;
    sentSharing = undefined;
    setMessage(view.error, "");
    renderStyles();
  }

  const updateStyleButtons = createRowUpdater(view.styles, (style) => style.name, ({ name }) => {
    const button = createElement("button", "", formatStyleName(name));
    button.addEventListener("click", () => {
      if (name === base.name) return;
      if (!isEdited) return selectStyle(name);
      openDialog({ title: "Discard the change?", text: describeUnsavedChange(), confirmLabel: "Discard" }, () => selectStyle(name));
    });
    return { element: button, update: () => (button.ariaPressed = String(name === base.name)) };
  });

  /** Returns a LocalStyle for base, which the status no longer lists. The form must not apply its consent to another style. */
  function describeAbsentStyle() {
    const [{ name }, { sharing: studioSharing, policy }] = [base, shownStatus];
    const description = policy.styleDescriptions?.[name ?? ""];
    const sharing = (name ? studioSharing?.styles?.find((named) => named.style === name)?.sharing : studioSharing) ?? {};
    const sharingTag = encodeSharing(sharing) === encodeSharing(base.sharing ?? {}) ? base.sharingTag : undefined;
    return { name, description, sharing, sharingTag, offlineUse: base.offlineUse, problem: "it is not in the data directory" };
  }

  function renderStyles() {
    if (base?.name) base = { ...base, name: matchStyleName(styles, base.name) };
    const style = base ? styles.find((candidate) => candidate.name === base.name) ?? describeAbsentStyle()
      : styles.find((candidate) => !candidate.problem) ?? styles[0];
    if (!style) return;
    const shownStyles = styles.includes(style) ? styles : [...styles, style];
    if (sentSharing && style.name === base.name && encodeSharing(style.sharing) === encodeSharing(sentSharing)) base = style;
    if (!isEdited || style.name !== base.name) {
      fillForm(view, (base = style));
      isDescriptionEdited = false;
    }
    view.form.inert = view.policy.inert = false;
    view.styles.hidden = shownStyles.length < 2 && !style.name;
    updateStyleButtons(shownStyles);
    showStyleData({ ...style, groups: groupsByRevision.get(style.revision) });
  }

  async function loadStatus() {
    const number = ++requestedStatusCount;
    const status = await callAgent("GetStatus");
    if (number < shownStatusNumber) return; // It can predate a save.
    shownStatusNumber = number;
    shownStatus = status;
    styles = status.styles ?? [];
    if (!view.forbidsUnshared.ariaBusy) view.forbidsUnshared.checked = status.policy.forbidsUnsharedRequests;
    view.offlineQuestion.hidden = !styles.some(({ offlineUse, sharing }) =>
      !offlineUse && !sharing.requiresApproval && (sharing.isSharedWithAll || sharing.studios));
    setMessage(view.loadError, "");
    renderStyles();
  }

  async function loadGroups() {
    const { styles: detailed = [] } = await callAgent("ListStyles");
    groupsByRevision = new Map(detailed.map((style) => [style.revision, style.groups]));
    renderStyles();
  }

  function showPartners(partners, hasOtherPages) {
    const studios = partners.map((partner) => partner.studio);
    for (const checkbox of view.studios.querySelectorAll("input:not(:checked)")) {
      if (!studios.includes(checkbox.value)) checkbox.parentElement.remove();
    }
    addStudioChoices(view.studios, studios);
    view.studioFilter.hidden &&= !hasOtherPages;
    setMessage(view.partnerError, "");
  }

  const setSharing = (request) => callAgent("SetSharing", request).catch(async (error) => {
    if (error.code !== "SHARING_CHANGED") throw error;
    isEdited = false;
    await loadStatus();
    throw new Error(CHANGED_MESSAGE);
  });

  /** A save takes seconds without a connection, and its end refills the form, so the form takes no edit meanwhile. */
  async function runWithDisabledForm(action) {
    view.fields.disabled = view.styles.disabled = true;
    try {
      await action();
    } finally {
      view.fields.disabled = view.styles.disabled = false;
    }
  }

  async function commitChange(request) {
    const subject = view.styles.hidden ? "Saved" : `Saved for “${formatStyleName(request.style)}”`;
    const isAllowed = view.allowsOfflineUse.checked;
    const isOfflineUseEdited = isAllowed !== (base.offlineUse === OFFLINE_USE_ALLOWED);
    const saveOfflineUse = () => callAgent("UpdatePolicy", { styleOfflineUse: { [request.style ?? ""]: isAllowed } });
    sentSharing = request.sharing;
    if (isOfflineUseEdited && !isAllowed) await saveOfflineUse(); // A restriction precedes any widening.
    const { isConfirmed, isStudioRemoved } = await setSharing(request).catch((error) => {
      throw error.code === "unreachable" ? new Error(`${error.message} The change may or may not have been saved.`) : error;
    });
    if (isOfflineUseEdited && isAllowed) await saveOfflineUse();
    isEdited = false;
    await loadStatus().catch(reportLoadError);
    if (isStudioRemoved) showToast(`${subject}, but only in your studio. It shares nothing, because it has left the consortium or was removed.`);
    else showToast(isConfirmed ? `${subject}. It applies from now on.`
      : `${subject}, and in force in your studio. ${UNCONFIRMED_MESSAGE}`);
  }

  async function saveForm() {
    const request = { style: base.name, sharing: readForm(view, base.sharing.terms) };
    await runWithDisabledForm(async () => {
      if (sentSharing) await loadStatus();
      if (isDescriptionEdited) request.description = view.description.value;
      request.baseTag = base.sharingTag;
      const { endedMixes } = await setSharing({ ...request, isDryRun: true });
      if (endedMixes) askToEndMixes(endedMixes, () => runWithDisabledForm(() => commitChange(request)));
      else await commitChange(request);
    });
  }

  async function savePolicy(forbidsUnsharedRequests) {
    await callAgent("UpdatePolicy", { forbidsUnsharedRequests });
    await loadStatus().catch(reportLoadError);
    if (view.forbidsUnshared.checked === forbidsUnsharedRequests) showToast("Saved. It applies from now on.");
  }

  async function answerOfflineQuestion(allowsOfflineUse) {
    await callAgent("UpdatePolicy", { allowsOfflineUse });
    await loadStatus().catch(reportLoadError);
    showToast("Saved. You can change it for each style.");
  }

  session.describeUnsavedChange = describeUnsavedChange;
  view.form.inert = view.policy.inert = true;
  view.form.addEventListener("input", ({ target }) => {
    isEdited = true;
    renderTermsFields(view);
    isDescriptionEdited ||= target === view.description;
    showToast(""); // An earlier "Saved" does not cover this edit.
  });
  handleSubmit(view.form, view.save, view.error, saveForm);
  for (const [button, isAllowed] of [[view.allowOffline, true], [view.forbidOffline, false]]) {
    button.addEventListener("click", () => runAction(button, () => answerOfflineQuestion(isAllowed)));
  }
  handleChange(view.forbidsUnshared, "checked", async (isForbidden) => {
    showToast("");
    const titles = isForbidden ? (await listUnfinishedRequests()).map((mix) => `“${mix.title}”`) : [];
    if (!titles.length) return savePolicy(isForbidden);
    const text = `This ends each unfinished mix whose own style is not shared with all its partners. Unfinished: ${formatList(titles)}.`;
    openDialog({ title: "Forbid such mixes?", text, confirmLabel: "Forbid and end them" }, () => savePolicy(true));
  });
  view.uses.append(createStyleUseList(session, signal));
  startPolling(signal, () => STATUS_INTERVAL_MS, loadStatus, reportLoadError);
  startPolling(signal, () => SLOW_INTERVAL_MS, loadGroups, () => {});
  // Withdrawing needs no partner list, so it works while the coordinator is unreachable.
  startPartnerPages({
    signal, intervalMs: SLOW_INTERVAL_MS, searchInput: view.studioFilter, pager: view.studioPager, showPartners,
    reportError: () => setMessage(view.partnerError, "The other studios cannot be listed at the moment. You can still withdraw your style."),
  });
  // A search is no edit of the form, and Enter must not save it.
  for (const type of ["input", "change"]) view.studioFilter.addEventListener(type, (event) => event.stopPropagation());
  view.studioFilter.addEventListener("keypress", (event) => event.key === "Enter" && event.preventDefault());
  return view.element;
}
