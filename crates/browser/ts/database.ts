// A queue's bytes in IndexedDB. They are kept in pieces, each under the offset at which it ends, so that
// recording reads none of them. What the bytes mean is up to the Rust library.

/** How the name of each database begins. A task's ID follows, or the name of a recorder's store. */
export const PREFIX = "splitsum/";

const PIECES = "pieces";
/** Chromium keeps a value of over 64 KB in a file of its own, which cleaners remove. */
const MAX_PIECE_BYTES = 32_768;

export class Database {
  readonly #name: string;
  #connection: Promise<IDBDatabase> | undefined;

  constructor(name: string) {
    this.#name = name;
  }

  append(line: Uint8Array, maxBytes: number): Promise<void> {
    return this.#transact("readwrite", async (pieces) => {
      const last = await resultOf(pieces.openKeyCursor(null, "prev"));
      const end = Number(last?.key ?? 0) + line.length;
      if (end > maxBytes)
        throw new DOMException(`the outbox is full, at ${maxBytes} bytes`, "QuotaExceededError");
      pieces.add(line, end);
    });
  }

  read(): Promise<Uint8Array> {
    return this.#mending(() => this.#transact("readonly", joined));
  }

  /** Nothing is written if `change` returns nothing. */
  rewrite(change: (bytes: Uint8Array) => Uint8Array | undefined): Promise<void> {
    const work = async (pieces: IDBObjectStore) => {
      const bytes = change(await joined(pieces));
      if (!bytes) return;
      pieces.clear();
      for (let start = 0; start < bytes.length; start += MAX_PIECE_BYTES) {
        const piece = bytes.slice(start, start + MAX_PIECE_BYTES);
        pieces.add(piece, start + piece.length);
      }
    };
    return this.#mending(() => this.#transact("readwrite", work));
  }

  /** If `reading` meets pieces that the browser has lost for good, it runs again with a zero for each, as after a disk's damage. */
  async #mending<T>(reading: () => Promise<T>): Promise<T> {
    const ifLost = (mend: () => Promise<unknown>) => (error: DOMException) =>
      error?.name === "NotReadableError" ? mend() : Promise.reject(error);
    const mendAll = async () => {
      const keysOf = (pieces: IDBObjectStore) => resultOf(pieces.getAllKeys());
      const keys = await this.#transact("readonly", keysOf);
      for (const key of keys) {
        const zero = async (pieces: IDBObjectStore) =>
          String(await keysOf(pieces)) === String(keys) && pieces.put(new Uint8Array(1), key);
        // Such a piece ends the transaction that reads it.
        const read = this.#transact("readonly", (pieces) => resultOf(pieces.get(key)));
        await read.catch(ifLost(() => this.#transact("readwrite", zero)));
      }
      return reading();
    };
    return reading().catch(ifLost(mendAll)) as Promise<T>;
  }

  /** The connection is kept until the site's data is cleared. */
  #connect(): Promise<IDBDatabase> {
    if (this.#connection) return this.#connection;
    const opening = indexedDB.open(this.#name, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(PIECES);
    const forget = () => {
      this.#connection = undefined;
    };
    this.#connection = resultOf(opening);
    this.#connection.then((connection) => {
      connection.onclose = connection.onversionchange = () => {
        connection.close();
        forget();
      };
    }, forget);
    return this.#connection;
  }

  /** Returns once `work` is on the disk. */
  async #transact<T>(mode: IDBTransactionMode, work: (pieces: IDBObjectStore) => Promise<T>): Promise<T> {
    const begin = async () => (await this.#connect()).transaction(PIECES, mode, { durability: "strict" });
    const transaction = await begin().catch(() => {
      // A connection can close with no event.
      this.#connection = undefined;
      return begin();
    });
    return new Promise((resolve, reject) => {
      const result = work(transaction.objectStore(PIECES));
      transaction.oncomplete = () => resolve(result);
      transaction.onabort = () => reject(transaction.error);
      result.catch((error) => {
        reject(error);
        if (!transaction.error) transaction.abort();
      });
    });
  }
}

async function joined(store: IDBObjectStore): Promise<Uint8Array> {
  const pieces: Uint8Array[] = await resultOf(store.getAll());
  const bytes = new Uint8Array(pieces.reduce((length, piece) => length + piece.length, 0));
  let offset = 0;
  for (const piece of pieces) {
    bytes.set(piece, offset);
    offset += piece.length;
  }
  return bytes;
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
