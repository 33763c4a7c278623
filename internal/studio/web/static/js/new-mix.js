// The form that requests a mix.

import { cloneTemplate, createRowUpdater, setMessage, setText } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { createBlendControl } from "./blend.js";
import { handleSubmit } from "./feedback.js";
import { validateName } from "./mix.js";
import { startPolling } from "./tasks.js";

const MAX_PARTNER_COUNT = 5;
/** A request needs a positive weight for each member. */
const MIN_SHARE = 0.01;
const MAX_UNFILTERED_PARTNER_COUNT = 9;
const PARTNER_INTERVAL_MS = 10000;

function describePartner(partner) {
  if (!partner.isSharedWithCaller) return "Does not share with you";
  const presence = partner.isOnline ? "Online" : "Offline: the mix will wait for them";
  return partner.requiresApproval ? `${presence} · their owner approves each mix` : presence;
}

const generateMixId = () => `mix-${crypto.randomUUID().replaceAll("-", "").slice(0, 12)}`;

export function createNewMixView(session, signal) {
  const view = cloneTemplate("new-mix");
  const { studio: ownStudio, models = [] } = session.status;
  const selectedStudios = new Set();
  let partners = [];
  let listWeights;
  // Repeating a request whose response was lost reuses its ID, and so creates one mix.
  let attempt = {};

  function createPartnerRow({ studio }) {
    const row = cloneTemplate("partner");
    row.name.textContent = row.checkbox.value = studio;
    row.checkbox.addEventListener("change", () => {
      if (row.checkbox.checked) selectedStudios.add(studio);
      else selectedStudios.delete(studio);
      renderPartners();
      renderBlend();
    });
    function update(partner) {
      setText(row.detail, describePartner(partner));
      row.checkbox.disabled = !selectedStudios.has(studio) && (!partner.isSharedWithCaller || selectedStudios.size >= MAX_PARTNER_COUNT);
      row.checkbox.checked = selectedStudios.has(studio);
    }
    return { element: row.element, update };
  }
  const updatePartnerRows = createRowUpdater(view.partners, (partner) => partner.studio, createPartnerRow);

  function renderPartners() {
    const filter = view.filter.value.trim().toLowerCase();
    const matches = partners.filter((partner) => partner.studio.includes(filter) || selectedStudios.has(partner.studio));
    updatePartnerRows(matches.toSorted((left, right) => !left.isSharedWithCaller - !right.isSharedWithCaller));
    view.filter.hidden = partners.length <= MAX_UNFILTERED_PARTNER_COUNT;
    setMessage(view.message, matches.length ? "" : filter ? `No studio matches “${filter}”.` : "No other studio has joined the consortium yet.");
  }

  // The order is that of the cohort which the agent builds, so each studio keeps its color in the mix.
  function renderBlend() {
    const members = [ownStudio, ...[...selectedStudios].sort()].map((studio, index) => ({ studio, index, weight: 1 }));
    listWeights = createBlendControl(view.blend, members, { ownStudio, minShare: MIN_SHARE });
    view.submit.disabled = selectedStudios.size === 0;
    setText(view.hint, selectedStudios.size ? "This is only the starting blend. You can move the sliders again once the mix is ready."
      : `Choose 1 to ${MAX_PARTNER_COUNT} studios to blend with your own.`);
  }

  async function loadPartners() {
    ({ partners = [] } = await callAgent("ListPartners"));
    renderPartners();
  }

  async function createMix() {
    const name = view.name.value.trim();
    validateName(name);
    const request = { model: view.model.value, weights: listWeights() };
    if (attempt.key !== JSON.stringify(request)) attempt = { key: JSON.stringify(request), id: generateMixId() };
    const created = await callAgent("CreateMix", { ...request, name, id: attempt.id });
    if (!signal.aborted) location.hash = `#/mixes/${created.mix.spec.number}`;
  }

  view.model.append(...models.map((model) => new Option(model)));
  view.modelField.hidden = models.length < 2;
  view.filter.addEventListener("input", renderPartners);
  view.filter.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
  handleSubmit(view.element, view.submit, view.error, createMix);
  renderBlend();
  startPolling(signal, () => PARTNER_INTERVAL_MS, loadPartners,
    () => partners.length || setMessage(view.message, "The studios cannot be listed while the consortium is out of reach. This page keeps trying."));
  return view.element;
}
