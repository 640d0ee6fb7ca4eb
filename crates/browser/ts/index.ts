import type { Core, Slices } from "../wasm/core.js";
import { Database, PREFIX } from "./database.js";
import { load } from "./load.js";
import { composed, known, type UploadOptions, type Uploads, uploadsOf } from "./options.js";
import { inTurn } from "./turn.js";
import { copyOf, type Ping, type Value } from "./value.js";

export { Recorder, type RecorderOptions, type Tick } from "./recorder.js";
export type { Ping, UploadOptions, Value };

export interface OutboxOptions extends UploadOptions {
  /** The size at which `record` fails. The default, 1 MB, holds about 13,000 values of a histogram, in each slice. */
  maxBytes?: number;
}

export interface RecordOptions {
  /** The value's label in each of the task's dimensions. */
  by?: Readonly<Record<string, string>>;
  /** Dates the report, which is then refused if its batch closes first. By default it is dated when it is sent. */
  time?: Date;
}

export interface SliceOptions extends RecordOptions {
  /** The labels that choose the slice of a task with `public_by`. Both operators see them. */
  publicBy: Readonly<Record<string, string>>;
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

/** One slice's queue. A task without slices has one. */
interface Queue {
  core: Core;
  name: string;
  database: Database;
}

/** What follows a slice's name in that of the database with its own public file. */
const KEPT_FILE = "/task.json";

/** One task's values, which wait in IndexedDB until the Leader has them. An origin's tabs and workers share it. */
export class Outbox {
  readonly #slices: Slices;
  readonly #uploads: Uploads;
  readonly #maxBytes: number | undefined;
  readonly #queues = new Map<string, Queue>();
  /** The databases that have been looked up among the slices. They may be other tasks'. */
  readonly #lookedUp = new Set<string>();

  private constructor(slices: Slices, uploads: Uploads, maxBytes: number | undefined) {
    this.#slices = slices;
    this.#uploads = uploads;
    this.#maxBytes = maxBytes;
    if (!slices.isSliced) this.#choose({});
  }

  /** Opens the outbox of a task, given the text of its public file. This contacts neither operator. */
  static async open(task: string, options: OutboxOptions = {}): Promise<Outbox> {
    const { maxBytes } = known(options, ["maxBytes", "patienceMs", "headers"]);
    if (maxBytes !== undefined && !(maxBytes >= 0))
      throw new RangeError("maxBytes is not a number from 0 up");
    const uploads = uploadsOf(options);
    return new Outbox(await load(task, uploads), uploads, maxBytes);
  }

  /**
   * Stores a value, and returns its report's ID once it is on the disk. This needs no network.
   *
   * A label in `publicBy` that the task does not list goes to `other`. If it lacks that too, nothing is stored, and
   * there is no ID.
   *
   * @throws A `RangeError` if the value does not fit the task, or a `QuotaExceededError` if the outbox is full.
   */
  record(value: Value | Ping, options: SliceOptions): Promise<string | undefined>;
  record(value: Value | Ping, options?: RecordOptions): Promise<string>;
  async record(value: Value | Ping, options: Partial<SliceOptions> = {}): Promise<string | undefined> {
    const { by, publicBy, time } = known(options, ["by", "time", "publicBy"]);
    const seconds = time === undefined ? undefined : secondsOf(time);
    // The core reads them a moment later, by when the caller may have changed them.
    const copy = copyOf(value);
    const queue = this.#choose({ ...publicBy });
    return queue?.core.record(queue.database, copy, { ...by }, seconds, this.#maxBytes);
  }

  /** The IDs of the values that have no outcome yet, oldest first within each slice. */
  async queued(): Promise<string[]> {
    const queues = await this.#inUse();
    return (await Promise.all(queues.map(({ core, database }) => core.queued(database)))).flat();
  }

  /**
   * Sends what is queued. Call it as often as you like, since it keeps to its own pause after a failure.
   *
   * @param settled Gets each outcome before its value is removed, so after a crash it may get one again. It is not
   * awaited. If it throws, so does the flush, and the value stays. By default, refusals go to the console.
   */
  async flush(settled: (outcome: Outcome) => void = logRefusal): Promise<Flush> {
    if (typeof settled !== "function") throw new RangeError("flush takes only a function for the outcomes");
    let all: Flush = { state: "done" };
    // A slice that pauses holds up no other.
    for (const queue of await this.#inUse()) all = joined(all, await this.#flush(queue, settled));
    return all;
  }

  async #flush({ core, name, database }: Queue, settled: (outcome: Outcome) => void): Promise<Flush> {
    const flush = await inTurn(name, async (): Promise<Flush> => {
      const pause = await core.flush(database, this.#uploads, (id, refusal) => settled({ id, refusal }));
      return pause
        ? { state: "paused", until: new Date(pause.until * 1000), cause: pause.cause }
        : { state: "done" };
    });
    return flush ?? { state: "busy" };
  }

  #choose(publicBy: Record<string, unknown>): Queue | undefined {
    return this.#open(this.#slices.choose(composed(publicBy)));
  }

  #open(slice: string | undefined): Queue | undefined {
    if (slice === undefined) return undefined;
    if (!this.#queues.has(slice)) {
      const { core, name } = this.#add(slice, this.#slices.open(slice));
      const keep = (kept: Uint8Array) => (kept.length ? undefined : core.file);
      // A full disk must not keep the slice from being flushed. The next page tries again.
      if (this.#slices.isSliced) new Database(name + KEPT_FILE).rewrite(keep).catch(() => {});
    }
    return this.#queues.get(slice);
  }

  #add(key: string, core: Core): Queue {
    const name = PREFIX + core.task;
    const queue = { core, name, database: new Database(name) };
    this.#queues.set(key, queue);
    return queue;
  }

  /** The queue of every slice that this origin has used, so that none is left behind when its labels change. */
  async #inUse(): Promise<Queue[]> {
    const names = this.#slices.isSliced ? (await indexedDB.databases()).map(({ name = "" }) => name) : [];
    for (const name of names) {
      if (!name.startsWith(PREFIX) || this.#lookedUp.has(name)) continue;
      const listed = this.#open(this.#slices.withId(name.slice(PREFIX.length)));
      if (!listed && names.includes(name + KEPT_FILE)) {
        const core = this.#slices.unlisted(await new Database(name + KEPT_FILE).read());
        if (core) this.#add(name, core);
      }
      this.#lookedUp.add(name);
    }
    return [...this.#queues.values()];
  }
}

/** How two flushes have ended together. The pause is the one that ends first. */
function joined(a: Flush, b: Flush): Flush {
  if (a.state !== "paused") return b.state === "done" ? a : b;
  if (b.state !== "paused") return a;
  const until = new Date(Math.min(a.until.getTime(), b.until.getTime()));
  return { state: "paused", until, cause: a.cause ?? b.cause };
}

function secondsOf(time: Date): bigint {
  if (!(time instanceof Date && time.getTime() >= 0))
    throw new RangeError("the time is not a Date from 1970 on");
  return BigInt(time.getTime()) / 1000n;
}

function logRefusal({ id, refusal }: Outcome) {
  if (refusal) console.warn("splitsum: report %s: %s", id, refusal);
}
