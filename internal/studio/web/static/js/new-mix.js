// The form that requests a mix.

import { cloneTemplate, createRowUpdater, setMessage, setText } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { listWeights, renderBlendControl, setShare, validateShares } from "./blend.js";
import { drawSamples, listOwnEntries, listPartnerEntries } from "./catalog.js";
import { handleSubmit, runAction } from "./feedback.js";
import { createPngImage } from "./files.js";
import { formatLabel, formatStyleName, generateMixId, validateName } from "./mix.js";
import { startPartnerPages } from "./partner-pages.js";
import { createCoalescedTask } from "./tasks.js";
import { bindTrialPhoto } from "./trial-photo.js";
import { createTrials } from "./trials.js";

const MAX_PARTNER_COUNT = 5;
/** A request needs a positive weight for each style. */
const MIN_SHARE = 0.01;
const MAX_UNFILTERED_ENTRY_COUNT = 9;
const PARTNER_INTERVAL_MS = 10000;

const foldText = (text) => text.normalize("NFKD").replace(/\p{Mn}/gu, "").toLowerCase();

/**
 * Makes the shares sum to 1 after a style was added or removed. The others keep their locks, if possible, and their proportions.
 */
function rebalanceShares(styles, added) {
  const unlocked = styles.filter((style) => !style.isLocked && style !== added);
  const sumWeights = (selection) => selection.reduce((sum, style) => sum + style.weight, 0);
  if (styles.some((style) => style.isLocked) && (styles.length < 3 || sumWeights(unlocked) < (unlocked.length + 1) * MIN_SHARE)) {
    for (const style of styles) style.isLocked = false;
    return rebalanceShares(styles, added);
  }
  const available = 1 - sumWeights(styles.filter((style) => style.isLocked));
  if (added) return setShare(styles, added, available / (unlocked.length + 1), MIN_SHARE);
  const factor = available / sumWeights(unlocked);
  for (const style of unlocked) style.weight *= factor;
}

