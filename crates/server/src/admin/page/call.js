// Admin calls to the node that served the page, with every failure put in plain words.

/** @import { Calls } from "./api.d.ts" */

const TIMEOUT_MS = 10000;

export const session = { token: "" };

export class Unauthorized extends Error {}
export class Forbidden extends Error {}

/** @template {keyof Calls} Name @param {Name} name @param {object} body @returns {Promise<Calls[Name]>} */
export async function call(name, body = {}) {
  if (/[^ -~]/.test(session.token)) throw new Unauthorized("that has characters which no token has");
  const reply = await fetch(`v1/${name}`, {
    method: "POST",
    headers: { authorization: `Bearer ${session.token}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch((error) => {
    const isLate = error.name === "TimeoutError";
    throw new Error(
      isLate
        ? `the node gave no answer within ${TIMEOUT_MS / 1000} s`
        : "the node is down, or this browser cannot reach it",
    );
  });
  const answer = await reply.json().catch(() => undefined);
  if (reply.ok && answer !== undefined) return answer;
  const unreadable = `the reply (HTTP ${reply.status}) was cut short, or came from a proxy and not from the node`;
  throw new ({ 401: Unauthorized, 403: Forbidden }[reply.status] ?? Error)(answer?.error ?? unreadable);
}

/** @param {unknown} error */
export const cause = (error) => (error instanceof Error ? error.message : String(error));
