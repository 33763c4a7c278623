// For owners: the state of one style's drawings, and the offer to split it.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { formatList } from "../modules/format.js";
import { callAgent } from "./api.js";
import { handleSubmit, openDialog, showToast } from "./feedback.js";
import { createPngImage } from "./files.js";

/** The agent trains no smaller style. */
const MIN_PAIR_COUNT = 64;

/** Returns what a split does to a LocalStyle, or throws if none of the resulting styles could train. */
function describeSplit({ groups, sharing = {} }, groupNames) {
  const counts = new Map([["", 0]]);
  groups.forEach(({ pairCount }, index) => counts.set(groupNames[index], (counts.get(groupNames[index]) ?? 0) + pairCount));
  const sizes = formatList([...counts].map(([name, count]) => (name ? `“${name}” gets about ${count}` : `this style keeps about ${count} drawings`)));
  if ([...counts.values()].every((count) => count < MIN_PAIR_COUNT)) {
    throw new Error(`A style needs ${MIN_PAIR_COUNT} drawings, so none could train after this split: ${sizes}. Add drawings first.`);
  }
  const smallNames = [...counts].filter(([, count]) => count < MIN_PAIR_COUNT).map(([name]) => (name ? `“${name}”` : "this style"));
  const isLost = counts.get("") < MIN_PAIR_COUNT && (sharing.isSharedWithAll || sharing.studios);
  return [`After the split, ${sizes}.`, smallNames.length && `A style needs ${MIN_PAIR_COUNT}, so ${formatList(smallNames)} cannot train.`,
    isLost && "Your partners can then no longer mix this style.",
    "A new style is private until you share it. `sketchmix studio style remove NAME` returns its drawings."].filter(Boolean).join(" ");
}

function createGroupRow({ pairCount, sampleSketches }) {
  const row = cloneTemplate("style-group");
  row.label.textContent = `About ${pairCount} drawings`;
  row.samples.append(...sampleSketches.map((png) => createPngImage(png, "A typical sketch of this group")));
  return row.element;
}

/** Returns a function that shows a LocalStyle in container. */
export function createStyleData(container) {
  const view = cloneTemplate("style-data");
  let shown = {};
  handleSubmit(view.split, view.submit, view.error, async () => {
    const groupNames = new FormData(view.split).getAll("group").map((name) => name.trim());
    if (!groupNames.some(Boolean)) throw new Error("Name at least one group.");
    const request = { name: shown.name, groupNames };
    openDialog({ title: "Split this style?", text: describeSplit(shown, groupNames), confirmLabel: "Split" }, async () => {
      await callAgent("SplitStyle", request);
      showToast("The new styles are private until you share them.");
    });
  });
  container.append(view.element);
  return (style) => {
    const { pairCount = 0, revision, activity, problem, fileProblems = [], fileProblemCount = 0, groups = [] } = style;
    const sample = style.trainedPairCount < pairCount && `trained on a sample of ${style.trainedPairCount}`;
    setText(view.summary, [`${pairCount} drawings`, sample, revision && `revision ${revision}`, activity].filter(Boolean).join(" · "));
    setMessage(view.problem, problem ? `This style cannot train: ${problem}.` : "");
    setMessage(view.quality, style.qualityProblem ?? "");
    view.files.hidden = fileProblemCount === 0;
    setText(view.fileCount, `Files with a problem: ${fileProblemCount}`);
    if (JSON.stringify(fileProblems) !== JSON.stringify(shown.fileProblems)) {
      view.fileProblems.replaceChildren(...fileProblems.map(({ path = "", reason }) =>
        createElement("li", "", createElement("strong", "", path), ` ${reason}`)));
    }
    view.split.hidden = groups.length === 0;
    if (JSON.stringify(groups) !== JSON.stringify(shown.groups)) view.groups.replaceChildren(...groups.map(createGroupRow));
    shown = style;
  };
}