export function createNewMixView(session, signal) {
  const view = cloneTemplate("new-mix");
  const { studio: ownStudio, models = [], styles: ownStyles = [], account } = session.status;
  // The blend. The first style is the one that the mix starts from.
  let styles = [{ studio: ownStudio, weight: 1 }];
  // The selected page, and any other partners with a style in the blend.
  let partners;
  let hasOtherPages = false;
  const sampledLabels = new Set();
  const samplesByLabel = new Map();
  const getTrialSettings = () => ({ own: { studio: ownStudio, style: styles[0].style }, model: view.model.value });
  const trials = createTrials(signal, getTrialSettings, renderEntries);
  // Repeating a request whose response was lost reuses its ID, and so creates one mix.
  let attempt = {};
  // From a submission until the next change, view.error belongs to that submission, and no earlier plan may replace it.
  let isSubmitted = false;
  const isSelected = (entry) => styles.some((style) => style.label === entry.label);
  const listEntries = () => [...(partners ?? []).flatMap(listPartnerEntries), ...listOwnEntries(session.status)];
  const buildRequest = () => ({ model: view.model.value, style: styles[0].style, weights: listWeights(styles) });

  function toggleEntry({ studio, style, label }) {
    const { terms } = listEntries().find((entry) => entry.label === label) ?? {};
    const sibling = styles.find((other) => other.studio === studio && studio !== ownStudio);
    if (isSelected({ label })) {
      styles = styles.filter((other) => other.label !== label);
      rebalanceShares(styles);
    } else if (sibling) {
      Object.assign(sibling, { style, label, terms }); // A mix takes one style from each other studio.
    } else {
      styles.push({ studio, style, label, terms });
      rebalanceShares(styles, styles.at(-1));
    }
    renderForm();
  }

  function selectOwnStyle() {
    const own = { studio: ownStudio, style: view.style.value };
    Object.assign(styles[0], own, { label: formatLabel(own) });
    styles = styles.filter((style, position) => position === 0 || style.label !== styles[0].label);
    rebalanceShares(styles);
    renderForm();
  }

  const updateEntryRows = createRowUpdater(view.partners, (entry) => entry.label, (created) => {
    const row = cloneTemplate("partner");
    row.name.textContent = row.checkbox.value = created.label;
    row.checkbox.addEventListener("change", () => toggleEntry(created));
    let [latest, shownPngs] = [created];
    row.tryStyle.ariaLabel = `Try ${created.label}`;
    row.tryStyle.addEventListener("click", () => runAction(row.tryStyle, () => trials.startTrial(latest)));
    function update(entry) {
      const trial = trials.getTrial((latest = entry).label);
      if (trial?.selector && document.activeElement === row.tryStyle) row.checkbox.focus();
      row.tryStyle.hidden = !entry.isAvailable || entry.studio === ownStudio || Boolean(trial?.selector);
      setMessage(row.trialNote, trial?.note ?? "");
      const studios = new Set([...styles, entry].map((style) => style.studio));
      setText(row.detail, entry.detail);
      setMessage(row.description, entry.description ?? "");
      setMessage(row.models, entry.models?.join(", ") ?? "");
      row.checkbox.checked = isSelected(entry);
      row.checkbox.disabled = !isSelected(entry) && (!entry.isAvailable || studios.size > MAX_PARTNER_COUNT + 1);
      const pngs = (entry.isAvailable && (trial?.pngs ?? samplesByLabel.get(entry.label))) || undefined;
      if (pngs !== shownPngs) {
        shownPngs = pngs;
        row.samples.replaceChildren(...(pngs ?? []).map((png) => createPngImage(png, "Sample")));
      }
    }
    return { element: row.element, update };
  });

  function renderEntries() {
    const filter = foldText(view.filter.value.trim());
    const entries = listEntries().filter((entry) => entry.label !== styles[0].label);
    const matches =
      entries.filter((entry) => foldText(`${entry.label} ${entry.description ?? ""}`).includes(filter) || isSelected(entry));
    updateEntryRows(matches.toSorted((left, right) => right.isAvailable - left.isAvailable));
    view.filter.hidden &&= entries.length <= MAX_UNFILTERED_ENTRY_COUNT && !hasOtherPages;
    const emptyText = filter ? `No style matches “${view.filter.value.trim()}”.`
      : "No other studio has joined the consortium yet.";
    if (partners) setMessage(view.message, matches.length ? "" : emptyText);
  }

  async function showPlan() {
    const { model } = styles.length > 1 ? await callAgent("PlanMix", buildRequest()) : {};
    if (!view.model.value) setText(view.model.options[0], model ? `Automatic (${model})` : "Automatic");
  }
  const showPlanError = (message) => isSubmitted || setMessage(view.error, message);
  const runPlanTask = createCoalescedTask(() => showPlan().then(() => showPlanError(""), (error) => showPlanError(error.message)));

  function refreshPlan() {
    isSubmitted = false;
    runPlanTask();
  }

  function renderForm() {
    // The order is that of the agent's plan, so each style keeps its color in the mix.
    const getRank = (style) => `${style.studio === ownStudio} ${style.studio} ${style.style ?? ""}`;
    styles = [styles[0], ...styles.slice(1).sort((left, right) => (getRank(left) < getRank(right) ? -1 : 1))];
    styles.forEach((style, index) => (style.index = index));
    renderBlendControl(view.blend, styles, { minShare: MIN_SHARE });
    renderEntries();
    view.submit.disabled = styles.length === 1;
    setText(view.hint, styles.length > 1
      ? "This is only the starting blend. You can move the sliders again once the mix is ready."
      : `Choose styles of up to ${MAX_PARTNER_COUNT} other studios, or of your colleagues.`);
    refreshPlan();
  }

  function showPartners(listed, isPaged) {
    const isRetained = ({ studio }) => styles.some((style) => style.studio === studio) && !listed.some((other) => other.studio === studio);
    [partners, hasOtherPages] = [[...(partners ?? []).filter(isRetained), ...listed], isPaged];
    renderEntries();
    runSampleTask();
  }

  const runSampleTask = createCoalescedTask(drawNewSamples);

  async function drawNewSamples() {
    const entries = listEntries().filter((entry) => !sampledLabels.has(entry.label));
    if (entries.length === 0) return;
    for (const { label } of entries) sampledLabels.add(label);
    await drawSamples(entries, signal, (label, pngs) => {
      samplesByLabel.set(label, pngs);
      renderEntries();
    }).catch(() => {
      for (const { label } of entries) if (!samplesByLabel.has(label)) sampledLabels.delete(label); // The next list retries them.
    });
  }

  async function createMix() {
    isSubmitted = true;
    const [name, request] = [view.name.value.trim(), buildRequest()];
    validateName(name);
    validateShares(view.blend);
    await showPlan();
    if (attempt.key !== JSON.stringify(request)) attempt = { key: JSON.stringify(request), id: generateMixId() };
    const created = await callAgent("CreateMix", { ...request, name, id: attempt.id });
    // An earlier attempt may have created the mix under another name.
    if ((created.name ?? "") !== name) await callAgent("RenameMix", { mix: `#${created.mix.spec.number}`, name });
    if (!signal.aborted) location.hash = `#/mixes/${created.mix.spec.number}`;
  }

  const { defaultStyle = "" } = account;
  const styleNames = new Set(ownStyles.filter((style) => !style.isEmptied).map(({ name = "" }) => name));
  if (defaultStyle) styleNames.add(defaultStyle); // While it is absent, only the designer may select another.
  view.style.append(...[...styleNames].map((name) => new Option(formatStyleName(name), name, false, name === defaultStyle)));
  view.styleField.hidden = styleNames.size < 2 && ownStyles.length < 2;
  view.style.addEventListener("change", selectOwnStyle);
  view.model.append(new Option("Automatic", ""), ...models.map((model) => new Option(model)));
  for (const listener of [renderEntries, refreshPlan]) view.model.addEventListener("change", listener);
  view.filter.addEventListener("input", renderEntries);
  bindTrialPhoto(view, signal);
  // A browser submits a form on Enter in any of its inputs.
  view.element.addEventListener("keypress", (event) => {
    const { key, target } = event;
    if (key === "Enter" && target.form && target.matches("input") && target !== view.name) event.preventDefault();
  });
  handleSubmit(view.element, view.submit, view.error, createMix);
  selectOwnStyle();
  runSampleTask(); // The studio's own styles need no list of partners, which an outage withholds.
  startPartnerPages({
    signal, intervalMs: PARTNER_INTERVAL_MS, searchInput: view.filter, pager: view.pager, showPartners,
    reportError: () => partners ||
      setMessage(view.message, "The other studios cannot be listed while the consortium is out of reach. This page keeps trying."),
  });
  return view.element;
}
