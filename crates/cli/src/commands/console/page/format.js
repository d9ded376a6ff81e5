// Numbers as people read them, and elements.

const NONE = "–";

/** Three significant digits, without an exponent. */
const rounded = (n) => Number(n.toPrecision(3)).toLocaleString("en-US");

function scaled(n, base, units) {
  if (n == null) return NONE;
  let unit = 0;
  for (; n >= base && unit < units.length - 1; unit++) n /= base;
  return rounded(n) + units[unit];
}

export const count = (n) => scaled(n == null || n < 10 ? n && Math.round(n * 10) / 10 : Math.round(n), 1000, ["", "k", "M", "G"]);
export const bytes = (n) => scaled(n && Math.round(n), 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const latency = (seconds) => (seconds === 0 ? "0" : scaled(seconds && seconds * 1e6, 1000, [" µs", " ms", " s"]));
export const percent = (share) => `${Math.round(share * 100)}%`;
export const plural = (n, noun) => `${n.toLocaleString("en-US")} ${noun}${n === 1 ? "" : "s"}`;
export const clock = (unixTime) => new Date(unixTime * 1000).toLocaleTimeString("en-GB");

export function duration(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.max(0, Math.floor(seconds / size))} ${unit}`;
}

/**
 * Makes an element from a selector such as "td.number". Strings among the children become text,
 * never markup: that is how keys, machine names and error messages are escaped.
 */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = document.createElement(tag);
  if (classes.length) made.classList.add(...classes);
  made.append(...children.flat().filter((child) => child != null && child !== false));
  return made;
}

/** Text in which `backticks` mark commands. */
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? element("code", part) : part));
