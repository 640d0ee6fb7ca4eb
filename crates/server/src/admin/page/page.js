// The status page: asks the node that served it, every few seconds, and only reads.

import { call, cause, session, Unauthorized } from "./call.js";
import { lines } from "./chart.js";
import { find, having, html, show, table } from "./dom.js";
import { count, duration, size, sum, utc } from "./format.js";
import { showTasks } from "./tasks.js";

/** @import { Alarm, NodeStatus, Overview, Sample, Status } from "./api.d.ts" */

const REFRESH_MS = 3000;
const CHART_SECS = 900;
/** How the node's advice about a lost majority begins. */
const LOST_MAJORITY = "a majority is out of reach. ";
const SILENT_NODE =
  "Start each node that does not answer. If one is gone for good, destroy its data and run `splitsum member remove NAME`";
const AILING_NODE =
  "Follow the detail, and read the log of the node that it names. Restart no other meanwhile";
/** These alarms then only follow from it, so their own advice would mislead. */
const EFFECTS_OF_LOST_MAJORITY = ["control_unreadable", "work_stalled", "requests_deferred"];

const tokenField = /** @type {HTMLInputElement} */ (find("token"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
/** The members in the last answer. @type {NodeStatus[]} */
let members = [];
/** The name of the node that serves the page. */
let ownName = "";
/** The last reading of the backlog, from which the node makes the next outlook. @type {unknown} */
let earlier;
/** The fullest sample seen for each time. A node forgets its own when it restarts. @type {Map<number, Sample>} */
const seen = new Map();

/** @param {Sample[]} recent @param {number} nodes */
function remember(recent, nodes) {
  const newest = recent.at(-1)?.time;
  for (const sample of recent) {
    if (sample.nodes >= (seen.get(sample.time)?.nodes ?? 0)) seen.set(sample.time, sample);
  }
  for (const time of seen.keys()) if (newest && Math.abs(newest - time) > CHART_SECS) seen.delete(time);
  const samples = [...seen.values()].sort((one, other) => one.time - other.time);
  return samples.map((sample) => ({ ...sample, isWhole: sample.nodes >= nodes }));
}

/** A link to the same page on the node of this name. @param {string} name */
function nodeLink(name) {
  const url = members.find((node) => node.name === name)?.admin_url;
  return url?.startsWith("https://") ? having(html("a", "", name), { href: url }) : name;
}

/** @param {string[]} names */
const nodeLinks = (names) => names.flatMap((name) => [", ", nodeLink(name)]).slice(1);

/** @param {string} heading @param {[string, (Node | string)[], string?][]} facts */
function notice(heading, facts) {
  const rows = facts
    .filter(([, text]) => text.some(Boolean))
    .flatMap(([term, text, kind = ""]) => [html("dt", "", term), html("dd", kind, ...text)]);
  return html("article", "", html("h2", "bad", heading), html("dl", "", ...rows));
}

/** Shows what is between backticks as code. @param {string} text */
const withCode = (text) => text.split("`").map((part, at) => (at % 2 ? html("code", "", part) : part));

/** @param {Alarm} alarm */
function alarmNotice({ kind, meaning, advice, detail, peer, nodes, tasks, task_count: total }) {
  const more = total > tasks.length ? ` and at least ${count(total - tasks.length)} more` : "";
  const article = notice(meaning, [
    ["What to do", withCode(advice)],
    ["Helper", [peer ?? ""]],
    ["Tasks", [tasks.join(", ") + more]],
    ["Detail", [detail], "detail"],
    ["Alarm", [html("code", "", kind), " on ", ...nodeLinks(nodes)]],
  ]);
  return having(article, { "data-key": `${kind} ${peer}` });
}

/** @param {string} verdict @param {Node[]} notices */
function showVerdict(verdict, notices) {
  document.title = `${notices.length ? "! " : ""}${ownName} - splitsum`;
  find("verdict").className = notices.length ? "bad" : "good";
  show("verdict", verdict);
  show("problems", ...notices);
}

/** @param {Status} status */
function showProblems({ healthy, problems, alarms, nodes: all }) {
  const others = problems.slice(0, problems.length - alarms.length);
  const advice = others.find((text) => text.startsWith(LOST_MAJORITY));
  const effects = alarms.filter((alarm) => advice && EFFECTS_OF_LOST_MAJORITY.includes(alarm.kind));
  const items = [
    ...others.filter((text) => text !== advice),
    ...effects.map(({ nodes, kind, detail }) => `${nodes.join(", ")}: \`${kind}\`: ${detail}`),
  ];
  const list = html("ul", "", ...items.map((text) => html("li", "", ...withCode(text))));
  const first = advice
    ? notice("A majority is out of reach", [
        ["What to do", withCode(advice.slice(LOST_MAJORITY.length))],
        ["Detail", [list], "detail"],
      ])
    : notice("Problems with this cluster's nodes", [
        ["What to do", withCode(all.some((node) => node.error) ? SILENT_NODE : AILING_NODE)],
        ["Detail", [list]],
      ]);
  showVerdict(healthy ? "Healthy" : "Needs attention", [
    ...(others.length ? [first] : []),
    ...alarms.filter((alarm) => !effects.includes(alarm)).map(alarmNotice),
  ]);
}

/** @param {Overview} overview */
function showOverview({ status, recent: fresh, outlook, answered_by: own }) {
  members = status.nodes;
  ownName = members.find((node) => node.id === own)?.name ?? "This node";
  const recent = remember(fresh, members.length);
  show("cluster", `${status.role === "leader" ? "Leader" : "Helper"} at ${status.url}`);
  show("updated", `From ${ownName}${status.time ? `, ${utc(status.time)} UTC` : ""}`);
  showProblems(status);
  const card = (/** @type {string[]} */ [label = "", value = ""]) =>
    html("div", "card", html("span", "note", label), html("strong", "", value));
  show("figures", ...figures({ status, recent }).map(card));
  const [width, leads] = [find("rates").clientWidth, status.role === "leader"];
  show(
    "rates",
    ...lines(width, recent, leads ? ["stored", "aggregated", "rejected"] : ["aggregated", "rejected"]),
  );
  show("strain-title", leads ? "Backlog, in reports" : "Requests answered with 503, a second");
  // A lane that had no leader, or of whose nodes none answers, has a backlog that nobody knows.
  const backlog = recent.map((sample) => {
    const isWhole = sample.lanes > 0 && sample.lanes_counted >= sample.lanes;
    return { ...sample, isWhole, pending: isWhole ? sample.pending : null };
  });
  show("strain", ...(leads ? lines(width, backlog, ["pending"]) : lines(width, recent, ["deferred"])));
  show("nodes", nodeTable(status));
  const notes = [describeGroups(status), ...status.notes.map((note) => `Note: ${note}`)];
  if (outlook) notes.unshift(`Outlook: the backlog is ${outlook}.`);
  show("notes", ...notes.map((note) => html("p", "note", note)));
}

/** @param {Status} status */
function describeGroups({ groups }) {
  const [lanes, shards] = ["lane", "shard"].map((kind) => groups.filter((one) => one.kind === kind).length);
  const moving = groups.filter((group) => group.stage === "moving").length;
  return `Groups: control, ${lanes} lanes and ${shards} shards; ${moving} moving.`;
}

/** @param {Pick<Overview, "status" | "recent">} overview */
function figures({ status, recent }) {
  const rate = (/** @type {"stored" | "aggregated" | "deferred"} */ name) => {
    const last = recent.at(-1);
    if (!last) return "-";
    if (last.nodes >= status.nodes.length) return count(last[name]);
    return last[name] ? `≥ ${count(last[name])}` : "unknown";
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
    ["Their size", isWhole ? size(sum(lanes.map((lane) => lane.bytes))) : "unknown"],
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
    ["Name", (node) => nodeLink(node.name), "key"],
    ["State", state],
    ["Zone", (node) => node.zone],
    ["Address", (node) => node.url, "long"],
    ["Version", (node) => node.version ?? "-"],
    ["Alarms", ({ alarms }) => (alarms ? count(alarms.length) : "-"), "number"],
    ["Replicas", ({ replicas }) => (replicas ? count(replicas.length) : "-"), "number"],
    ["Leads", (node) => count(groups.filter((group) => group.leader === node.id).length), "number"],
    ["Log", ({ replicas }) => (replicas ? size(sum(replicas.map((one) => one.log_bytes))) : "-"), "number"],
    ["Room", ({ room_bytes: room }) => (typeof room === "number" ? size(room) : "-"), "number"],
  ]);
}

/** Refreshes the page until the token is refused. What could not be refreshed is dimmed. */
async function follow() {
  try {
    const overview = await call("overview", { earlier });
    earlier = [overview.status.backlog, overview.read_at];
    [main.hidden, find("sign-in").hidden] = [false, true];
    showOverview(overview);
    showTasks(overview.status);
    for (const section of main.children) section.classList.remove("stale");
  } catch (error) {
    earlier = undefined;
    if (error instanceof Unauthorized || main.hidden) return signOut(cause(error));
    const others = nodeLinks(members.map((node) => node.name).filter((name) => name !== ownName));
    showVerdict("No answer", [
      notice(`${ownName} gives no status, so the figures below are old`, [
        ["What to do", ["The page keeps trying. Meanwhile, open it on another node: ", ...others]],
        ["Detail", [cause(error)], "detail"],
      ]),
    ]);
    for (const section of main.children) section.classList.toggle("stale", section.id !== "problems");
  }
  setTimeout(follow, REFRESH_MS);
}

/** @param {string} reason */
function signOut(reason) {
  [session.token, main.hidden, find("sign-in").hidden] = ["", true, false];
  for (const id of ["cluster", "verdict", "updated"]) show(id);
  show("refusal", `Not signed in: ${reason}`);
}

find("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  if (session.token || !tokenField.value.trim()) return;
  [session.token, tokenField.value] = [tokenField.value.trim(), ""];
  follow();
});
