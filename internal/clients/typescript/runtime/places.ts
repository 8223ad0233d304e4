/** Lets only so many tries be under way. The others wait here in order, where they make no replica seem late. */
export class Places {
  #free: number;
  // Together these are a queue: the next waiter is the last of `#leaving`. One that has given up returns false.
  #arriving: (() => boolean)[] = [];
  #leaving: (() => boolean)[] = [];

  constructor(count: number) {
    this.#free = count;
  }

  /** Reports whether a place came free before a time of `performance.now()`. If so, `release` must follow. */
  async take(giveUp: number): Promise<boolean> {
    if (this.#free > 0) {
      this.#free--;
      return true;
    }
    return new Promise((resolve) => {
      let waiting = true;
      const timer = setTimeout(() => resolve((waiting = false)), Math.max(Math.ceil(giveUp - performance.now()), 1));
      this.#arriving.push(() => {
        clearTimeout(timer);
        waiting &&= performance.now() < giveUp; // A busy process runs its timers late.
        resolve(waiting);
        return waiting;
      });
    });
  }

  release(): void {
    for (;;) {
      if (this.#leaving.length === 0) this.#leaving = this.#arriving.splice(0).reverse();
      const admit = this.#leaving.pop();
      if (!admit) break;
      if (admit()) return;
    }
    this.#free++;
  }
}
