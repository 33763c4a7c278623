// The blend: a bar of shares, and one slider per style.

import { cloneTemplate, createElement, setMessage } from "../modules/dom.js";
import { computeShares } from "./mix.js";
import { describeTerms, limitShares } from "./terms.js";

/** The number of .member-N classes. */
const COLOR_COUNT = 6;

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const getColorClass = (style) => `member-${style.index % COLOR_COUNT}`;

// A field is blurred at mousedown. A message that appeared or vanished then would move the pressed button, and its click would be lost.
let isMousePressed = false;
const deferredUpdates = [];
addEventListener("mousedown", () => (isMousePressed = true), { capture: true });
for (const type of ["mouseup", "mousemove", "keydown"]) { // No mouseup follows a press that opens a menu.
  addEventListener(type, (event) => {
    isMousePressed &&= event.buttons > 0;
    if (!isMousePressed) deferredUpdates.splice(0).forEach((update) => setTimeout(update));
  }, { capture: true });
}

const runAfterMouseRelease = (update) => (isMousePressed ? deferredUpdates.push(update) : update());

/** Shows styles, each { index, weight }, as segments in the color of their index. */
export function renderBlendBar(bar, styles) {
  const segments = styles.map((style, position) => {
    const segment = bar.children[position] ?? createElement("span", "");
    segment.className = getColorClass(style);
    segment.style.flexGrow = 100 * style.weight;
    segment.hidden = style.weight === 0;
    return segment;
  });
  if (segments.length !== bar.children.length) bar.replaceChildren(...segments);
}

/** Returns the StudioWeights of styles. */
export const listWeights = (styles) => styles.map(({ studio, style, weight }) => ({ studio, style, weight }));

/**
 * Gives target a share as near to `share` as the locks and minShare allow. The other unlocked styles divide the rest in the
 * proportions that getProportion returns, so that all shares sum to 1.
 */
export function setShare(styles, target, share, minShare, getProportion = (style) => style.weight) {
  const others = styles.filter((style) => style !== target);
  const unlocked = others.filter((style) => !style.isLocked);
  const available = Math.max(0, 1 - sumValues(others.filter((style) => style.isLocked).map((style) => style.weight)));
  target.weight = unlocked.length ? Math.min(Math.max(share, minShare), available - unlocked.length * minShare) : available;
  // The smallest come first, so that what minShare adds to them is taken from the larger ones.
  const proportions = unlocked.sort((left, right) => getProportion(left) - getProportion(right)).map(getProportion);
  let remainder = available - target.weight;
  unlocked.forEach((style, position) => {
    const total = sumValues(proportions.slice(position));
    style.weight = Math.max(minShare, remainder * (total > 0 ? proportions[position] / total : 1 / (unlocked.length - position)));
    remainder -= style.weight;
  });
}

/** Returns the weights that setShare would give styles if those in fixedStyles were locked too. It changes no style. */
function computeWeights(styles, fixedStyles, target, share, minShare, proportions = styles.map((style) => style.weight)) {
  const copies = styles.map((style) => ({ ...style, isLocked: style.isLocked || fixedStyles.has(style) }));
  setShare(copies, copies[styles.indexOf(target)], share, minShare, (copy) => proportions[copies.indexOf(copy)]);
  return limitShares(copies).map((copy) => copy.weight);
}

/** Returns the number in text, which may have a decimal comma and a percent sign, or NaN. */
function parsePercentage(text) {
  const match = /^(\d+[.,]?\d*|[.,]\d+)\s*%?$/.exec(text.normalize("NFKC").trim());
  return match ? Number(match[1].replace(",", ".")) : NaN;
}

/** Throws if a share field of the blend control in container holds text that was refused. */
export function validateShares(container) {
  const field = container.querySelector(".share input:invalid");
  if (field) throw new Error(field.validationMessage);
}

/** Returns a function that gives the control's new sliders the focus of the present ones, and a text that is being typed. */
function captureFocus(container) {
  const focused = document.activeElement;
  if (!container.contains(focused)) return () => {};
  const { ariaLabel, value, selectionStart, selectionEnd, isEdited } = focused;
  focused.isEdited = false; // Its removal can raise a blur event, which must not apply the unfinished text.
  return () => {
    const successor = [...container.querySelectorAll("input, button")].find((control) => control.ariaLabel === ariaLabel);
    successor?.focus({ preventScroll: true });
    if (!successor?.matches(".share input")) return;
    if (isEdited) Object.assign(successor, { value, isEdited });
    if (successor.value === value) successor.setSelectionRange(selectionStart, selectionEnd);
    else successor.select();
  };
}

/**
 * Fills container with a slider for each of styles, each { index, label, weight, isLocked }, which it changes in place. It calls
 * onChange after a change of the blend, and onRound after a lock, which only rounds the weights to the shown shares.
 */
