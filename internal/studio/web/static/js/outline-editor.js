// The dialog in which the designer crops a photo, and marks its garment and its backdrop.

import { cloneTemplate, setMessage, setText } from "../modules/dom.js";
import { callAgent } from "./api.js";
import { handleSubmit, showToast } from "./feedback.js";
import { decodeBase64 } from "./files.js";
import { paintEditor, renderMarks, renderOverlay } from "./outline-canvas.js";
import { handlePen } from "./outline-pen.js";
import { createCoalescedTask } from "./tasks.js";
import { confirmDiscard, watchUnsavedChange } from "./unsaved.js";
import { updateWorkspace } from "./workspace.js";

/** The agent's limit. A smaller frame is a stray click. */
const MIN_CROP_SIZE = 16;
/** Relative to the longer side of the visible area. The second keeps a stroke in a small crop two pixels of the marks wide. */
const [STROKE_WIDTH, MIN_STROKE_WIDTH] = [0.014, 0.002];
const HINTS = {
  garment: "Draw a stroke over each part of the garment that is outside the blue outline.",
  backdrop: "Draw a stroke over what is not the garment, such as skin or a hanger.",
  crop: "Drag a frame around the garment.",
};

const decodeImage = (base64) => createImageBitmap(new Blob([decodeBase64(base64)]));
const getLongerSide = (area) => Math.max(area.width, area.height);

/** Returns the area between the first and the last of points, within whole. */
function spanFrame(points, whole) {
  const [[x, right], [y, bottom]] = [whole.width, whole.height].map((length, axis) => [points[0], points.at(-1)]
    .map((point) => Math.min(length, Math.max(0, Math.round(point[axis])))).sort((first, second) => first - second));
  return { x, y, width: right - x, height: bottom - y };
}

/** Returns the Correction of a draft. */
function encodeCorrection({ crop, storedMarks, strokes }, whole) {
  const hasMarks = storedMarks || strokes.length;
  return { crop, marks: hasMarks ? renderMarks(whole, storedMarks, strokes).toDataURL().split(",")[1] : undefined };
}

/** Returns the draft of a stored Correction. */
async function decodeCorrection({ crop, marks }) {
  return { crop: crop && { x: 0, y: 0, ...crop }, storedMarks: marks && (await decodeImage(marks)), strokes: [] };
}

/** Returns draft, which was made from `previous`, as if it was made from `latest`. */
function rebaseDraft(draft, previous, latest) {
  const selectField = (name) => (draft[name] === previous[name] ? latest : draft)[name];
  return { crop: selectField("crop"), storedMarks: selectField("storedMarks"), strokes: draft.strokes };
}

