// Formatting of values for display.

export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.round(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

const listFormat = new Intl.ListFormat("en");
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export const formatList = (items) => listFormat.format(items);
export const formatTime = (unixMs) => timeFormat.format(Number(unixMs));

/** Returns integers in proportion to weights that sum to unitCount, by the largest remainder method. */
export function computePercentages(weights, unitCount = 100) {
  const total = weights.reduce((sum, weight) => sum + weight, 0);
  const exact = weights.map((weight) => unitCount && (unitCount * weight) / total);
  const rounded = exact.map(Math.floor);
  const missingCount = unitCount - rounded.reduce((sum, value) => sum + value, 0);
  const indices = [...exact.keys()].sort((left, right) => (exact[right] % 1) - (exact[left] % 1));
  for (const index of indices.slice(0, missingCount)) rounded[index]++;
  return rounded;
}
