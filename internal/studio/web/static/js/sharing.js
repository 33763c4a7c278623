// For owners: the consent for each of the studio's styles.

import { cloneTemplate, createElement, createRowUpdater, setMessage } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { handleSubmit, openDialog, runAction, showToast } from "./feedback.js";
import { formatStyleName, parseMix } from "./mix.js";
import { createStyleData } from "./style-data.js";
import { createStyleUseList } from "./style-uses.js";
import { startPolling } from "./tasks.js";

const STATUS_INTERVAL_MS = 3000;
/** For the partners and the styles' groups, which cost more to list. */
const SLOW_INTERVAL_MS = 10000;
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

function fillForm(view, { sharing: { isSharedWithAll, studios = [], requiresApproval = false }, description = "" }) {
  view.form.elements.audience.value = isSharedWithAll ? "all" : studios.length ? "list" : "none";
  view.requiresApproval.checked = requiresApproval;
  view.description.value = view.description.defaultValue = description;
  addStudioChoices(view.studios, studios);
  for (const checkbox of view.studios.querySelectorAll("input")) checkbox.checked = studios.includes(checkbox.value);
}

function readForm(view) {
  const fields = new FormData(view.form);
  const studios = fields.get("audience") === "list" ? fields.getAll("studio") : [];
  if (fields.get("audience") === "list" && studios.length === 0) {
    throw new Error("Choose at least one studio, or “No other studio”.");
  }
  return { isSharedWithAll: fields.get("audience") === "all", studios, requiresApproval: view.requiresApproval.checked };
}

function askToEndMixes(endedMixes, action) {
  const names = endedMixes.map(parseMix).map((mix) => `${mix.selector} of ${mix.members[0].studio}`);
  const text = `Your studio would leave ${formatList(names)}. A mix with no other partner then fails.`;
  openDialog({ title: "End your part in unfinished mixes?", text, confirmLabel: "Save and leave" }, action);
}

export function createSharingView(session, signal) {
  const view = cloneTemplate("sharing");
  const showStyleData = createStyleData(view.data);
  let styles = [];
  let groupsByRevision = new Map();
  // The LocalStyle that the form was filled from. Saving is refused once its tag is outdated.
  let base;
  let isEdited = false;

  const updateStyleButtons = createRowUpdater(view.styles, (style) => style.name, ({ name }) => {
    const button = createElement("button", "", formatStyleName(name));
    button.addEventListener("click", () => {
      base = { name };
      isEdited = false;
      setMessage(view.error, "");
      renderStyles();
    });
    return { element: button, update: () => (button.ariaPressed = String(name === base.name)) };
  });

  function renderStyles() {
    const style = styles.find((candidate) => candidate.name === base?.name) ?? styles[0];
    if (!style) return;
    if (!isEdited || style.name !== base.name) fillForm(view, (base = style));
    view.form.inert = view.policy.inert = false;
    view.styles.hidden = styles.length < 2;
    updateStyleButtons(styles);
    showStyleData({ ...style, groups: groupsByRevision.get(style.revision) });
  }

  async function loadStatus() {
    const status = await callAgent("GetStatus");
    styles = status.styles ?? [];
    if (!view.forbidsUnshared.ariaBusy) view.forbidsUnshared.checked = status.policy.forbidsUnsharedRequests;
    setMessage(view.loadError, "");
    renderStyles();
  }

  async function loadGroups() {
    const { styles: detailed = [] } = await callAgent("ListStyles");
    groupsByRevision = new Map(detailed.map((style) => [style.revision, style.groups]));
    renderStyles();
  }

  async function loadPartners() {
    const { partners = [] } = await callAgent("ListPartners");
    addStudioChoices(view.studios, partners.map((partner) => partner.studio));
    setMessage(view.partnerError, "");
  }

  const setSharing = (request) => callAgent("SetSharing", request).catch(async (error) => {
    if (error.code !== "SHARING_CHANGED") throw error;
    isEdited = false;
    await loadStatus();
    throw new Error(CHANGED_MESSAGE);
  });

  async function saveForm() {
    const request = { style: base.name, baseTag: base.sharingTag, sharing: readForm(view) };
    const { value: description, defaultValue: earlierDescription } = view.description;
    async function commitChange() {
      const { isConfirmed } = await setSharing(request);
      if (description !== earlierDescription) {
        await callAgent("UpdatePolicy", { styleDescriptions: { [request.style ?? ""]: description } });
      }
      isEdited = false;
      await loadStatus();
      showToast(isConfirmed ? "Saved. It applies from now on."
        : "Saved, and in force in your studio. The consortium learns of it when the connection is back.");
    }
    const { endedMixes } = await setSharing({ ...request, isDryRun: true });
    return endedMixes ? askToEndMixes(endedMixes, commitChange) : commitChange();
  }

  view.form.inert = view.policy.inert = true;
  view.form.addEventListener("input", () => (isEdited = true));
  handleSubmit(view.form, view.save, view.error, saveForm);
  view.forbidsUnshared.addEventListener("change", () => runAction(view.forbidsUnshared, async () => {
    await callAgent("UpdatePolicy", { forbidsUnsharedRequests: view.forbidsUnshared.checked });
    showToast("Saved. It applies from now on.");
  }));
  view.uses.append(createStyleUseList(session, signal));
  startPolling(signal, () => STATUS_INTERVAL_MS, loadStatus, (error) =>
    setMessage(view.loadError, `${error.message} This page keeps trying.`));
  startPolling(signal, () => SLOW_INTERVAL_MS, loadGroups, () => {});
  // Withdrawing needs no partner list, so it works while the coordinator is unreachable.
  startPolling(signal, () => SLOW_INTERVAL_MS, loadPartners,
    () => setMessage(view.partnerError, "The other studios cannot be listed at the moment. You can still withdraw your style."));
  return view.element;
}
