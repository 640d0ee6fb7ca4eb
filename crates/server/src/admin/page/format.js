// Numbers and times, as people read them.

/** @param {number} value */
export function count(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** Unix seconds as `2027-01-05 14:00:00`, in UTC. @param {number} time */
export function utc(time) {
  return new Date(time * 1000).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);
/** @param {number} bytes */
export const size = (bytes) => (bytes >= 1e9 ? `${count(bytes / 1e9)} GB` : `${count(bytes / 1e6)} MB`);

/** @param {number} secs */
export function duration(secs) {
  if (secs >= 3600) return `${count(secs / 3600)} h`;
  return secs >= 120 ? `${count(secs / 60)} min` : `${count(secs)} s`;
}

/** A length that must not be rounded, in the largest unit that divides it. @param {number} secs */
export function exactDuration(secs) {
  if (secs % 3600 === 0) return `${count(secs / 3600)} h`;
  return secs % 60 === 0 ? `${count(secs / 60)} min` : `${count(secs)} s`;
}
