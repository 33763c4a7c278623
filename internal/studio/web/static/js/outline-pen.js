// Strokes on a canvas with a mouse, a finger or the keyboard. A point is [x, y] in shares of the canvas.

const KEY_DIRECTIONS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };
const KEY_STEP = 0.01;
const SHIFT_KEY_STEP = 0.05;

const clampShare = (share) => Math.min(1, Math.max(0, share));

/** Returns the point under a pointer. The canvas's pixels are centered in its box, as `object-fit: contain` places them. */
function locatePointer(canvas, { clientX, clientY }) {
  const box = canvas.getBoundingClientRect();
  const scale = Math.min(box.width / canvas.width, box.height / canvas.height);
  return [
    0.5 + (clientX - box.x - box.width / 2) / (scale * canvas.width),
    0.5 + (clientY - box.y - box.height / 2) / (scale * canvas.height),
  ];
}

/**
 * Calls showPen({ cursor, points }) after each movement, and finishStroke(points) at the end of a stroke. `points` is the stroke
 * in progress, and `cursor` the keyboard's position; either may be undefined.
 */
export function handlePen(canvas, showPen, finishStroke) {
  let cursor = [0.5, 0.5];
  let points, pointerId;
  const reportPen = () => showPen({ points, cursor: canvas.matches(":focus-visible") ? cursor : undefined });
  function endStroke(isKept) {
    const finished = points;
    points = pointerId = undefined;
    reportPen();
    if (finished && isKept) finishStroke(finished);
  }
  const handlePointer = (type, handle) => canvas.addEventListener(type, (event) => event.pointerId === pointerId && handle(event));
  canvas.addEventListener("pointerdown", (event) => {
    if (event.button !== 0 || !event.isPrimary) return;
    [pointerId, points] = [event.pointerId, [locatePointer(canvas, event)]];
    canvas.setPointerCapture(pointerId);
    reportPen();
  });
  handlePointer("pointermove", (event) => {
    points.push(locatePointer(canvas, event));
    reportPen();
  });
  handlePointer("pointerup", () => endStroke(true));
  handlePointer("pointercancel", () => endStroke(false));
  canvas.addEventListener("focus", reportPen);
  canvas.addEventListener("blur", () => endStroke(true));
  canvas.addEventListener("keydown", (event) => {
    const direction = KEY_DIRECTIONS[event.key];
    if (direction) {
      cursor = cursor.map((share, axis) => clampShare(share + direction[axis] * (event.shiftKey ? SHIFT_KEY_STEP : KEY_STEP)));
      points?.push(cursor);
    } else if (event.key === " " || event.key === "Enter") {
      if (event.repeat) return event.preventDefault();
      if (points) endStroke(true);
      else points = [cursor];
    } else if (event.key === "Escape" && points) {
      endStroke(false);
    } else {
      return;
    }
    event.preventDefault();
    showPen({ points, cursor });
  });
}
