// A ZIP writer without compression, which PNG files do not need.

const UTF8_NAME_FLAG = 0x800;
const FORMAT_VERSION = 20;
/** Info-ZIP's unzip converts the names of an MS-DOS archive from code page 437, whatever UTF8_NAME_FLAG says. */
const MADE_ON_UNIX = 3 << 8;
const FILE_ATTRIBUTES = 0o100644 << 16;

function computeCrc32(bytes) {
  let remainder = ~0;
  for (const byte of bytes) {
    remainder ^= byte;
    for (let bit = 0; bit < 8; bit++) remainder = (remainder >>> 1) ^ (remainder & 1 ? 0xedb88320 : 0);
  }
  return ~remainder >>> 0;
}

const encodeUint16 = (...values) => values.flatMap((value) => [value & 0xff, (value >>> 8) & 0xff]);
const encodeUint32 = (...values) => values.flatMap((value) => encodeUint16(value, value >>> 16));

/** entries are { name, bytes } with distinct names. */
export function encodeZip(entries) {
  const now = new Date();
  const time = (now.getHours() << 11) | (now.getMinutes() << 5) | (now.getSeconds() >> 1);
  const date = ((now.getFullYear() - 1980) << 9) | ((now.getMonth() + 1) << 5) | now.getDate();
  const records = [];
  const directory = [];
  let offset = 0;
  for (const { name, bytes } of entries) {
    const nameBytes = new TextEncoder().encode(name);
    // The fields from "version needed" to "extra field length", which both headers have.
    const commonFields = [
      ...encodeUint16(FORMAT_VERSION, UTF8_NAME_FLAG, 0, time, date),
      ...encodeUint32(computeCrc32(bytes), bytes.length, bytes.length),
      ...encodeUint16(nameBytes.length, 0),
    ];
    const header = Uint8Array.from([...encodeUint32(0x04034b50), ...commonFields, ...nameBytes]);
    directory.push(...encodeUint32(0x02014b50), ...encodeUint16(MADE_ON_UNIX | FORMAT_VERSION), ...commonFields,
      ...encodeUint16(0, 0, 0), ...encodeUint32(FILE_ATTRIBUTES, offset), ...nameBytes);
    records.push(header, bytes);
    offset += header.length + bytes.length;
  }
  const end = [...encodeUint32(0x06054b50), ...encodeUint16(0, 0, entries.length, entries.length),
    ...encodeUint32(directory.length, offset), ...encodeUint16(0)];
  return new Blob([...records, Uint8Array.from(directory), Uint8Array.from(end)], { type: "application/zip" });
}
