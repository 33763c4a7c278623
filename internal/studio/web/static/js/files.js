// Reading, encoding and saving files.

import { createElement } from "../modules/dom.js";

const REVOKE_DELAY_MS = 60000;
const BYTE_UNITS = ["bytes", "KiB", "MiB", "GiB"];

export const formatPngUrl = (base64) => `data:image/png;base64,${base64}`;
export const createPngImage = (base64, alt) => Object.assign(createElement("img", "sketch"), { src: formatPngUrl(base64), alt });

export function decodeBase64(text) {
  const binary = atob(text);
  return new Uint8Array(binary.length).map((_, index) => binary.charCodeAt(index));
}

export function formatBytes(sizeBytes) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log2(Math.max(1, sizeBytes)) / 10));
  return `${Number((sizeBytes / 1024 ** exponent).toFixed(1))}\u00a0${BYTE_UNITS[exponent]}`;
}

/** Replaces the characters that a file name cannot have on some system. */
export const sanitizeFileName = (name) => name.normalize("NFC").replace(/[\\/:*?"<>|\p{Cc}]|^\.+/gu, "_");

export function saveFile(name, blob) {
  const url = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href: url, download: sanitizeFileName(name) }).click();
  setTimeout(() => URL.revokeObjectURL(url), REVOKE_DELAY_MS);
}
