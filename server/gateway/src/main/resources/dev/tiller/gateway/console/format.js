const DURATION_UNITS = { d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 };
const SIZE_UNITS = { TiB: 2 ** 40, GiB: 2 ** 30, MiB: 2 ** 20, KiB: 2 ** 10, B: 1 };
const SHORT_ESCAPES = { "\n": "\n", "\r": "\\r", "\t": "\\t", "\\": "\\\\" };
const CHARACTERS_BY_LETTER = { n: "\n", r: "\r", t: "\t", "\\": "\\" };

export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 1 });
export const formatDuration = (milliseconds) => formatQuantity(milliseconds, DURATION_UNITS);
export const formatSize = (byteCount) => formatQuantity(byteCount, SIZE_UNITS);
export const formatEnum = (name) => name[0] + name.slice(1).toLowerCase().replaceAll("_", " ");

/** Rounds nothing, as a setting requires. */
export function formatExactDuration(milliseconds) {
  let remainder = milliseconds;
  const terms = Object.entries(DURATION_UNITS).flatMap(([unit, factor]) => {
    const count = Math.floor(remainder / factor);
    remainder %= factor;
    return count ? [`${count}\u00a0${unit}`] : [];
  });
  return terms.join(" ") || formatDuration(0);
}

/** Escapes control and invisible characters, other than line feeds, and so also backslashes. */
export function escapeText(text) {
  return text.replace(/[\\\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800\ufffc]/gu, escapeCharacter);
}

/** Also escapes the white space that a table would collapse or wrap: all but single spaces between words. */
export function escapeLine(text) {
  return escapeText(text).replace(/[^\S ]|(?<!\S) | (?!\S)/gu, (space) =>
    space === "\n" ? "\\n" : escapeCharacter(space),
  );
}

/** Reverses `escapeLine`. A backslash that starts no escape stays. */
export function unescapeLine(text) {
  return text.replace(
    /\\(?:([nrt\\])|x([\da-f]{2})|u\{((?:10|[\da-f])?[\da-f]{1,4})\})/g,
    (escape, letter, byteHex, codePointHex) =>
      letter ? CHARACTERS_BY_LETTER[letter] : String.fromCodePoint(parseInt(byteHex ?? codePointHex, 16)),
  );
}

/**
 * Returns a body's `text` and whether it `hasEscapes`. It has none unless a character needs one. Each byte of a body
 * that is not UTF-8 becomes an ASCII character or an escape.
 */
export function formatBody(message) {
  if (!("body" in message)) {
    return { text: atob(message.body_base64).replace(/\\|[^ -~]/g, escapeCharacter), hasEscapes: true };
  }
  const escaped = escapeText(message.body);
  const hasEscapes = escaped !== message.body.replaceAll("\\", "\\\\");
  return { text: hasEscapes ? escaped : message.body, hasEscapes };
}

function escapeCharacter(character) {
  const hex = character.codePointAt(0).toString(16).padStart(2, "0");
  return SHORT_ESCAPES[character] ?? (hex.length === 2 ? `\\x${hex}` : `\\u{${hex}}`);
}

function formatQuantity(value, factorByUnit) {
  const [unit, factor] = Object.entries(factorByUnit).find(([, factor]) => factor <= Math.max(value, 1));
  return `${formatNumber(value / factor)}\u00a0${unit}`;
}
