// A card for each node, with a square for each partition whose primary it is.

import { age, bytes, count, element, pageLink, some, whole } from "./text.js";

/** A node with more jobs than this shows them as one field. */
const JOBS_APART = 4;
const LEGEND = { "": "healthy", "cold-standby": "cold standby", "compactions-behind": "compactions, flush or replay behind", "write-stall": "write stall or future time", unknown: "no report" };

const [nodes, tip] = ["#nodes", "#tip"].map((id) => document.querySelector(id));
/** By address: each node's partitions when it last answered. */
let lastPartitions = new Map();
let pointer = null;

const key = ([kind, name]) => element("span", {}, element("i", { className: `cell ${kind}` }), name);
document.querySelector("#legend").append(...Object.entries(LEGEND).map(key));
nodes.onpointermove = ({ clientX, clientY }) => explain((pointer = [clientX, clientY]));
nodes.onpointerleave = () => explain((pointer = null));

export function showMap(status) {
  const partitionsByNode = Map.groupBy(status.partitions, (partition) => partition.primary);
  const known = (node) => (node.state === "silent" ? lastPartitions : partitionsByNode).get(node.address) ?? [];
  lastPartitions = new Map(status.nodes.map((node) => [node.address, known(node)]));
  const most = Math.max(...[...lastPartitions.values()].map((partitions) => partitions.length));
  nodes.style.setProperty("--size", `${most <= 60 ? 18 : most <= 160 ? 13 : most <= 500 ? 9 : 6}px`);
  nodes.replaceChildren(...status.nodes.map((node) => card(node, lastPartitions.get(node.address))));
  explain();
}

function card(node, partitions) {
  const isSilent = node.state === "silent";
  const cell = (partition) => {
    const kind = isSilent ? "unknown" : (partition.trouble?.replace(" ", "-") ?? "");
    return element("i", { className: `cell ${kind}`, partition });
  };
  const jobs = Map.groupBy(partitions, (partition) => partition.job);
  const fields = jobs.size <= JOBS_APART ? [...jobs] : [[some(jobs.size, "job"), partitions]];
  const field = ([name, partitions]) =>
    element("div", {}, element("h4", {}, `${name} · ${whole(partitions.length)}`), element("div", { className: "cells" }, partitions.map(cell)));
  const hidden = node.partitions - partitions.length;
  return element(
    "div",
    { className: `card node ${node.state}`, address: node.address },
    element("h3", {}, pageLink(node), node.zone !== "" && element("small", {}, node.zone), node.planner && element("small", {}, "planner"), element("span", { className: "badge" }, node.state === "lapsed" ? "no lease" : node.state)),
    fields.map(field),
    hidden > 0 && element("h4", {}, `and ${whole(hidden)} more`),
    !isSilent && !node.partitions && element("h4", {}, "It is the primary of no partition."),
    element("footer", {}, isSilent ? "It does not answer." : facts(node)),
  );
}

function facts(node) {
  const memory = node.rss_bytes != null && `${bytes(node.rss_bytes)} resident`;
  return [`${count(node.reads_per_s)} reads/s`, memory, `up ${age(node.uptime_s)}`].filter(Boolean).join(" · ");
}

/** Tells of the partition under the pointer, and marks its standby. */
function explain() {
  const partition = pointer && document.elementFromPoint(...pointer)?.partition;
  for (const card of nodes.children) card.classList.toggle("standby", card.address === partition?.standby);
  tip.hidden = !partition;
  if (!partition) return;
  const { job, store, task, trouble, applied, unflushed, lag, max_runs, stored_bytes, epoch, standby } = partition;
  tip.textContent = [
    `${job}/${store}/${task}${trouble ? `: ${trouble}` : ""}`,
    `applied ${whole(applied)} · unflushed ${whole(unflushed)} · lag ${whole(lag)}`,
    `${some(max_runs, "run")} · ${bytes(stored_bytes)} · epoch ${epoch}`,
    standby ? `standby on ${standby}` : "no standby",
  ].join("\n");
  tip.style.left = `${Math.min(pointer[0] + 12, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${pointer[1] + 16}px`;
}
