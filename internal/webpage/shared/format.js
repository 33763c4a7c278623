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
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
