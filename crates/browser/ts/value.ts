/** A number for `buckets` or a `mean`, a label, a boolean for a `rate`, or a vector. Above 2^53, use a `bigint`. */
export type Value = number | bigint | string | boolean | readonly (number | bigint)[];

/** A value for the name of each metric that has one. A `mean` with `labels` takes an object of numbers too. */
export type Ping = {
  readonly [metric: string]: Value | Readonly<Record<string, number | bigint>> | null | undefined;
};

/** A copy for the core, in which the objects of a ping are maps. Those nest at most twice. */
export function copyOf(value: unknown, depth = 0): unknown {
  if (Array.isArray(value)) return [...value];
  if (typeof value !== "object" || value === null) return value;
  // Any other object, such as a promise or a date, would pass for an empty ping.
  const prototype = Object.getPrototypeOf(value);
  const isPlain = prototype === null || Object.getPrototypeOf(prototype) === null;
  if (depth > 1 || !(isPlain || value instanceof Map)) return undefined;
  const entries: [unknown, unknown][] = value instanceof Map ? [...value] : Object.entries(value);
  const given = entries.filter(([, it]) => it !== null && it !== undefined);
  return new Map(given.map(([name, it]) => [name, copyOf(it, depth + 1)]));
}
