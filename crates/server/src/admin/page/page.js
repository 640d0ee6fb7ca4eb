// The status page: asks the node that served it, every few seconds, and only reads.

import { bars, lines } from "./chart.js";
import { count, find, html, show, table, utc } from "./dom.js";

/** @import { Calls, LedgerRow, NodeStatus, Overview, Status, Task } from "./api.d.ts" */

const REFRESH_MS = 3000;
/** Reading a ledger asks every lane or shard, and checking the Helper sends it requests. */
const TASK_REFRESH_MS = 15000;
const TIMEOUT_MS = 10000;
const LEDGER_ROWS = 500;

const tokenField = /** @type {HTMLInputElement} */ (find("token"));
const taskField = /** @type {HTMLSelectElement} */ (find("task"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let token = "";
/** @type {Status | undefined} */
let latest;
let taskDue = 0;
/** The last reading of the backlog, from which the node makes the next outlook. @type {unknown} */
let earlier;

class Unauthorized extends Error {}

/** @template {keyof Calls} Name @param {Name} name @param {object} body @returns {Promise<Calls[Name]>} */
async function call(name, body = {}) {
  const reply = await fetch(`v1/${name}`, {
    method: "POST",
    headers: { authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (reply.ok) return reply.json();
  throw new (reply.status === 401 ? Unauthorized : Error)((await reply.json()).error);
}

/** @param {unknown} error */
const cause = (error) => (error instanceof Error ? error.message : String(error));
/** @param {number[]} values */
const sum = (values) => values.reduce((total, value) => total + value, 0);
/** @param {number} bytes */
const megabytes = (bytes) => `${count(bytes / 1e6)} MB`;

/** @param {number} secs */
function duration(secs) {
  if (secs >= 3600) return `${count(secs / 3600)} h`;
  return secs >= 120 ? `${count(secs / 60)} min` : `${count(secs)} s`;
}

/** A length that must not be rounded, in the largest unit that divides it. @param {number} secs */
function exactDuration(secs) {
  if (secs % 3600 === 0) return `${count(secs / 3600)} h`;
  return secs % 60 === 0 ? `${count(secs / 60)} min` : `${count(secs)} s`;
}

/** @param {string} verdict @param {string[]} problems */
function showVerdict(verdict, problems) {
  const role = latest?.role === "leader" ? "Leader" : "Helper";
  document.title = `${problems.length ? "! " : ""}${role} - splitsum`;
  find("verdict").className = problems.length ? "bad" : "good";
  show("verdict", verdict);
  const list = html("ul", "", ...problems.map((problem) => html("li", "", problem)));
  show("problems", ...(problems.length ? [html("h2", "bad", "Problems and alarms"), list] : []));
}

/** @param {Overview} overview */
function showOverview({ status, recent, outlook }) {
  const role = status.role === "leader" ? "Leader" : "Helper";
  show("cluster", `${role} at ${status.url}`);
  show("updated", status.time ? `${utc(status.time)} UTC` : "");
  showVerdict(status.healthy ? "Healthy" : "Needs attention", status.problems);
  const card = (/** @type {string[]} */ [label = "", value = ""]) =>
    html("div", "card", html("span", "note", label), html("strong", "", value));
  show("figures", ...figures({ status, recent }).map(card));
  const [width, leads] = [find("rates").clientWidth, status.role === "leader"];
  show(
    "rates",
    ...lines(width, recent, leads ? ["stored", "aggregated", "rejected"] : ["aggregated", "rejected"]),
  );
  show("strain-title", leads ? "Backlog, in reports" : "Requests answered with 503, a second");
  // A lane that had no leader, or whose leader does not answer, has a backlog that nobody knows.
  const strain = recent.map((sample) => ({
    ...sample,
    pending: sample.lanes > 0 && sample.lanes_counted >= sample.lanes ? sample.pending : null,
  }));
  show("strain", ...lines(width, strain, [leads ? "pending" : "deferred"]));
  show("nodes", nodeTable(status));
  const notes = [describeGroups(status), ...status.notes.map((note) => `Note: ${note}`)];
  if (outlook) notes.unshift(`Outlook: the backlog is ${outlook}.`);
  show("notes", ...notes.map((note) => html("p", "note", note)));
  // Replacing the options would close the list under the reader's pointer.
  const tasks = [...status.tasks].sort((one, other) => one.name.localeCompare(other.name));
  const listed = [...taskField.options].map(({ textContent, value }) => [textContent, value]);
  if (String(tasks.map(({ name, id }) => [name, id])) !== String(listed)) {
    const chosen = taskField.value;
    show("task", ...tasks.map(({ name, id }) => new Option(name, id, false, id === chosen)));
    taskDue = 0;
  }
}

/** @param {Status} status */
function describeGroups({ groups }) {
  const [lanes, shards] = ["lane", "shard"].map((kind) => groups.filter((one) => one.kind === kind).length);
  const moving = groups.filter((group) => group.stage === "moving").length;
  return `Groups: control, ${lanes} lanes and ${shards} shards; ${moving} moving.`;
}

/** @param {Overview} overview */
function figures({ status, recent }) {
  const rate = (/** @type {"stored" | "aggregated" | "deferred"} */ name) => {
    const last = recent.at(-1);
    return last ? count(last[name]) : "-";
  };
  const common = [
    ["Nodes ready", `${status.nodes.filter((node) => node.ready).length} of ${status.nodes.length}`],
    ["Aggregated/s", rate("aggregated")],
    ["503 replies/s", rate("deferred")],
  ];
  if (status.role === "helper") return common;
  const lanes = status.backlog.flatMap((lane) => lane.waiting ?? []);
  const now = status.time ?? 0;
  const oldest = Math.min(now, ...lanes.flatMap((lane) => lane.since ?? []));
  const isWhole = lanes.length === status.backlog.length;
  return [
    ...common.slice(0, 1),
    ["Stored/s", rate("stored")],
    ...common.slice(1),
    ["Reports waiting", isWhole ? count(sum(lanes.map((lane) => lane.reports))) : "unknown"],
    ["Their size", isWhole ? megabytes(sum(lanes.map((lane) => lane.bytes))) : "unknown"],
    ["Longest wait", isWhole ? duration(now - oldest) : "unknown"],
  ];
}

/** @param {Status} status */
function nodeTable({ nodes, groups }) {
  const state = (/** @type {NodeStatus} */ { ready, error, duty }) =>
    ready
      ? html("span", "good", duty.startsWith("drain") ? duty : "ready")
      : html("span", "bad", error ? "no answer" : "not ready");
  return table(nodes, [
    ["Name", (node) => node.name],
    ["State", state],
    ["Zone", (node) => node.zone],
    ["Address", (node) => node.url],
    ["Version", (node) => node.version ?? "-"],
    ["Alarms", ({ alarms }) => (alarms ? count(alarms.length) : "-"), "number"],
    ["Replicas", ({ replicas }) => (replicas ? count(replicas.length) : "-"), "number"],
    ["Leads", (node) => count(groups.filter((group) => group.leader === node.id).length), "number"],
    [
      "Log",
      ({ replicas }) => (replicas ? megabytes(sum(replicas.map((one) => one.log_bytes))) : "-"),
      "number",
    ],
    ["Room", ({ room_bytes: room }) => (typeof room === "number" ? megabytes(room) : "-"), "number"],
  ]);
}

function showTask() {
  taskDue = Date.now() + TASK_REFRESH_MS;
  const task = latest?.tasks.find((task) => task.id === taskField.value);
  if (!task) {
    for (const id of ["peer", "ledger"]) show(id);
    return show("about", "The cluster has no tasks yet.");
  }
  const starts = task.starts_at ? ` Starts ${utc(task.starts_at)} UTC.` : "";
  const ends = task.ends_at ? ` Ends ${utc(task.ends_at)} UTC.` : "";
  const batches = `Buckets of ${exactDuration(task.time_precision_secs)}, batches of ${count(task.min_batch_size)} or more.`;
  show("about", `${batches} Fingerprint ${task.fingerprint}.${starts}${ends}`);
  const fill = async (/** @type {string} */ id, /** @type {Promise<(Node | string)[]>} */ contents) => {
    const children = await contents.catch((error) => [html("p", "bad", cause(error))]);
    if (taskField.value === task.id) show(id, ...children);
  };
  fill("ledger", ledger(task));
  show("peer-title", latest?.role === "leader" ? "The Helper" : "The Leader");
  if (latest?.role === "leader") fill("peer", helperCheck(task));
  else show("peer", html("p", "", task.leader_url));
}

/** @param {Task} task */
async function helperCheck(task) {
  const findings = await call("check-task", { task: task.id });
  const verdict = (/** @type {string} */ address) => {
    const own = findings.filter((finding) => finding.address === address);
    const faults = own.filter((finding) => !finding.ok).map(({ subject, detail }) => `${subject}: ${detail}`);
    const open = own.filter((finding) => finding.detail.includes("not compared"));
    const passed = own.filter((finding) => !open.includes(finding)).map((finding) => finding.subject);
    const remarks = [`passed: ${passed.join(", ")}`, ...open.map((one) => `${one.subject}: ${one.detail}`)];
    return html("span", faults.length ? "bad" : "good", (faults.length ? faults : remarks).join("; "));
  };
  const addresses = [...new Set(findings.map((finding) => finding.address))];
  return [
    table(addresses, [
      ["Address", (address) => address],
      ["Check", verdict, "prose"],
    ]),
  ];
}

/** Why the ledger may lack some of this node's refusals, if it may. @param {NodeStatus} node */
function gapInRefusals({ name, error, holds_refusals: holds, crashed_before: crashed }) {
  if (error) return [`${name} does not answer`];
  if (holds) return [`${name} has counts that it cannot write yet`];
  return crashed ? [`${name} crashed before ${utc(crashed)} UTC`] : [];
}

/** @param {Task} task */
async function ledger(task) {
  const rows = (await call("ledger", { task: task.id })).slice(-LEDGER_ROWS).reverse();
  if (!rows.length) return [html("p", "note", "No reports yet.")];
  const rejected = (/** @type {LedgerRow} */ row) => sum(Object.values(row.rejected));
  const reasons = (/** @type {Record<string, number>} */ counts) =>
    Object.entries(counts).map(([reason, reports]) => `${count(reports)} ${reason}`);
  const totals = rows.map((row) => ({ ...row, rejected: rejected(row) }));
  const parts = /** @type {const} */ (["aggregated", "pending", "rejected", "duplicate", "expired"]);
  const gaps = latest?.role === "leader" ? latest.nodes.flatMap(gapInRefusals) : [];
  return [
    ...(gaps.length ? [html("p", "note", `Refusals may be undercounted: ${gaps.join("; ")}.`)] : []),
    ...bars(find("ledger").clientWidth, totals, [...parts], task.time_precision_secs),
    table(rows, [
      ["Start (UTC)", (row) => utc(row.start)],
      ["State", (row) => row.state],
      ["Stored", (row) => count(row.stored), "number"],
      ["Aggregated", (row) => count(row.aggregated), "number"],
      ["Pending", (row) => count(row.pending), "number"],
      ["Duplicate", (row) => count(row.duplicate), "number"],
      ["Expired", (row) => count(row.expired), "number"],
      ["Rejected", (row) => count(rejected(row)), "number"],
      ["Why", (row) => reasons(row.rejected).join(", "), "note"],
      ["Refused", (row) => count(sum(Object.values(row.refused))), "number"],
      ["Why", (row) => reasons(row.refused).join(", "), "note"],
    ]),
  ];
}

/** Refreshes the page until the token is refused. What could not be refreshed is dimmed. */
async function follow() {
  try {
    const overview = await call("overview", { earlier });
    earlier = [overview.status.backlog, overview.read_at];
    // A Helper that has just failed must not still be shown as passing.
    if (overview.status.problems.length !== latest?.problems.length) taskDue = 0;
    [latest, main.hidden, find("sign-in").hidden] = [overview.status, false, true];
    showOverview(overview);
    if (Date.now() >= taskDue) showTask();
    for (const section of main.children) section.classList.remove("stale");
  } catch (error) {
    earlier = undefined;
    if (error instanceof Unauthorized || main.hidden) return signOut(cause(error));
    showVerdict("No answer", [`This node does not answer, so the figures below are old: ${cause(error)}`]);
    for (const section of main.children) section.classList.toggle("stale", section.id !== "problems");
  }
  setTimeout(follow, REFRESH_MS);
}

/** @param {string} reason */
function signOut(reason) {
  [token, main.hidden, find("sign-in").hidden] = ["", true, false];
  for (const id of ["cluster", "verdict", "updated"]) show(id);
  show("refusal", `Not signed in: ${reason}`);
}

find("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  if (token || !tokenField.value.trim()) return;
  [token, tokenField.value] = [tokenField.value.trim(), ""];
  follow();
});

// The charts are drawn for their width at the next refresh.
addEventListener("resize", () => {
  taskDue = 0;
});

taskField.addEventListener("change", () => {
  for (const id of ["peer", "ledger"]) show(id, html("p", "note", "Asking…"));
  showTask();
});
