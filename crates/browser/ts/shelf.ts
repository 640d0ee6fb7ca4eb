// A recorder's saves that are not yet in IndexedDB, which a page that is being left gets no time to write to.
// `localStorage` takes them at once. A worker has none, and a browser may deny it to a page.

/** How much of the site's `localStorage` one recorder may take: a tenth of what browsers allow. */
const MAX_CHARACTERS = 500_000;

export class Shelf {
  readonly #prefix: string;

  constructor(name: string) {
    this.#prefix = `${JSON.stringify(name)}/`;
  }

  /** An opt-out has no text. While one is here, the page has missed it, and must leave no values. */
  put(name: string, text: string): void {
    const texts = (this.names() ?? []).map((other) => this.get(other));
    if (text && (texts.includes("") || texts.join("").length + text.length > MAX_CHARACTERS))
      throw new Error("the shelf takes no values now");
    localStorage.setItem(this.#prefix + name, text);
  }

  names(): string[] | undefined {
    try {
      const keys = Object.keys(localStorage).filter((key) => key.startsWith(this.#prefix));
      return keys.map((key) => key.slice(this.#prefix.length));
    } catch {
      return undefined;
    }
  }

  get(name: string): string | null {
    return localStorage.getItem(this.#prefix + name);
  }

  remove(name: string): void {
    localStorage.removeItem(this.#prefix + name);
  }
}
