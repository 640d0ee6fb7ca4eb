import init, { Core } from "../wasm/core.js";
import { Database } from "./database.js";
import { inTurn } from "./turn.js";

/** A number for `buckets` or a `mean`, a label, a boolean for a `rate`, or a vector. Above 2^53, use a `bigint`. */
export type Value = number | bigint | string | boolean | readonly (number | bigint)[];

export interface OutboxOptions {
  /** The size at which `record` fails. The default, 1 MB, holds about 13,000 values of a histogram. */
  maxBytes?: number;
  /** How long a flush tries a failing request again before it pauses. The default is 30 seconds. */
  patienceMs?: number;
}

export interface RecordOptions {
  /** The value's label in each of the task's dimensions. */
  by?: Readonly<Record<string, string>>;
  /** Dates the report, which is then refused if its batch closes first. By default it is dated when it is sent. */
  time?: Date;
}

/** What has finally become of one value. */
export interface Outcome {
  /** What `record` returned. */
  id: string;
  /** Why the Leader has refused it, if it has. Do not record it again, since an earlier try may have counted. */
  refusal: string | undefined;
}

/** How a flush has ended. */
export type Flush =
  /** Everything that was recorded before it began has its outcome. */
  | { state: "done" }
  /** Another flush is under way, perhaps in another tab. */
  | { state: "busy" }
  /** Some values are left. A flush before `until` returns at once, with no `cause`. */
  | { state: "paused"; until: Date; cause: string | undefined };

let loading: Promise<unknown> | undefined;

/** One task's values, which wait in IndexedDB until the Leader has them. An origin's tabs and workers share it. */
export class Outbox {
  readonly #core: Core;
  readonly #options: OutboxOptions;
  readonly #name: string;
  readonly #database: Database;

  private constructor(core: Core, options: OutboxOptions) {
    this.#core = core;
    this.#options = options;
    this.#name = `splitsum/${core.task}`;
    this.#database = new Database(this.#name);
  }

  /** Opens the outbox of a task, given the text of its public file. This contacts neither operator. */
  static async open(task: string, options: OutboxOptions = {}): Promise<Outbox> {
    if (!globalThis.isSecureContext)
      throw new Error("splitsum runs only in pages from https:// or localhost");
    if (typeof task !== "string") throw new RangeError("the task is not the text of its public file");
    const { maxBytes, patienceMs } = known(options, ["maxBytes", "patienceMs"]);
    for (const [name, limit = 0] of Object.entries({ maxBytes, patienceMs })) {
      if (!(limit >= 0)) throw new RangeError(`${name} is not a number from 0 up`);
    }
    loading ??= init().catch((error) => {
      loading = undefined;
      throw error;
    });
    await loading;
    return new Outbox(new Core(task), { maxBytes, patienceMs });
  }

  /**
   * Stores a value, and returns its report's ID once it is on the disk. This needs no network.
   *
   * @throws A `RangeError` if the value does not fit the task, or a `QuotaExceededError` if the outbox is full.
   */
  async record(value: Value, options: RecordOptions = {}): Promise<string> {
    const { by, time } = known(options, ["by", "time"]);
    const seconds = time === undefined ? undefined : secondsOf(time);
    // The core reads them a moment later, by when the caller may have changed them.
    const copy = Array.isArray(value) ? [...value] : value;
    return this.#core.record(this.#database, copy, { ...by }, seconds, this.#options.maxBytes);
  }

  /** The IDs of the values that have no outcome yet, oldest first. */
  queued(): Promise<string[]> {
    return this.#core.queued(this.#database);
  }

  /**
   * Sends what is queued. Call it as often as you like, since it keeps to its own pause after a failure.
   *
   * @param settled Gets each outcome before its value is removed, so after a crash it may get one again. It is not
   * awaited. If it throws, so does the flush, and the value stays. By default, refusals go to the console.
   */
  async flush(settled: (outcome: Outcome) => void = logRefusal): Promise<Flush> {
    if (typeof settled !== "function") throw new RangeError("flush takes only a function for the outcomes");
    const flush = await inTurn(this.#name, async (): Promise<Flush> => {
      const pause = await this.#core.flush(this.#database, this.#options.patienceMs, (id, refusal) =>
        settled({ id, refusal }),
      );
      return pause
        ? { state: "paused", until: new Date(pause.until * 1000), cause: pause.cause }
        : { state: "done" };
    });
    return flush ?? { state: "busy" };
  }
}

/** A misspelt `time` would otherwise count the value in another hour. */
function known<T extends object>(options: T, names: (keyof T & string)[]): T {
  const isPlain = Object.prototype.toString.call(options) === "[object Object]";
  if (isPlain && Object.keys(options).every((given) => names.some((name) => name === given))) return options;
  throw new RangeError(`the options are not an object with only ${names.join(" and ")}`);
}

function secondsOf(time: Date): bigint {
  if (!(time instanceof Date && time.getTime() >= 0))
    throw new RangeError("the time is not a Date from 1970 on");
  return BigInt(time.getTime()) / 1000n;
}

function logRefusal({ id, refusal }: Outcome) {
  if (refusal) console.warn("splitsum: report %s: %s", id, refusal);
}
