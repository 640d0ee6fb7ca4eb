// One task's parameters, peer and ledger.

import { call, cause, Forbidden } from "./call.js";
import { bars } from "./chart.js";
import { find, html, show, table } from "./dom.js";
import { count, exactDuration, sum, utc } from "./format.js";

/** @import { LedgerRow, NodeStatus, Status, Task } from "./api.d.ts" */

const LEDGER_ROWS = 500;

/** The ID of the task on show. A late answer about another is dropped. */
let shown = "";
/** How many of its newest buckets are listed. */
let listed = LEDGER_ROWS;
let showAgain = () => {};

/** A task's name as commands take it. @param {Task} task */
export const title = ({ partner, name }) => (partner ? `${partner}/${name}` : name);

/** @param {Task | undefined} task @param {Status} status */
export function showTask(task, status) {
  if (task?.id !== shown) for (const id of ["peer", "ledger"]) show(id, html("p", "note", "Asking…"));
  if (task?.id !== shown) listed = LEDGER_ROWS;
  showAgain = () => showTask(task, status);
  [shown, find("task").hidden] = [task?.id ?? "", !task];
  if (!task) return;
  show("task-name", title(task));
  const starts = task.starts_at ? ` Starts ${utc(task.starts_at)} UTC.` : "";
  const ends = task.ends_at ? ` Ends ${utc(task.ends_at)} UTC.` : "";
  const batches = `Buckets of ${exactDuration(task.time_precision_secs)}, batches of ${count(task.min_batch_size)} or more.`;
  show("about", `${batches} Fingerprint ${task.fingerprint}.${starts}${ends}`);
  const fill = async (/** @type {string} */ id, /** @type {Promise<(Node | string)[]>} */ contents) => {
    const children = await contents.catch((error) => [
      html("p", "bad", `This cannot be shown now: ${cause(error)}`),
    ]);
    if (shown === task.id) show(id, ...children);
  };
  fill("ledger", ledger(task, status));
  show("peer-title", status.role === "leader" ? "The Helper" : "The Leader");
  if (status.role === "leader") fill("peer", helperCheck(task));
  else show("peer", html("p", "", task.leader_url));
}

/** @param {Task} task */
async function helperCheck(task) {
  const findings = await call("check-task", { task: task.id }).catch((error) => {
    if (!(error instanceof Forbidden)) throw error;
  });
  if (!findings)
    return [html("p", "note", "Testing the Helper needs the admin token. Any alarm is shown above.")];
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
      ["Address", (address) => address, "key"],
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

/** @param {Task} task @param {Status} status */
async function ledger(task, status) {
  const all = await call("ledger", { task: task.id });
  const rows = all.slice(-listed).reverse();
  if (!rows.length) return [html("p", "note", "No reports yet.")];
  const rejected = (/** @type {LedgerRow} */ row) => sum(Object.values(row.rejected));
  const reasons = (/** @type {Record<string, number>} */ counts) =>
    Object.entries(counts).map(([reason, reports]) => `${count(reports)} ${reason}`);
  const totals = rows.map((row) => ({ ...row, rejected: rejected(row) }));
  const parts = /** @type {const} */ (["aggregated", "pending", "rejected", "duplicate", "expired"]);
  const gaps = status.role === "leader" ? status.nodes.flatMap(gapInRefusals) : [];
  return [
    ...(gaps.length ? [html("p", "note", `Refusals may be undercounted: ${gaps.join("; ")}.`)] : []),
    ...bars(find("ledger").clientWidth, totals, [...parts], task.time_precision_secs),
    ...(rows.length < all.length ? [offerOlder(rows.length, all.length)] : []),
    table(rows, [
      ["Start (UTC)", (row) => utc(row.start), "key"],
      ["State", (row) => (row.lost ? "lost" : row.state)],
      ["Stored", (row) => count(row.stored) + (row.unknown ? " + unknown" : ""), "number"],
      ["Aggregated", (row) => count(row.aggregated), "number"],
      ["Pending", (row) => count(row.pending), "number"],
      ["Duplicate", (row) => count(row.duplicate), "number"],
      ["Expired", (row) => count(row.expired), "number"],
      ["Rejected", (row) => count(rejected(row)), "number"],
      ["Why rejected", (row) => reasons(row.rejected).join(", "), "note long"],
      ["Refused", (row) => count(sum(Object.values(row.refused))), "number"],
      ["Why refused", (row) => reasons(row.refused).join(", "), "note long"],
    ]),
  ];
}

/** @param {number} some @param {number} all */
function offerOlder(some, all) {
  const text = `These are the newest ${count(some)} of ${count(all)} buckets. `;
  return html("p", "note", text, html("button", "", "Show older ones"));
}

find("ledger").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  listed *= 2;
  showAgain();
});
