import { RecorderCore } from "../wasm/core.js";
import { Database, PREFIX } from "./database.js";
import { load } from "./load.js";
import { composed, known, type UploadOptions, type Uploads, uploadsOf } from "./options.js";
import { Shelf } from "./shelf.js";
import { inTurn } from "./turn.js";
import { copyOf, type Ping } from "./value.js";

export interface RecorderOptions extends UploadOptions {
  /**
   * Whether it is on while the browser has nothing stored for it, as on a first visit. Clearing the site's data erases an
   * opt-out, so give `true` only if the visitor's choice is kept elsewhere, or none is offered. A stored choice always wins.
   */
  startsEnabled: boolean;
  /** This install's labels, for a task with `public_by`. Both operators see them. */
  publicBy?: Readonly<Record<string, string>>;
  /** Keeps this ping apart from the origin's others of its name, which otherwise count as its versions, and share its switch. */
  folder?: string;
}

/** How a tick has ended. In each case the values are saved. */
export type Tick =
  /** No ping is due before `until`. */
  | { state: "waiting"; until: Date }
  /** The Leader has accepted a ping, another tick is sending it, or the recorder is off. */
  | { state: "sent" | "busy" | "disabled" }
  /** Values are dropped: a ping has been refused for good, or no metric or no slice takes them. */
  | { state: "lost"; cause: string }
  /** A ping is left for a tick after `until`. Only the tick that has failed has a `cause`. */
  | { state: "paused"; until: Date; cause?: string };

/** How many kinds of bad value a recorder logs, each once. An app may make up names without end. */
const MAX_WARNINGS = 100;

/**
 * Gathers a site's values, and sends at most one ping in each of the task's buckets. An origin's tabs and workers share it.
 *
 * Recording only touches memory, and never throws: a value that does not fit is ignored, and its cause is logged once.
 */
export class Recorder {
  readonly #core: RecorderCore;
  readonly #uploads: Uploads;
  readonly #name: string;
  readonly #database: Database;
  readonly #shelf: Shelf;
  readonly #warned = new Set<string>();
  #isLeaving = false;

  private constructor(core: RecorderCore, uploads: Uploads, folder: string) {
    this.#core = core;
    this.#uploads = uploads;
    this.#name = PREFIX + core.storeName + (folder && `/${folder}`);
    this.#database = new Database(this.#name);
    this.#shelf = new Shelf(this.#name);
  }

  /** Opens the recorder of a ping, given the text of its public file. This contacts neither operator. */
  static async open(task: string, options: RecorderOptions): Promise<Recorder> {
    if (typeof options?.startsEnabled !== "boolean")
      throw new RangeError("give startsEnabled: whether a visitor with no stored choice is recorded");
    const { folder = "", ...given } = known(options, [
      "startsEnabled",
      "publicBy",
      "patienceMs",
      "headers",
      "folder",
    ]);
    if (typeof folder !== "string") throw new RangeError("folder is not a string");
    const publicBy = composed({ ...given.publicBy });
    const uploads = uploadsOf(options);
    const core = new RecorderCore(await load(task, uploads), publicBy, given.startsEnabled);
    const recorder = new Recorder(core, uploads, folder);
    await core.look(recorder.#database, recorder.#shelf);
    // A worker has neither event. A tab that is closed while it is hidden gets only the first.
    if (globalThis.document) {
      addEventListener("pagehide", () => recorder.#leave());
      addEventListener("visibilitychange", () => document.hidden && recorder.#leave());
    }
    return recorder;
  }

  /** Saves now, since the page may get no other turn. The app's own handlers of the event may still record. */
  #leave() {
    this.#isLeaving = true;
    setTimeout(() => {
      this.#isLeaving = false;
    });
    this.save().catch((error) => console.warn("splitsum: not saved: %s", error));
  }

  /** Adds to a counter, or to one of its labels, up to its `max`. */
  add(metric: string, amount: number | bigint = 1, label?: string): void {
    this.#record("add", metric, label === undefined ? amount : new Map([[label, amount]]));
  }

  /** Offers a value. The ping has one of the period's, each with the same chance, so results are by install. */
  sample(metric: string, value: Ping[string]): void {
    this.#record("sample", metric, value);
  }

  /** Replaces a metric's value for this period. */
  set(metric: string, value: Ping[string]): void {
    this.#record("set", metric, value);
  }

  #record(verb: string, metric: string, value: unknown) {
    try {
      if (typeof metric !== "string") throw new RangeError("the name of a metric is a string");
      if (value !== undefined && value !== null) this.#core.record(verb, metric, copyOf(value));
      if (this.#isLeaving) queueMicrotask(() => this.#core.shelve(this.#shelf));
    } catch (error) {
      // Another error's message may show the value, which is private.
      const cause = error instanceof RangeError ? error.message : "reading it throws";
      if (this.#warned.has(cause) || this.#warned.size >= MAX_WARNINGS) return;
      this.#warned.add(cause);
      console.warn("splitsum: a value is ignored: %s", cause);
    }
  }

  /**
   * Saves the values, and sends a ping if one is due. Call it at start, and about once a minute. A lost ping is logged too.
   *
   * @throws IndexedDB's errors. The values then stay in memory for the next call.
   */
  async tick(): Promise<Tick> {
    this.#core.shelve(this.#shelf);
    const send = () => this.#core.send(this.#database, this.#shelf, this.#uploads);
    const ended =
      (await this.#core.beginTick(this.#database, this.#shelf)) ?? (await inTurn(this.#name, send));
    const [state, until, cause] = ended ?? ["busy"];
    if (state === "lost") console.warn("splitsum: values are lost: %s", cause);
    return { state, ...(until && { until: new Date(until * 1000) }), ...(cause && { cause }) } as Tick;
  }

  /** Saves the values, with no network. A page also does so when it is hidden or left. */
  save(): Promise<void> {
    this.#core.shelve(this.#shelf);
    return this.#core.merge(this.#database, this.#shelf);
  }

  /**
   * Turns the ping on or off for every tab, version and slice, also after a restart. Turning it off erases all that has
   * not been sent. If this throws, it holds in this page, and the next tick stores it.
   */
  async setEnabled(enabled: boolean): Promise<void> {
    if (typeof enabled !== "boolean") throw new RangeError("setEnabled takes true or false");
    this.#core.setEnabled(enabled);
    await this.save();
  }

  /** Whether it is on. Another tab's change shows after the next tick. */
  isEnabled(): boolean {
    return this.#core.isEnabled();
  }
}
