// Polls this node for the whole cluster's status, and shows it.

import { showMap } from "./map.js";
import { showPlots } from "./plots.js";
import { age, bytes, count, dollars, element, millis, pageLink, share, some, whole } from "./text.js";

const EVERY_MS = 1000;
const REQUEST_TIMEOUT_MS = 6000;
const JOBS_SHOWN = 100;
const WORDS = { well: "Well", notice: "Notice", warning: "Warning", critical: "Critical" };
/** A heading, what it means, its cell, and that cell's tone. */
const COLUMNS = [
  ["Stored", "The size of its files", (job) => bytes(job.stored_bytes)],
  ["Applied", "The sum of the offsets that can be read", (job) => whole(job.applied)],
  ["Unflushed", "Offsets that are applied and not yet in object storage", (job) => whole(job.unflushed)],
  ["Lag", "Offsets that are committed and not applied", (job) => whole(job.lag), (job) => job.write_stall_ms > 0 && "critical"],
  ["Runs", "Of the deepest tree", (job) => whole(job.max_runs)],
  ["Reads/s", "Keys and ranges that reach a node", (job) => count(job.reads_per_s)],
  ["Bytes read/s", "The size of their results", (job) => bytes(job.read_bytes_per_s)],
  ["p99", "A read request's time inside its node", (job) => millis(job.read_p99_ms), (job) => job.read_p99_ms > 10 && "warning"],
  ["Workers' p99", "A read's round trip, as the job's workers report it", (job) => millis(job.worker_read_p99_ms), (job) => job.worker_read_p99_ms > 10 && "warning"],
  ["Cores", "CPU for its connections, flushes and compactions", (job) => job.cores.toFixed(2)],
  ["Updates/s", "Records applied", (job) => count(job.updates_per_s)],
  ["Memory", "The share of reads served from memory", (job) => share(job.memory_hit_rate)],
  ["Disk", "The share served from the disk cache", (job) => share(job.disk_hit_rate)],
  ["Missed", "The share that took a GET", (job) => share(job.miss_rate), (job) => job.miss_rate > 0.01 && "warning"],
  ["Warm standbys", "Of the partitions that a node has loaded", (job) => `${whole(job.warm_standbys)}/${whole(job.partitions)}`, (job) => job.cold_standbys > 0 && "warning"],
  ["Cost/month", "Requests to object storage, at S3's prices", (job) => dollars(job.request_usd_per_month)],
];

const put = (id, ...children) => document.getElementById(id).replaceChildren(...children);
let last = null;

function finding(severity, ...words) {
  return element("p", { className: severity }, element("b", {}, WORDS[severity]), element("span", {}, words));
}

/** What is between backticks is a command. */
function sentence(text) {
  const parts = `${text[0].toUpperCase()}${text.slice(1)}.`.split("`");
  return parts.map((part, index) => (index % 2 ? element("code", {}, part) : part));
}

function showFindings(shown) {
  const text = (elements) => [...elements].map((it) => it.textContent).join();
  // A screen reader would say it all again.
  if (text(shown) !== text(document.getElementById("findings").children)) put("findings", ...shown);
  document.title = shown[0].className === "well" ? "Tidemark" : `${WORDS[shown[0].className]} · Tidemark`;
}

function showJobs({ jobs }) {
  const weight = (job) => [job.write_stall_ms + job.blocked_ms, job.cores];
  const heaviest = jobs.toSorted((a, b) => weight(b)[0] - weight(a)[0] || weight(b)[1] - weight(a)[1]);
  const shown = new Set(heaviest.slice(0, JOBS_SHOWN));
  const row = (job) =>
    element(
      "tr",
      {},
      element("td", {}, element("a", { href: `?job=${job.job}` }, job.job)),
      COLUMNS.map(([, , cell, tone]) => element("td", { className: tone?.(job) || "" }, cell(job))),
    );
  const head = element("tr", {}, element("th", {}, "Job"), COLUMNS.map(([name, title]) => element("th", { title }, name)));
  const none = element("tr", {}, element("td", { className: "empty", colSpan: COLUMNS.length + 1 }, "No partition of any job is loaded."));
  put("jobs", head, ...(jobs.length ? jobs.filter((job) => shown.has(job)).map(row) : [none]));
  put("jobs-note", jobs.length > shown.size ? `the ${shown.size} busiest of ${whole(jobs.length)}` : "");
}

function show(status) {
  const { job, total, nodes, findings } = status;
  const cost = `${dollars(total.request_usd_per_month)} a month in requests`;
  put("scope", job ? `/ ${job}` : "");
  put("summary", [some(nodes.length, "node"), some(total.partitions, "partition"), bytes(total.stored_bytes), cost].join(" · "));
  put("source", `served by ${status.served_by}`);
  const said = findings.map(({ severity, text }) => finding(severity, ...sentence(text)));
  const isWell = findings.every(({ severity }) => severity === "notice");
  showFindings(isWell ? [finding("well", "Nothing is wrong."), ...said] : said);
  showPlots(status);
  showMap(status);
  showJobs(status);
}

function showLoss(why) {
  const others = last?.status.nodes.filter((node) => node.page && node.address !== last.status.served_by) ?? [];
  const links = others.slice(0, 3).flatMap((node, index) => [index ? ", " : " Try another node: ", pageLink(node)]);
  const old = last ? ` What is shown is ${age((performance.now() - last.at) / 1000)} old.` : "";
  showFindings([finding("critical", ...sentence(why), old, ...links)]);
}

/** The status, or a sentence that says why there is none. */
async function ask() {
  try {
    // Not relative: a page that was opened with a password in its address may fetch no such address.
    const url = new URL(`status.json${location.search}`, location.origin + location.pathname);
    const reply = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return reply.ok ? await reply.json() : (await reply.text()).trim() || `the node answers ${reply.status}`;
  } catch {
    return "the node that served this page does not answer";
  }
}

for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  if (!document.hidden) {
    const status = await ask();
    const isLost = document.body.classList.toggle("stale", typeof status === "string");
    if (isLost) showLoss(status);
    else show((last = { status, at: performance.now() }).status);
  }
  await pause;
}
