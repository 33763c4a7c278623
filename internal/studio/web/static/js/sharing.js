// For owners: the consent for each of the studio's styles.

import { cloneTemplate, createElement, createRowUpdater, setMessage } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { handleChange, handleSubmit, openDialog, runAction, showToast } from "./feedback.js";
import { formatStyleName, parseMix } from "./mix.js";
import {
  addStudioChoices, areSettingsEqual, describeSettings, encodeSharing, fillForm, getSettings, hasConflict, isShared, readForm, renderTermsFields,
} from "./sharing-form.js";
import { createStyleData } from "./style-data.js";
import { createStyleUseList } from "./style-uses.js";
import { startPartnerPages } from "./partner-pages.js";
import { startPolling } from "./tasks.js";
import { confirmDiscard, watchUnsavedChange } from "./unsaved.js";

const STATUS_INTERVAL_MS = 3000;
/** For the partners and the styles' groups, which cost more to list. */
const SLOW_INTERVAL_MS = 10000;
const UNCONFIRMED_MESSAGE = "Until the connection is back, partners can still use what is at the coordinator.";
const CHANGED_MESSAGE = "Someone has changed this style’s settings meanwhile.";
/** After an error with one of these codes, the agent may have stored the change, or may still store it. */
const UNKNOWN_OUTCOME_CODES = ["unreachable", "OUTCOME_UNKNOWN", "deadline_exceeded"];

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
  // The LocalStyle that the owner has last been shown. Saving is refused once it is outdated.
  let base;
  // Whether the next status replaces the form's fields, whatever they hold.
  let needsFill = true;
  // A save can fail after a part of it, or all of it, was stored, and only a later status tells which. This is the latest such save of
  // this style: { settings, message, isOutcomeUnknown, statusCount }, with `isChecked` after that status and a `notice` if it was partial.
  let failedSave;
  let requestedStatusCount = 0;
  let shownStatusNumber = 0;
  const reportLoadError = (error) => setMessage(view.loadError, `${error.message} This page keeps trying.`);
  const renderStyleData = (style) => showStyleData({ ...style, groups: groupsByRevision.get(style.revision) });
  const readSettings = () => readForm(view, base.sharing);
  const isEdited = () => !needsFill && (failedSave?.isOutcomeUnknown || !areSettingsEqual(readSettings(), getSettings(base)));

  function describeUnsavedChange() {
    if (!isEdited()) return "";
    const subject = `Your change to “${formatStyleName(base.name)}”`;
    if (failedSave?.notice) return `${subject} is not saved in full. ${failedSave.notice}`;
    return failedSave?.isOutcomeUnknown ? `${subject} may or may not have been saved.` : `${subject} has not been saved, and is not in force.`;
  }

  function selectStyle(name) {
    [base, needsFill, failedSave] = [{ name }, true, undefined];
    setMessage(view.error, "");
    renderStyles();
  }

  const updateStyleButtons = createRowUpdater(view.styles, (style) => style.name, ({ name }) => {
    const button = createElement("button", "", formatStyleName(name));
    button.addEventListener("click", () => name === base.name || confirmDiscard(() => selectStyle(name)));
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

  function showSaved({ isConfirmed, isStudioRemoved }) {
    const subject = view.styles.hidden ? "Saved" : `Saved for “${formatStyleName(base.name)}”`;
    if (isStudioRemoved) showToast(`${subject}, but only in your studio. It shares nothing, because it has left the consortium or was removed.`);
    else showToast(isConfirmed ? `${subject}. It applies from now on.` : `${subject}, and in force in your studio. ${UNCONFIRMED_MESSAGE}`);
  }

  /** Tells the owner what failedSave has stored. Only the first status can show a part of it. Any later change is someone else's. */
  function checkFailedSave(style) {
    const [{ settings, message, isOutcomeUnknown, isChecked }, stored] = [failedSave, getSettings(style)];
    failedSave.isChecked = true;
    if (areSettingsEqual(stored, settings)) {
      [base, failedSave] = [style, undefined];
      if (!isOutcomeUnknown) return;
      setMessage(view.error, "");
      if (!isEdited()) showSaved({ isConfirmed: !shownStatus.hasUnconfirmedRestriction });
    } else if (!isChecked && !areSettingsEqual(stored, getSettings(base))) {
      base = style;
      failedSave.notice = `The style is now ${describeSettings(stored)}.`;
      setMessage(view.error, `${message} Your change is not saved in full. ${failedSave.notice}`);
    } else if (!isChecked && encodeSharing(stored.sharing) === encodeSharing(settings.sharing)) {
      base = style; // Repeating a consent changes its tag.
    }
  }

  const findBaseStyle = () => styles.find((candidate) => candidate.name === base.name) ?? describeAbsentStyle();

  function renderStyles() {
    if (base?.name) base = { ...base, name: matchStyleName(styles, base.name) };
    const style = base ? findBaseStyle() : styles.find((candidate) => !candidate.problem) ?? styles[0];
    if (!style) return;
    const shownStyles = styles.includes(style) ? styles : [...styles, style];
    if (shownStatusNumber > failedSave?.statusCount) checkFailedSave(style);
    if (!isEdited()) {
      if (needsFill || !areSettingsEqual(getSettings(style), getSettings(base))) fillForm(view, getSettings(style));
      [base, needsFill] = [style, false];
    }
    renderTermsFields(view, base.sharing);
    view.form.inert = view.policy.inert = false;
    view.styles.hidden = shownStyles.length < 2 && !style.name;
    updateStyleButtons(shownStyles);
    renderStyleData(style);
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
    if (base) renderStyleData(findBaseStyle());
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

  /** Shows the stored settings, and throws. */
  async function reportConflict(outcome) {
    [needsFill, failedSave] = [true, undefined];
    await loadStatus();
    throw new Error(`${CHANGED_MESSAGE} ${outcome}, and the form now shows what is in force.`);
  }

  /** A save takes seconds without a connection, and its end refills the form, so the form takes no edit meanwhile. */
  async function runWithDisabledForm(action) {
    view.fields.disabled = view.styles.disabled = true;
    try {
      await action();
    } finally {
      view.fields.disabled = view.styles.disabled = false;
    }
  }

  /** Returns the SetLocalSharingResponse. */
  async function storeSettings(request, settings, seen) {
    const { allowsOfflineUse } = settings;
    const isOfflineUseEdited = allowsOfflineUse !== getSettings(seen).allowsOfflineUse;
    const saveOfflineUse = () => callAgent("UpdatePolicy", { styleOfflineUse: { [request.style ?? ""]: allowsOfflineUse } });
    if (isOfflineUseEdited && !allowsOfflineUse) await saveOfflineUse(); // A restriction precedes any widening.
    const isOfflineUseKept = isShared(settings.sharing) && !(isOfflineUseEdited && allowsOfflineUse);
    const response = await callAgent("SetSharing", { ...request, baseAllowsOfflineUse: isOfflineUseKept ? allowsOfflineUse : undefined });
    if (isOfflineUseEdited && allowsOfflineUse) await saveOfflineUse();
    return response;
  }

  /** `seen` is the LocalStyle from which settings were edited. */
  async function commitChange(request, settings, seen) {
    await loadStatus();
    const latest = findBaseStyle();
    if (latest.sharingTag !== seen.sharingTag || hasConflict(settings, getSettings(seen), getSettings(latest))) {
      await reportConflict("Your changes were not saved");
    }
    const response = await storeSettings({ ...request, baseDescription: getSettings(latest).description }, settings, seen).catch(async (error) => {
      if (error.code === "SHARING_CHANGED") await reportConflict("Your changes were not saved in full");
      const message = error.code === "unreachable" ? `${error.message} The change may or may not have been saved.` : error.message;
      failedSave = { settings, message, isOutcomeUnknown: UNKNOWN_OUTCOME_CODES.includes(error.code), statusCount: requestedStatusCount };
      throw new Error(message);
    });
    [needsFill, failedSave] = [true, undefined];
    shownStatusNumber = requestedStatusCount + 1; // An earlier status predates the save.
    await loadStatus().catch(reportLoadError);
    showSaved(response);
  }

  async function saveForm() {
    if (view.form.elements.audience.value === "list" && readSettings().sharing.studios.length === 0) {
      throw new Error("Choose at least one studio, or “No other studio”.");
    }
    await runWithDisabledForm(async () => {
      const shownNotice = failedSave?.notice;
      if (failedSave || needsFill) await loadStatus();
      if (failedSave?.notice && !shownNotice) return; // The owner has yet to read what is in force.
      const [settings, seen] = [readSettings(), base];
      const request = { style: seen.name, sharing: settings.sharing, baseTag: seen.sharingTag };
      if ([getSettings(seen), failedSave?.settings].some((other) => other && other.description !== settings.description)) {
        request.description = settings.description;
      }
      const { endedMixes } = await callAgent("SetSharing", { ...request, isDryRun: true }).catch((error) =>
        (error.code === "SHARING_CHANGED" ? reportConflict("Your changes were not saved") : Promise.reject(error)));
      if (endedMixes) askToEndMixes(endedMixes, () => runWithDisabledForm(() => commitChange(request, settings, seen)));
      else await commitChange(request, settings, seen);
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
    const { offlineUse } = findBaseStyle(); // An edited form keeps its other fields.
    if (offlineUse !== base.offlineUse) view.allowsOfflineUse.checked = getSettings((base = { ...base, offlineUse })).allowsOfflineUse;
    showToast("Saved. You can change it for each style.");
  }

  watchUnsavedChange(view.element, describeUnsavedChange);
  view.form.inert = view.policy.inert = true;
  view.form.addEventListener("input", () => {
    needsFill = false;
    renderTermsFields(view, base.sharing);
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