export function renderBlendControl(container, styles, { minShare = 0, onChange = () => {}, onRound = () => {} }) {
  // The weights before the current slider was first moved, so that moving it to its maximum and back loses nothing.
  let reference = {};

  // A typed share changes no other typed one, and a refused text stays in its field. A slider or a lock ends both.
  // Of two styles, either share determines the other, so the latest counts.
  const typedStyles = new Set();
  const refusedTexts = new Map();

  function clearTypedShares() {
    typedStyles.clear();
    refusedTexts.clear();
  }

  function changeShare(target, percentage) {
    if (reference.target !== target) reference = { target, weights: styles.map((style) => style.weight) };
    computeWeights(styles, typedStyles, target, percentage / 100, minShare, reference.weights)
      .forEach((weight, position) => (styles[position].weight = weight));
  }

  /** Gives style the share in text, or marks its field as invalid. */
  function applyTypedShare(style, text) {
    const position = styles.indexOf(style);
    const percentage = parsePercentage(text);
    const refuseText = (expected) => {
      refusedTexts.set(style, text);
      sliders[position].share.setCustomValidity(`The share of ${style.label} must be ${expected}, not “${text}”.`);
    };
    typedStyles.delete(style);
    if (styles.length === 2) clearTypedShares();
    if (Number.isNaN(percentage) || percentage > 100) return refuseText("a number from 0 to 100");
    const [minPercentage, maxPercentage] = [0, 1]
      .map((share) => Math.round(1000 * computeWeights(styles, typedStyles, style, share, minShare)[position]) / 10);
    const others = styles.filter((other) => other !== style);
    if (percentage < minPercentage || percentage > maxPercentage) {
      const range = minPercentage === maxPercentage ? minPercentage : `from ${minPercentage} to ${maxPercentage}`;
      if (others.some((other) => typedStyles.has(other) && !other.isLocked)) return refuseText(`${range} beside the typed shares`);
      return refuseText(others.some((other) => other.isLocked) ? `${range} beside the locked shares` : range);
    }
    // A typed share is meant exactly, so it is locked while two others can still move.
    style.isLocked ||= others.filter((other) => !other.isLocked).length >= 2;
    changeShare(style, percentage);
    typedStyles.add(style);
    refusedTexts.delete(style);
  }

  function renderShares() {
    const shares = computeShares(limitShares(styles));
    styles.forEach((style, position) => {
      const slider = sliders[position];
      slider.input.value = shares[position];
      slider.share.value = refusedTexts.get(style) ?? shares[position];
      if (!refusedTexts.has(style)) slider.share.setCustomValidity("");
      runAfterMouseRelease(() => setMessage(slider.error, slider.share.validationMessage));
      slider.input.ariaValueText = `${shares[position]}%`;
      slider.lock.ariaPressed = String(Boolean(style.isLocked));
    });
    renderBlendBar(bar, styles);
  }

  function commitShare(style, field) {
    if (!field.isEdited) return;
    field.isEdited = false;
    if (!field.value) {
      typedStyles.delete(style);
      refusedTexts.delete(style);
      return renderShares();
    }
    applyTypedShare(style, field.value);
    if (refusedTexts.has(style)) return renderShares();
    refusedTexts.forEach((text, other) => applyTypedShare(other, text));
    renderShares();
    onChange();
  }

  function createSlider(style) {
    const slider = cloneTemplate("slider");
    slider.element.classList.add(getColorClass(style));
    slider.name.textContent = slider.input.name = slider.input.ariaLabel = style.label;
    slider.share.ariaLabel = `Percentage of ${style.label}`;
    slider.lock.ariaLabel = slider.lock.title = `Keep the share of ${style.label} while the others change`;
    slider.lock.hidden = styles.length < 3;
    slider.input.disabled = slider.share.disabled = styles.length === 1;
    slider.input.addEventListener("input", () => {
      clearTypedShares();
      changeShare(style, slider.input.valueAsNumber);
      renderShares();
      onChange();
    });
    // No change event follows a text that equals the field's previous one, and yet that share was typed.
    slider.share.addEventListener("input", () => (slider.share.isEdited = true));
    slider.share.addEventListener("blur", () => commitShare(style, slider.share));
    slider.share.addEventListener("keydown", (event) => event.key === "Enter" && !event.isComposing && commitShare(style, slider.share));
    slider.lock.addEventListener("click", () => {
      style.isLocked = !style.isLocked;
      clearTypedShares();
      reference = {};
      // A share stays as it is shown only if that is its exact value.
      computeShares(styles).forEach((percentage, position) => (styles[position].weight = percentage / 100));
      renderShares();
      onRound();
    });
    return slider;
  }

  const bar = createElement("div", "blend-bar large");
  const sliders = styles.map(createSlider);
  const notes = styles.filter(describeTerms).map((style) => createElement("p", "muted small terms", `${style.label}: ${describeTerms(style)}`));
  const restoreFocus = captureFocus(container);
  container.replaceChildren(bar, ...sliders.map((slider) => slider.element), ...notes);
  renderShares();
  restoreFocus();
}
