// The blend: a bar of shares, and one slider per studio.

import { cloneTemplate, createElement } from "../modules/dom.js";
import { computePercentages } from "../modules/format.js";

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Shows members, each { index, weight }, as segments in the color of their index. */
export function renderBlendBar(bar, members) {
  const segments = members.map((member, position) => {
    const segment = bar.children[position] ?? createElement("span", "");
    segment.className = `member-${member.index}`;
    segment.style.flexGrow = 100 * member.weight;
    segment.hidden = member.weight === 0;
    return segment;
  });
  if (segments.length !== bar.children.length) bar.replaceChildren(...segments);
}

/**
 * Fills container with a slider for each of members, each { index, studio, weight }. The shares sum to 1, and none is
 * below minShare. Moving one slider scales the others in proportion. Returns a function that lists the StudioWeights.
 */
export function createBlendControl(container, members, { ownStudio, minShare = 0, onChange = () => {} }) {
  const freeShare = 1 - members.length * minShare;
  const totalWeight = sumValues(members.map((member) => member.weight));
  // The parts of freeShare. They sum to 1.
  let fractions = members.map((member) => Math.max(0, member.weight / totalWeight - minShare) / freeShare);
  // The fractions before the current slider was first moved, so that moving it to its maximum and back loses nothing.
  let reference = { position: -1 };
  const getShare = (position) => minShare + freeShare * fractions[position];

  function setShare(position, share) {
    if (reference.position !== position) reference = { position, fractions };
    const fraction = Math.min(1, Math.max(0, (share - minShare) / freeShare));
    const otherTotal = sumValues(reference.fractions.filter((_, other) => other !== position));
    const getProportion = (other) => (otherTotal > 0 ? reference.fractions[other] / otherTotal : 1 / (members.length - 1));
    fractions = fractions.map((_, other) => (other === position ? fraction : (1 - fraction) * getProportion(other)));
    renderShares();
    onChange();
  }

  function renderShares() {
    computePercentages(members.map((_, position) => getShare(position))).forEach((percentage, position) => {
      const slider = sliders[position];
      slider.input.value = percentage;
      slider.input.ariaValueText = slider.share.textContent = `${percentage}%`;
    });
    renderBlendBar(bar, members.map((member, position) => ({ index: member.index, weight: getShare(position) })));
  }

  const bar = createElement("div", "blend-bar large");
  const sliders = members.map((member, position) => {
    const slider = cloneTemplate("slider");
    slider.element.classList.add(`member-${member.index}`);
    slider.name.append(member.studio, member.studio === ownStudio ? createElement("span", "muted", " (you)") : "");
    slider.input.name = member.studio;
    slider.input.disabled = members.length === 1;
    slider.input.addEventListener("input", () => setShare(position, slider.input.value / 100));
    return slider;
  });
  container.replaceChildren(bar, ...sliders.map((slider) => slider.element));
  renderShares();
  return () => members.map((member, position) => ({ studio: member.studio, weight: getShare(position) }));
}
