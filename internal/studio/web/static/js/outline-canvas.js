// The painting of the outline editor. An area is { x, y, width, height } and a stroke { tool, width, points }, in the photo's pixels.

/** The longer side of the canvas, and the agent's limit on that of the marks. */
const CANVAS_SIZE = 1024;
const STROKE_COLORS = { garment: "#00c800", backdrop: "#ff0000" };
const DIMMING_COLOR = "#fffdf9a8";
const OUTLINE_COLOR = "#0040ff";
const LINE_WIDTH = 4;
const MARKS_OPACITY = 0.6;

/** Sizes and clears canvas for area, and returns its context in the photo's coordinates. */
function prepareCanvas(canvas, area) {
  const scale = CANVAS_SIZE / Math.max(area.width, area.height);
  [canvas.width, canvas.height] = [area.width, area.height].map((length) => Math.max(1, Math.round(scale * length)));
  const context = canvas.getContext("2d");
  context.scale(canvas.width / area.width, canvas.height / area.height);
  context.translate(-area.x, -area.y);
  return context;
}

const drawInArea = (context, image, { x, y, width, height }) => context.drawImage(image, x, y, width, height);

function drawStroke(context, { tool, width, points }) {
  Object.assign(context, { strokeStyle: STROKE_COLORS[tool], lineWidth: width, lineCap: "round", lineJoin: "round" });
  context.beginPath();
  context.moveTo(points[0][0] - 0.01, points[0][1]); // A path without length paints no dot.
  for (const point of points) context.lineTo(...point);
  context.stroke();
}

/** Returns a canvas over the whole photo with the stored marks, if any, and the strokes on top of them. */
export function renderMarks(whole, storedMarks, strokes) {
  const context = prepareCanvas(document.createElement("canvas"), whole);
  context.imageSmoothingEnabled = false;
  if (storedMarks) drawInArea(context, storedMarks, whole);
  for (const stroke of strokes) drawStroke(context, stroke);
  return context.canvas;
}

/** Returns a canvas that dims all but the opaque part of mask, and has a line around that. */
export function renderOverlay(mask) {
  const area = { x: 0, y: 0, width: mask.width, height: mask.height };
  const context = prepareCanvas(document.createElement("canvas"), area);
  const offset = LINE_WIDTH / context.getTransform().a;
  for (const [x, y] of [[offset, 0], [-offset, 0], [0, offset], [0, -offset]]) context.drawImage(mask, x, y);
  for (const [globalCompositeOperation, fillStyle] of [["source-in", OUTLINE_COLOR], ["destination-over", DIMMING_COLOR]]) {
    Object.assign(context, { globalCompositeOperation, fillStyle }).fillRect(0, 0, mask.width, mask.height);
  }
  context.globalCompositeOperation = "destination-out";
  context.drawImage(mask, 0, 0);
  return context.canvas;
}

/** Paints the area `view`. Each of layers is { image, area }. All of marks, stroke, frame and cursor are optional. */
export function paintEditor(canvas, { view, layers, marks, stroke, frame, cursor }) {
  const context = prepareCanvas(canvas, view);
  const lineWidth = LINE_WIDTH / context.getTransform().a;
  for (const { image, area } of layers) drawInArea(context, image, area);
  context.globalAlpha = MARKS_OPACITY;
  if (marks) drawInArea(context, marks.image, marks.area);
  if (stroke) drawStroke(context, stroke);
  context.globalAlpha = 1;
  const guides = new Path2D();
  if (frame) {
    const outside = new Path2D();
    for (const { x, y, width, height } of [view, frame]) outside.rect(x, y, width, height);
    context.fillStyle = "#211d1a99";
    context.fill(outside, "evenodd");
    guides.rect(frame.x, frame.y, frame.width, frame.height);
  }
  if (cursor) {
    guides.moveTo(cursor[0] + 4 * lineWidth, cursor[1]);
    guides.arc(...cursor, 4 * lineWidth, 0, 2 * Math.PI);
  }
  // Two colors are visible on any photo.
  Object.assign(context, { strokeStyle: "#000", lineWidth: 2 * lineWidth }).stroke(guides);
  Object.assign(context, { strokeStyle: "#fff", lineWidth }).stroke(guides);
}
