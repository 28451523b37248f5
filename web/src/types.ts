// The types that both entry points export.

/** One `[[operators]]` table of `client.toml`. */
export interface OperatorDescriptor {
  id: number;
  name: string;
  mirror_address: string;
  endpoints: string[];
  browser_urls?: string[];
  ca_certificate_pem: string;
}

/** The content of `client.toml`. All of it is public. */
export interface ClientConfig {
  table_id: string;
  publisher_key: string;
  root_chain?: string;
  floor_file?: string;
  relay_urls?: string[];
  relay_ca_certificate_pem?: string;
  /** With `false`, the client never contacts an operator. */
  direct_fallback?: boolean;
  operators: OperatorDescriptor[];
}

/** A root document or list of operators that a client has learned. Equal names mean equal bytes. */
export interface RootRecord {
  name: string;
  bytes: Uint8Array;
}

/**
 * Keeps the highest version that a client has returned, and its root records. Without the two methods for those, a
 * restarted client accepts a retired key until an operator tells it otherwise.
 */
export interface FloorStore {
  /** Atomically and durably stores the maximum of `version` and the stored version, and returns that maximum. */
  raiseVersion(version: bigint): Promise<bigint>;
  /** @internal Returns the stored version, which may not be durable yet. The default is `raiseVersion(0n)`. */
  readVersion?(): Promise<bigint>;
  /** Durably adds `record` to the stored ones. */
  addRootRecord?(record: RootRecord): Promise<void>;
  /** Returns all stored records, in any order. */
  readRootRecords?(): Promise<RootRecord[]>;
  /**
   * Replaces the entry `name` with `bytes`, or deletes it, and returns the other entries that were written in the last
   * 5 s. They need not be durable. Without this method, a busy client can starve another that shares the store.
   */
  exchangeReservations?(name: string, bytes: Uint8Array | undefined): Promise<Uint8Array[]>;
}

export interface ClientOptions {
  /** Time after which a lookup is refused. The default is 30,000. */
  timeoutMs?: number;
  /**
   * Added to the device's clock, by which the operators' announcements at a relay expire. Pass the difference to a
   * trusted clock, such as the `Date` header of the page's origin. The default is 0. A function is called again before
   * each operation, since the device's clock may have been set.
   */
  clockOffsetMs?: number | Promise<number> | (() => Promise<number>);
  /** Replaces the platform's store. With `null`, versions may go backwards after a restart or in another tab. */
  floorStore?: FloorStore | null;
  /**
   * Called once if the operators have changed in a way that this client cannot follow. Lookups may still succeed, with
   * fewer operators to spare. The default prints `message` with `console.warn`.
   */
  onOutdatedConfig?: (message: string) => void;
  /**
   * Makes each preparation end by sending three of the next operation's five masks through a relay, unless the relay is
   * busy. That operation is faster, and may read a version up to 20 s older. If none follows, operators have scanned in vain.
   */
  sendsMasksEarly?: boolean;
  /** @internal Lengthens each decoding deadline by up to 100 ms, according to the speed of the device. */
  hasDeviceAllowance?: boolean;
  /** @internal The code of searches, if the workers' module lacks it. */
  searchModuleUrl?: string;
  /** @internal The URL of the code that the page's lookup module lacks. */
  deferredCodeUrl?: string;
  /** @internal */
  prefetchedView?: Promise<PrefetchedView | undefined>;
}

/** @internal A relay's reply to a request for its view, with status 200 or 429. */
export type PrefetchedView = { relayUrl: string } & (
  | { body: Uint8Array; latencyMs: number }
  | { retryAfter: string | undefined }
);

export interface Progress {
  /** The bytes of all replies to one lookup or search so far. */
  receivedByteCount: number;
}

export type Operation = "search" | "get";

export interface OperationOptions {
  /** Called at most ten times a second while replies arrive. */
  onProgress?: (progress: Progress) => void;
  /**
   * Waits for a record or a ranking that has missed its deadline, instead of refusing with `decoding_timed_out`. Set it
   * only if a person reads the result before any further request: the time of the result depends on the key.
   */
  acceptsLateResult?: boolean;
  /** @internal Lengthens each deadline of the operation. */
  decodingAllowanceMs?: number;
}

/** The keys that start with one of `prefixes`, or all keys without any, except those of `excludedPrefixes`. */
export interface KeySelection {
  prefixes?: string[];
  excludedPrefixes?: string[];
}

/** Changes no request. A pinned record is first whatever the filter. */
export interface SearchFilter {
  /** Other records are not listed. */
  only?: KeySelection;
  /** Other records follow those of these that match the term about as well. */
  prefer?: KeySelection;
}

export interface SearchOptions extends OperationOptions {
  filter?: SearchFilter;
  /** Prepares a lookup as `prepare("get")` does. The ranking waits until those requests have left, so it cannot delay them. */
  preparesGet?: boolean;
}

export interface GetOptions extends OperationOptions {
  /** Waits for this version or a later one, for example to read an acknowledged edit. */
  minVersion?: bigint;
}

/** How an editor has declared that a value is to be read. */
export type ValueFormat = "text" | "markdown" | "html" | "json";

/** A verified record, or its verified absence, as of `version`. */
export type LookupResult =
  | {
      status: "found";
      version: bigint;
      title: string | undefined;
      value: Uint8Array<ArrayBuffer>;
      /** Absent unless an editor has declared it. Nothing has checked that `value` is valid in this format. */
      format?: ValueFormat;
      /** The BCP 47 tag of the value's language, such as `pt-BR`. Absent unless an editor has declared it. */
      language?: string;
    }
  | { status: "not_found"; version: bigint };

export interface SearchHit {
  key: string;
  title: string;
  /** If another hit has the same title, some of this record's keywords, such as its town. */
  distinction?: string;
}

export interface SearchResults {
  /** At most 50 records, best match first. */
  hits: SearchHit[];
  /** Whether `hits` has every title in the table that matches all words of the term. */
  isExhaustive: boolean;
  /** Whether the first hit is neither pinned nor has every typed word, number and sign in its title or keywords. */
  isApproximate: boolean;
  /** Whether the hits are approximate and the first matches less than half of the term. Tell the reader. */
  isWeak: boolean;
}

export type RefusalCode =
  | "invalid_key"
  | "overloaded"
  | "unavailable"
  | "unverifiable"
  | "no_common_version"
  | "timed_out"
  | "decoding_timed_out"
  | "floor_storage"
  | "outdated_config";

/** A lookup that ended without a verified result. */
export class RefusalError<Result = LookupResult | SearchResults> extends Error {
  override readonly name = "RefusalError";
  /**
   * Present if a record or a ranking has missed its deadline. It waits for that work and makes no request, whereas a second
   * query would tell operators that the work was late. It works once, also after `close`. It rejects with
   * `decoding_timed_out` 30 s after the refusal, or if the client has meanwhile seen a later version or root document.
   */
  declare waitForResult?: () => Promise<Result>;

  constructor(
    readonly code: RefusalCode,
    message: string,
    /** If the operators are busy or unreachable: the time after which another attempt may succeed. */
    readonly retryAfterMs?: number,
  ) {
    super(message);
  }
}
