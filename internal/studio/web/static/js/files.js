// Reading, encoding and saving files.

const REVOKE_DELAY_MS = 60000;

export const formatPngUrl = (base64) => `data:image/png;base64,${base64}`;

export function decodeBase64(text) {
  const binary = atob(text);
  return new Uint8Array(binary.length).map((_, index) => binary.charCodeAt(index));
}

export function readBase64(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });
}

/** Replaces the characters that a file name cannot have on some system. */
export const sanitizeFileName = (name) => name.replace(/[\\/:*?"<>|\p{Cc}]|^\.+/gu, "_");

export function saveFile(name, blob) {
  const url = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href: url, download: sanitizeFileName(name) }).click();
  setTimeout(() => URL.revokeObjectURL(url), REVOKE_DELAY_MS);
}
