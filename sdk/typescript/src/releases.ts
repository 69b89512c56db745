// Fetches and streams verified releases.
import { getBackoffMs, Scope } from "./deadline.js";
import { getMessage, VerificationError } from "./errors.js";
import { clampTimeUntil, type Endpoint, type NodePool, RELEASE_ROLES } from "./nodes.js";
import type { Schedule } from "./schedule.js";
import { prepareVerifier, type Release } from "./statements.js";

/** A stream is replaced once its next release is this late. */
const STALL_TIMEOUT_MS = 500;
/** Bounds the wait for a stream's first release, which relies on the local clock. */
const MAX_FIRST_WAIT_MS = 10_000;

export async function fetchRelease(nodes: NodePool, schedule: Schedule, scope: Scope, round: number): Promise<Release> {
  const entry = await schedule.waitEntry(scope, round);
  const verifyRelease = prepareVerifier(nodes.chain, entry, round);
  // The verified assignment shows that the round exists, so no subset of the nodes may deny it.
  const plan = { roles: RELEASE_ROLES, committee: entry.keypers, dueAtMs: nodes.chain.genesis.getTriggerTimeMs(round), refusalCount: Infinity };
  return nodes.call(scope, plan, async (endpoint, signal) => {
    const { release } = await endpoint.rounds.getRound({ selector: { case: "round", value: BigInt(round) } }, { signal });
    return verifyRelease(release);
  });
}

export function fetchLatestRelease(nodes: NodePool, schedule: Schedule, scope: Scope): Promise<Release> {
  return nodes.call(scope, { roles: RELEASE_ROLES, refusalCount: Infinity }, async (endpoint, signal) => {
    const { release } = await endpoint.rounds.getRound({ selector: { case: "latest", value: true } }, { signal });
    const round = nodes.chain.genesis.checkRound(Number(release?.round));
    const entry = await schedule.getEntryFrom(endpoint, signal, round).catch((cause: unknown) => {
      throw new VerificationError(`the latest release has no verified epoch: ${getMessage(cause)}`, { cause });
    });
    return prepareVerifier(nodes.chain, entry, round)(release);
  });
}

/** Yields every release from `firstRound` on until `scope` ends. It resumes at another node when a stream fails, stalls or lies. */
export async function* streamReleases(nodes: NodePool, schedule: Schedule, scope: Scope, firstRound: number): AsyncGenerator<Release, never> {
  const { genesis } = nodes.chain;
  let round = firstRound;
  // Preparing before the wait for a round keeps a key change off the live path.
  const prepareRound = async () => prepareVerifier(nodes.chain, await schedule.waitEntry(scope, round), round);
  // This node has claimed to hold `round` after its stream had delivered nothing.
  let holder: Endpoint | undefined;
  for (let failureCount = 0; ; failureCount++) {
    let verifyRelease = await prepareRound();
    const endpoint = holder ?? nodes.listCandidates(RELEASE_ROLES, (await schedule.waitEntry(scope, round)).keypers)[0];
    const stream = new Scope(scope.signal);
    // The timeout grows, so that a link slower than STALL_TIMEOUT_MS still makes progress.
    stream.setTimeout(clampTimeUntil(genesis.getTriggerTimeMs(round), MAX_FIRST_WAIT_MS) + STALL_TIMEOUT_MS * Math.min(failureCount + 1, 10));
    try {
      for await (const { releases } of endpoint.rounds.watchRounds({ firstRound: BigInt(round) }, { signal: stream.signal })) {
        for (const release of releases) {
          stream.setTimeout(Infinity); // A slow consumer is no fault of the node.
          scope.signal.throwIfAborted();
          yield verifyRelease(release);
          failureCount = 0;
          holder = undefined;
          round++;
          verifyRelease = await prepareRound();
          stream.setTimeout(genesis.periodMs + STALL_TIMEOUT_MS);
        }
      }
    } catch {
      // Whatever has failed, the next node continues at the same round.
    } finally {
      stream.end();
    }
    scope.signal.throwIfAborted();
    const poll = (selector: { case: "round"; value: bigint } | { case: "latest"; value: true }, timeoutMs: number) =>
      new Scope(scope.signal).setTimeout(timeoutMs).run(({ signal }) => endpoint.rounds.getRound({ selector }, { signal }));
    try {
      if (holder) {
        holder = undefined;
        for (;;) {
          const { release } = await poll({ case: "round", value: BigInt(round) }, genesis.periodMs + STALL_TIMEOUT_MS);
          yield verifyRelease(release);
          failureCount = 0;
          round++;
          verifyRelease = await prepareRound();
        }
      }
      if (failureCount > 0 && Number((await poll({ case: "latest", value: true }, STALL_TIMEOUT_MS)).release?.round) >= round) {
        // An outage may have ended since the timeout, so only a further silent stream shows a buffering proxy.
        holder = endpoint;
        continue;
      }
    } catch {
      // As above.
    }
    nodes.markFailed(endpoint);
    nodes.refreshRoster(scope.signal);
    await scope.sleep(getBackoffMs(failureCount));
  }
}
