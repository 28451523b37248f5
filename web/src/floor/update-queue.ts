// One update of a stored floor at a time.

export class UpdateQueue {
  readonly #storeVersion: (version: bigint) => Promise<bigint>;
  #latestUpdate: Promise<unknown> = Promise.resolve();
  #queuedUpdate: { version: bigint; floor: Promise<bigint> } | undefined;

  constructor(storeVersion: (version: bigint) => Promise<bigint>) {
    this.#storeVersion = storeVersion;
  }

  /** Callers share an update that has not started, so the disk's speed does not limit the rate of results. */
  raiseVersion(version: bigint): Promise<bigint> {
    const startUpdate = (): Promise<bigint> => {
      this.#queuedUpdate = undefined;
      return this.#storeVersion(update.version);
    };
    const update = this.#queuedUpdate ?? { version, floor: this.#latestUpdate.then(startUpdate, startUpdate) };
    if (version > update.version) update.version = version;
    [this.#queuedUpdate, this.#latestUpdate] = [update, update.floor];
    return update.floor;
  }
}
