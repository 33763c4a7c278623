// For owners: the state of one style's drawings, and the offer to split it.

import { cloneTemplate, createElement, setMessage, setText } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { handleSubmit, showToast } from "./feedback.js";
import { createPngImage } from "./files.js";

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
    await callAgent("SplitStyle", { name: shown.name, groupNames });
    showToast("The new styles are private until you share them.");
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
