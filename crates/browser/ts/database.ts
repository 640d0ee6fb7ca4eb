// A queue's bytes in IndexedDB. They are kept in pieces, each under the offset at which it ends, so that
// recording reads none of them. What the bytes mean is up to the Rust library.

/** How the name of each database begins. A task's ID follows, or the name of a recorder's store. */
export const PREFIX = "splitsum/";

const PIECES = "pieces";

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
    return this.#transact("readonly", joined);
  }

  rewrite(change: (bytes: Uint8Array) => Uint8Array): Promise<void> {
    return this.#transact("readwrite", async (pieces) => {
      const bytes = change(await joined(pieces));
      pieces.clear();
      pieces.add(bytes, bytes.length);
    });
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
