// The time that findNextRound allows for a submission. The Go SDK's latencyRecurrence has the same rule for an outdated estimate.

/** How long the estimate holds after the last sample that has reached half of it. */
const ESTIMATE_LIFETIME_MS = 3000;

export class HighLatency {
  /** 0 before the first sample. It rises faster than it falls, and decays with each request, not with time. */
  #estimateMs = 0;
  /** A burst is a run of overlapping requests, all of which one fault can delay. These are the highest samples of the last two. */
  #burstPeakMs = 0;
  #previousBurstPeakMs = 0;
  #sampledAtMs = -Infinity;
  #confirmedAtMs = -Infinity;

  /** Takes the latency of a request that has just ended. */
  addSample(latencyMs: number): void {
    const nowMs = performance.now();
    this.#estimateMs ||= latencyMs;
    this.#estimateMs += (latencyMs - this.#estimateMs) / (latencyMs > this.#estimateMs ? 4 : 16);
    if (nowMs - this.#sampledAtMs >= latencyMs) [this.#burstPeakMs, this.#previousBurstPeakMs] = [0, this.#burstPeakMs];
    [this.#burstPeakMs, this.#sampledAtMs] = [Math.max(this.#burstPeakMs, latencyMs), nowMs];
    if (2 * latencyMs >= this.#estimateMs) this.#confirmedAtMs = nowMs;
  }

  /**
   * Returns a time that few requests exceed, or `firstLatencyMs` before the first sample.
   * An outdated estimate falls to twice the latency that both of the last bursts have had, but not below `firstLatencyMs`.
   */
  estimateMs(firstLatencyMs: number): number {
    if (this.#estimateMs === 0) return firstLatencyMs;
    if (performance.now() - this.#confirmedAtMs < ESTIMATE_LIFETIME_MS) return this.#estimateMs;
    return Math.min(this.#estimateMs, Math.max(firstLatencyMs, 2 * Math.min(this.#burstPeakMs, this.#previousBurstPeakMs)));
  }
}
