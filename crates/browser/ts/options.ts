// What opening an outbox and opening a recorder share.

export interface UploadOptions {
  /** How long a failing request is tried again before a pause. The default is 30 seconds. */
  patienceMs?: number;
  /** Added to each upload, for a gateway of your own. It must allow them in its reply to the browser's preflight. */
  headers?: Readonly<Record<string, string>>;
}

export interface Uploads {
  patienceMs: number | undefined;
  headers: Record<string, string>;
}

export function uploadsOf({ patienceMs, headers = {} }: UploadOptions): Uploads {
  if (patienceMs !== undefined && !(patienceMs >= 0))
    throw new RangeError("patienceMs is not a number from 0 up");
  // A `Headers` or a `Map` would pass for none.
  if (!isPlain(headers)) throw new RangeError("headers is not an object with a string for each name");
  return { patienceMs, headers: { ...headers } };
}

/** A misspelt `time` would otherwise count the value in another hour. */
export function known<T extends object>(options: T, names: (keyof T & string)[]): T {
  if (isPlain(options) && Object.keys(options).every((given) => names.some((name) => name === given)))
    return options;
  throw new RangeError(`the options are not an object with only ${names.join(" and ")}`);
}

/** Labels as task files store them, however a keyboard composed their accents. */
export function composed(publicBy: Record<string, unknown>): Record<string, unknown> {
  const entries = Object.entries(publicBy);
  return Object.fromEntries(
    entries.map(([name, label]) => [name, typeof label === "string" ? label.normalize() : label]),
  );
}

function isPlain(given: unknown): boolean {
  return Object.prototype.toString.call(given) === "[object Object]";
}