/** Opens the editor of a stored photo. Nothing changes until the designer saves. */
export async function openOutlineEditor(photo) {
  const fetchOutline = (request) => callAgent("GetOutline", { photoId: photo.id, ...request });
  const [automatic, stored] = await Promise.all([fetchOutline({ correction: {}, returnsPicture: true }), fetchOutline()]);
  const whole = { x: 0, y: 0, width: automatic.photoWidth, height: automatic.photoHeight };
  const wholePicture = { image: await decodeImage(automatic.picture), area: whole };
  // The stored Correction that the first draft shows. The agent refuses to replace any other.
  let baseCorrection = stored.correction ?? {};
  // The undo history. A draft is { crop, storedMarks, strokes }, and is never modified.
  let drafts = [await decodeCorrection(baseCorrection)];
  const editor = cloneTemplate("outline-editor");
  let [cropPicture, overlay, marks, pen] = [wholePicture, undefined, undefined, {}];
  const getDraft = () => drafts.at(-1);
  const getTool = () => editor.form.elements.tool.value;
  const getView = () => (getTool() !== "crop" && getDraft().crop) || whole;
  const convertPoint = ([x, y]) => [getView().x + x * getView().width, getView().y + y * getView().height];
  const createStroke = (points) => ({
    tool: getTool(), points: points.map(convertPoint),
    width: Math.max(STROKE_WIDTH * getLongerSide(getView()), MIN_STROKE_WIDTH * getLongerSide(whole)),
  });

  function paintCanvas() {
    const isCropping = getTool() === "crop";
    const stroke = pen.points && createStroke(pen.points);
    paintEditor(editor.canvas, {
      view: getView(), layers: [wholePicture, cropPicture, overlay].filter(Boolean), marks, stroke: !isCropping && stroke,
      frame: isCropping && (stroke ? spanFrame(stroke.points, whole) : getDraft().crop), cursor: pen.cursor && convertPoint(pen.cursor),
    });
  }

  async function showOutline(draft) {
    const area = draft.crop ?? whole;
    const returnsPicture = area !== whole && area !== cropPicture.area;
    const outline = await fetchOutline({ correction: encodeCorrection(draft, whole), returnsPicture });
    if (returnsPicture) cropPicture = { image: await decodeImage(outline.picture), area };
    overlay = { image: renderOverlay(await decodeImage(outline.mask)), area };
    const source = draft.storedMarks || draft.strokes.length ? "The outline follows your marks." : "This is the automatic outline.";
    return outline.warning ? `This outline may be wrong: ${outline.warning}.` : source;
  }

  const refreshOutline = createCoalescedTask(async () => {
    const draft = getDraft();
    const [status, error] = await showOutline(draft).then((text) => [text, ""], ({ message }) => ["", message]);
    if (draft !== getDraft()) return;
    if (error) overlay = undefined;
    setText(editor.status, status);
    setMessage(editor.error, error);
    editor.canvas.ariaBusy = null;
    paintCanvas();
  });

  function showDraft() {
    const { crop, storedMarks, strokes } = getDraft();
    marks = { image: renderMarks(whole, storedMarks, strokes), area: whole };
    // A disabled button would lose the keyboard's focus.
    editor.undo.ariaDisabled = drafts.length === 1;
    editor.reset.ariaDisabled = !crop && !storedMarks && !strokes.length;
    editor.canvas.ariaBusy = "true";
    paintCanvas();
    refreshOutline();
  }

  function addDraft(draft) {
    drafts.push(draft);
    showDraft();
  }

  function undoDraft() {
    if (drafts.length === 1) return;
    drafts.pop();
    showDraft();
  }

  function finishStroke(points) {
    const stroke = createStroke(points);
    if (stroke.tool !== "crop") return addDraft({ ...getDraft(), strokes: [...getDraft().strokes, stroke] });
    const crop = spanFrame(stroke.points, whole);
    if (Math.min(crop.width, crop.height) >= MIN_CROP_SIZE) addDraft({ ...getDraft(), crop });
  }

  /** Applies the drafts to the correction that someone else has saved, and leaves saving the result to the designer. */
  async function mergeStoredCorrection() {
    const { correction = {} } = await fetchOutline();
    const latest = await decodeCorrection(correction);
    [baseCorrection, drafts] = [correction, drafts.map((draft) => rebaseDraft(draft, drafts[0], latest))];
    editor.conflict.hidden = false;
    showDraft();
  }

  async function saveDraft() {
    const request = { photoId: photo.id, correction: encodeCorrection(getDraft(), whole), baseCorrection };
    const { correction } = await callAgent("SetCorrection", request);
    await updateWorkspace("GetWorkspace").catch(() => {}); // The banner reports outages.
    const isCorrected = correction?.crop || correction?.marks;
    showToast(isCorrected ? "Saved. Every mix of your studio uses this outline." : "This photo has its automatic outline again.");
    editor.element.close();
  }

  function requestClose(event) {
    event.preventDefault();
    confirmDiscard(() => editor.element.close());
  }

  function showTool() {
    setText(editor.hint, HINTS[getTool()]);
    paintCanvas();
  }

  handlePen(editor.canvas, (latestPen) => {
    pen = latestPen;
    paintCanvas();
  }, finishStroke);
  editor.form.addEventListener("change", showTool);
  editor.undo.addEventListener("click", undoDraft);
  editor.reset.addEventListener("click", () => editor.reset.ariaDisabled === "true" || addDraft({ strokes: [] }));
  editor.element.addEventListener("keydown", (event) => {
    if ((event.ctrlKey || event.metaKey) && event.key === "z") undoDraft();
    // A browser lets a page prevent only the first of two consecutive cancel events.
    if (event.key === "Escape" && !event.defaultPrevented) requestClose(event);
    if (event.key === "Enter" && event.target.matches("input")) event.preventDefault(); // It would submit the form.
  });
  editor.element.addEventListener("cancel", requestClose);
  editor.dismiss.addEventListener("click", () => editor.element.close());
  editor.element.addEventListener("close", () => editor.element.remove());
  handleSubmit(editor.form, editor.save, editor.error, () => (drafts.length === 1 ? editor.element.close()
    : saveDraft().catch((error) => (error.refusalCode === "REFUSAL_CODE_CONFLICT" ? mergeStoredCorrection() : Promise.reject(error)))));
  editor.title.textContent = `Outline of ${photo.name}`;
  document.querySelector("main").append(editor.element);
  editor.element.showModal();
  watchUnsavedChange(editor.element, () => (drafts.length > 1 ? `Your correction of ${photo.name} has not been saved.` : ""));
  showDraft();
  showTool();
}
