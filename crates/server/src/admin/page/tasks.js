// The list of tasks. The node does the searching, so the page never holds more than it shows.

import { call, cause } from "./call.js";
import { find, having, html, show } from "./dom.js";
import { count } from "./format.js";
import { showTask, title } from "./task.js";

/** @import { Status, Task } from "./api.d.ts" */

const MOST_LISTED = 24;
const MOST_PAUSED_LISTED = 6;
/** Reading a ledger asks every lane or shard, and checking the Helper sends it requests. */
const TASK_REFRESH_MS = 15000;
const TYPING_PAUSE_MS = 150;

const searchField = /** @type {HTMLInputElement} */ (find("search"));
const stateField = /** @type {HTMLSelectElement} */ (find("state"));
/** @type {Status | undefined} */
let latest;
let [taskDue, typing] = [0, 0];

/** The chosen task's ID is in the address, so that it outlasts a reload. */
const chosen = () => location.hash.slice(1);
const query = () => JSON.stringify([searchField.value, stateField.value]);
/** @param {object} filter */
const findTasks = (filter) => call("describe", { tasks: { limit: MOST_LISTED, ...filter } });

/** @param {Task} task @param {number | null} now */
function stateOf({ paused, ends_at: end, unconfirmed }, now) {
  if (paused) return "paused";
  if (end && now && end <= now) return "ended";
  return unconfirmed ? "unconfirmed" : "running";
}

/** @param {Task} task @param {number | null} now */
function button(task, now) {
  const state = stateOf(task, now);
  const element = html("button", "", html("span", "", title(task)), " ", html("span", state, state));
  return having(element, { type: "button", value: task.id, "aria-pressed": String(task.id === chosen()) });
}

async function search() {
  const [text, state] = [searchField.value.trim(), stateField.value || null];
  const byName = await findTasks({ containing: text || null, state });
  return byName.tasks.length || !text ? byName : findTasks({ words: [text], state });
}

async function showLists() {
  const asked = query();
  const [found, paused] = await Promise.all([
    search(),
    findTasks({ state: "paused", limit: MOST_PAUSED_LISTED }),
  ]);
  if (asked !== query()) return;
  if (!chosen() && found.tasks[0]) choose(found.tasks[0].id);
  show("tasks", ...found.tasks.map((task) => button(task, found.time)));
  const total = found.tasks.length + found.more_tasks;
  const rest = found.more_tasks ? ` These are the oldest ${found.tasks.length}: search for the others.` : "";
  show("found", `${total ? count(total) : "No"} ${total === 1 ? "task" : "tasks"} found.${rest}`);
  find("paused").hidden = !paused.tasks.length;
  show("paused-count", count(paused.tasks.length + paused.more_tasks));
  show("paused-tasks", ...paused.tasks.map((task) => button(task, paused.time)));
}

async function refresh() {
  if (!latest) return;
  try {
    await showLists();
    const id = chosen();
    if (!id || Date.now() < taskDue) return;
    taskDue = Date.now() + TASK_REFRESH_MS;
    const { tasks } = await findTasks({ words: [id] });
    if (id !== chosen()) return;
    showTask(tasks[0], latest);
    if (!tasks[0]) choose("");
  } catch (error) {
    taskDue = 0;
    show("found", html("span", "bad", `The tasks cannot be read now: ${cause(error)}`));
  }
}

/** @param {string} id */
function choose(id) {
  history.replaceState(null, "", `#${id}`);
  taskDue = 0;
}

/** @param {Status} status */
export function showTasks(status) {
  // A Helper that has just failed must not still be shown as passing.
  if (status.problems.length !== latest?.problems.length) taskDue = 0;
  latest = status;
  return refresh();
}

for (const id of ["tasks", "paused-tasks"]) {
  find(id).addEventListener("click", async ({ target }) => {
    const pressed = target instanceof Element && target.closest("button");
    if (!pressed) return;
    choose(pressed.value);
    await refresh();
    find("about").scrollIntoView({ block: "nearest" });
  });
}

for (const field of [searchField, stateField]) {
  field.addEventListener("input", () => {
    clearTimeout(typing);
    typing = setTimeout(refresh, TYPING_PAUSE_MS);
  });
}

// At the next refresh, the chart is drawn for its new width, or for the task in the new address.
for (const change of ["resize", "hashchange"]) {
  addEventListener(change, () => {
    taskDue = 0;
  });
}
