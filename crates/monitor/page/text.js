// Numbers as people read them, and elements. Names from the cluster only ever become text nodes.

const NONE = "–";
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const brief = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

export const whole = (number) => Math.round(number).toLocaleString("en");
export const count = (number) => (number < 100 ? whole(number) : compact.format(number).replace("K", "k"));
export const rate = (number) => (number == null ? NONE : number < 10 ? brief.format(number) : count(number));
export const millis = (ms) => (ms == null ? NONE : ms < 1000 ? `${brief.format(ms)} ms` : `${brief.format(ms / 1000)} s`);
export const share = (part) => (part == null ? NONE : `${(part * 100).toFixed(1)}%`);
export const dollars = (usd) => `$${usd < 10 ? usd.toFixed(2) : whole(usd)}`;
export const some = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;

export function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  const number = size / 1024 ** power;
  return `${number.toFixed(power && number < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function age(seconds) {
  const [unit, name] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([unit]) => seconds >= 2 * unit) ?? [1, "s"];
  return `${Math.floor(seconds / unit)} ${name}`;
}

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat().filter(Boolean));
  return made;
}

/** A link to a node's own page, if it has said where that is. */
export function pageLink(node) {
  return element("a", /^https?:\/\//.test(node.page) ? { href: node.page + location.search } : {}, node.address);
}
