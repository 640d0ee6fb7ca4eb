// The right to flush, which spares an origin's tabs and workers the work of doing so twice. A page that is frozen,
// as in the back-forward cache, keeps its locks. So a holder that does not answer loses its turn.

const ANSWER_WITHIN_MS = 2000;

/** Runs `work`, unless another is at it. */
export async function inTurn<T>(name: string, work: () => Promise<T>): Promise<T | undefined> {
  const channel = new BroadcastChannel(name);
  let working: Promise<T> | undefined;
  const request = async (options: LockOptions) => {
    const held = navigator.locks.request(name, options, (lock) => {
      if (!lock) return undefined;
      channel.onmessage = ({ data }) => data === "who" && channel.postMessage("me");
      working = work();
      return working;
    });
    // If the lock is stolen, the work goes on. Flushes that overlap count nothing twice.
    await held.catch((error) => working ?? Promise.reject(error));
  };
  try {
    await request({ ifAvailable: true });
    if (!working && !(await isAnswered(channel))) await request({ steal: true });
    return await working;
  } finally {
    channel.close();
  }
}

function isAnswered(channel: BroadcastChannel): Promise<boolean> {
  return new Promise((resolve) => {
    channel.onmessage = ({ data }) => data === "me" && resolve(true);
    channel.postMessage("who");
    setTimeout(() => resolve(false), ANSWER_WITHIN_MS);
  });
}
