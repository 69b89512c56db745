// Limits the unanswered bytes of submissions and their hedges. Requests that share a link
// advance together, so without a limit all would time out together and start again.

/** The unanswered bytes are limited to what the link has carried in this time. */
const TARGET_UPLOAD_LATENCY_MS = 2000;
const MIN_UPLOAD_WINDOW = 128 << 10;
/** Applies from the first fast answer, so that a burst after a light load leaves at once. */
const FAST_UPLOAD_WINDOW = 1 << 20;
const MAX_UPLOAD_GROWTH = 4;
/** 512 kbit/s, which hedges assume until answers show a faster link. */
const MIN_BYTES_PER_MS = 64;
/** 128 kbit/s. A request is not repeated at its own gateway while its bytes may still be crossing such a link. */
const SLOW_LINK_BYTES_PER_MS = 16;
/** Leaves a fast link with a silent gateway the rest of the default timeout. */
const MAX_HEDGE_DELAY_MS = 7000;
/** Hedges of this size always fit: two of the largest bid. A client keeps to one gateway, and learns from them that it has failed. */
const PROBE_BYTES = 34 << 10;

/** One unanswered batch. `flightBytes` and `answeredBytes` are the window's at `startMs`. */
export interface WindowEntry {
  readonly byteCount: number;
  readonly flightBytes: number;
  readonly answeredBytes: number;
  readonly startMs: number;
  hedgedBytes: number;
}

export class UploadWindow {
  #windowBytes = MIN_UPLOAD_WINDOW;
  #activeBytes = 0;
  #hedgedBytes = 0;
  #answeredBytes = 0;
  /** The fastest growth of `#answeredBytes` during one batch since the last slow one. */
  #bytesPerMs = 0;

  getFreeBytes(): number {
    return this.#windowBytes - this.#activeBytes - this.#hedgedBytes;
  }

  getMaxUploadTimeMs(): number {
    return this.#activeBytes / SLOW_LINK_BYTES_PER_MS;
  }

  addBatch(byteCount: number): WindowEntry {
    this.#activeBytes += byteCount;
    return { byteCount, flightBytes: this.#activeBytes, answeredBytes: this.#answeredBytes, startMs: performance.now(), hedgedBytes: 0 };
  }

  /** Counts a further copy, if the link is known to carry all copies in time. Otherwise the silence may be the link's queue, and the copy waits until that must have been sent. */
  tryAddHedge(entry: WindowEntry): boolean {
    const hedgedBytes = this.#hedgedBytes + entry.byteCount;
    const uploadTimeMs = (this.#activeBytes + hedgedBytes) / Math.max(this.#bytesPerMs, MIN_BYTES_PER_MS);
    const mayBeQueued = uploadTimeMs > TARGET_UPLOAD_LATENCY_MS && performance.now() - entry.startMs < Math.min(uploadTimeMs, MAX_HEDGE_DELAY_MS);
    if (mayBeQueued && hedgedBytes > PROBE_BYTES) return false;
    this.#hedgedBytes = hedgedBytes;
    entry.hedgedBytes += entry.byteCount;
    return true;
  }

  removeBatch({ byteCount, flightBytes, answeredBytes, startMs, hedgedBytes }: WindowEntry, isAnswered: boolean): void {
    const latencyMs = performance.now() - startMs;
    const growth = Math.min(TARGET_UPLOAD_LATENCY_MS / latencyMs, MAX_UPLOAD_GROWTH);
    if (growth < 1) [this.#windowBytes, this.#bytesPerMs] = [Math.max(flightBytes * growth, MIN_UPLOAD_WINDOW), 0];
    else if (isAnswered) this.#windowBytes = Math.max(this.#windowBytes, flightBytes * growth, growth === MAX_UPLOAD_GROWTH ? FAST_UPLOAD_WINDOW : 0);
    if (isAnswered) {
      this.#answeredBytes += byteCount;
      this.#bytesPerMs = Math.max(this.#bytesPerMs, (this.#answeredBytes - answeredBytes) / latencyMs);
    }
    this.#activeBytes -= byteCount;
    this.#hedgedBytes -= hedgedBytes;
  }
}
