// Fetches and streams verified releases.
import { yieldToEventLoop } from "#fetch";
import { getBackoffMs, Scope } from "./deadline.js";
import { getMessage, VerificationError } from "./errors.js";
import type { Release as WireRelease } from "./generated/tuvalo/v1/network_pb.js";
import { clampTimeUntil, type Endpoint, HEDGE_DELAY_MS, MAX_HEDGE_WAIT_MS, type NodePool, RELEASE_ROLES } from "./nodes.js";
import type { Schedule } from "./schedule.js";
import { prepareVerifier, type Release, verifyReleases } from "./statements.js";

/** A stream is replaced once its next release is this late. */
const STALL_TIMEOUT_MS = 500;
/** Bounds the wait for a stream's first release, which relies on the local clock. */
const MAX_FIRST_WAIT_MS = 10_000;
const COMPARED_NODE_COUNT = 3;
/** The releases of a backlog share a pairing. A larger batch gains little, and blocks the event loop for longer. */
const MAX_BATCH_SIZE = 8;

/** Asks ever more nodes once `dueAtMs` has passed. */
export async function fetchRelease(
  nodes: NodePool, schedule: Schedule, scope: Scope, round: number, dueAtMs = nodes.chain.genesis.getTriggerTimeMs(round),
): Promise<Release> {
  const entry = await schedule.waitEntry(scope, round);
  const verifyRelease = prepareVerifier(nodes.chain, entry, round);
  // The verified assignment shows that the round exists, so no subset of the nodes may deny it.
  const plan = { roles: RELEASE_ROLES, committee: entry.keypers, dueAtMs, refusalCount: Infinity };
  return nodes.releasePolls.run(scope, round, (poll, extraHedgeDelayMs) => nodes.call(poll, { ...plan, extraHedgeDelayMs }, async (endpoint, signal) => {
    const { release } = await endpoint.rounds.getRound({ selector: { case: "round", value: BigInt(round) } }, { signal });
    return verifyRelease(release);
  }));
}

/** A node that is cut off gives an old release. So an answer that disagrees with the local clock is compared with those of other nodes. */
export async function fetchLatestRelease(nodes: NodePool, schedule: Schedule, scope: Scope): Promise<Release> {
  const answered: Endpoint[] = [];
  let highest = await fetchLatestOfOneNode(nodes, schedule, scope, answered);
  const compareAnswers = async (comparison: Scope) => {
    const nodeCount = Math.min(COMPARED_NODE_COUNT, nodes.listCandidates(RELEASE_ROLES).length);
    for (let count = 1; count < nodeCount && highest.round !== nodes.chain.genesis.getDueRound(Date.now()); count++) {
      const release = await fetchLatestOfOneNode(nodes, schedule, comparison, answered);
      if (release.round > highest.round) highest = release;
    }
  };
  // The first node may be the only reachable one.
  await new Scope(scope.signal).setTimeout(MAX_HEDGE_WAIT_MS).run(compareAnswers).catch(() => {});
  return highest;
}

/** Asks the nodes that are not in `answered`, and adds the one that answers. */
function fetchLatestOfOneNode(nodes: NodePool, schedule: Schedule, scope: Scope, answered: Endpoint[]): Promise<Release> {
  return nodes.call(scope, { roles: RELEASE_ROLES, excluded: answered, refusalCount: Infinity }, async (endpoint, signal) => {
    const { release } = await endpoint.rounds.getRound({ selector: { case: "latest", value: true } }, { signal });
    const round = nodes.chain.genesis.checkRound(Number(release?.round));
    const entry = await schedule.getEntryFrom(endpoint, signal, round).catch((cause: unknown) => {
      throw new VerificationError(`the latest release has no verified epoch: ${getMessage(cause)}`, { cause });
    });
    const verified = prepareVerifier(nodes.chain, entry, round)(release);
    answered.push(endpoint);
    return verified;
  });
}

/**
 * Yields every release from `firstRound` on until `scope` ends. They come from one node's stream. While that is overdue,
 * all nodes are polled for each round, which passes paused nodes and proxies that buffer streams.
 */
export async function* streamReleases(nodes: NodePool, schedule: Schedule, scope: Scope, firstRound: number): AsyncGenerator<Release, never> {
  const { genesis } = nodes.chain;
  let round = firstRound;
  // The next release is expected at dueAtMs, and from the stream at streamDueAtMs. Both count
  // from earlier arrivals, so that a wrong local clock affects only the first round.
  let dueAtMs = Math.max(genesis.getTriggerTimeMs(round), Date.now());
  let streamDueAtMs = Date.now() + clampTimeUntil(dueAtMs, MAX_FIRST_WAIT_MS);
  let progressCount = 0;
  const stream = readStreams(nodes, schedule, scope, () => round, () => progressCount++);
  let streamed: Promise<IteratorResult<Release | undefined, never>> | undefined;

  const pollOverdueRelease = async (poll: Scope): Promise<Release> => {
    for (let delayMs = Math.max(streamDueAtMs + HEDGE_DELAY_MS - Date.now(), 0); ; delayMs = HEDGE_DELAY_MS) {
      const earlierProgressCount = progressCount;
      await poll.sleep(delayMs);
      if (progressCount > earlierProgressCount) continue; // The release has arrived, and its batch is being verified.
      const release = await fetchRelease(nodes, schedule, poll, round, dueAtMs).catch(() => undefined);
      if (release) return release;
    }
  };
  const receiveRelease = async (poll: Scope): Promise<Release> => {
    const polled = pollOverdueRelease(poll);
    for (;;) {
      const result = await Promise.race([(streamed ??= stream.next()), polled]);
      if ("round" in result) {
        // The search for this release must not postpone that for the next.
        dueAtMs = Math.min(dueAtMs, Date.now()) + genesis.periodMs;
        return result;
      }
      streamed = undefined;
      if (result.value) dueAtMs = streamDueAtMs = Date.now() + genesis.periodMs;
      if (result.value?.round === round) return result.value;
    }
  };
  for (; ; round++) yield await new Scope(scope.signal).run(receiveRelease);
}

/** A node sends each live release in its own message, so those of a reader that has fallen behind must be merged into batches. */
async function* mergeArrivedMessages(messages: AsyncIterable<{ releases: WireRelease[] }>): AsyncGenerator<WireRelease[], void> {
  const iterator = messages[Symbol.asyncIterator]();
  let next = iterator.next();
  for (let result = await next; !result.done; result = await next) {
    const releases: WireRelease[] = [];
    for (let arrived: IteratorResult<{ releases: WireRelease[] }> | void = result; arrived && !arrived.done; ) {
      releases.push(...arrived.value.releases);
      next = iterator.next();
      // A failure is thrown by the next wait, after the releases before it.
      const settled = next.catch(() => {});
      arrived = releases.length < MAX_BATCH_SIZE && arrived.value.releases.length > 0 ? await Promise.race([settled, yieldToEventLoop()]) : undefined;
    }
    yield releases;
  }
}

/**
 * Yields the verified releases of one node after another, and undefined whenever a stream fails, stalls or lies.
 * Each stream starts at `getNextRound()`. Of the rounds that polls have overtaken, only the last is yielded.
 * `onProgress` is called between the releases of a batch.
 */
async function* readStreams(
  nodes: NodePool, schedule: Schedule, scope: Scope, getNextRound: () => number, onProgress: () => void,
): AsyncGenerator<Release | undefined, never> {
  const { genesis } = nodes.chain;
  const getBatchEntry = async (round: number) => {
    onProgress();
    await yieldToEventLoop();
    return schedule.waitEntry(scope, round);
  };
  for (let failureCount = 0; ; failureCount++) {
    let round = getNextRound();
    // Preparing before the wait for a round keeps a key change off the live path.
    const prepareRound = async () => prepareVerifier(nodes.chain, await schedule.waitEntry(scope, round), round);
    let verifyRelease: ((release: WireRelease) => Release) | undefined = await prepareRound();
    const [endpoint] = nodes.listCandidates(RELEASE_ROLES, (await schedule.waitEntry(scope, round)).keypers);
    const stream = new Scope(scope.signal);
    // The timeout grows, so that a link slower than STALL_TIMEOUT_MS still makes progress.
    stream.setTimeout(clampTimeUntil(genesis.getTriggerTimeMs(round), MAX_FIRST_WAIT_MS) + STALL_TIMEOUT_MS * Math.min(failureCount + 1, 10));
    try {
      for await (const releases of mergeArrivedMessages(endpoint.rounds.watchRounds({ firstRound: BigInt(round) }, { signal: stream.signal }))) {
        if (releases.length === 0) continue;
        stream.setTimeout(Infinity); // A slow consumer is no fault of the node.
        for (const firstRound = round; round < firstRound + releases.length; verifyRelease = undefined) {
          scope.signal.throwIfAborted();
          if (round + 1 < getNextRound()) {
            round++;
            continue;
          }
          const batch = releases.slice(round - firstRound, round - firstRound + MAX_BATCH_SIZE);
          for (const release of verifyRelease && batch.length === 1 ? [verifyRelease(batch[0])] : await verifyReleases(nodes.chain, getBatchEntry, round, batch)) {
            scope.signal.throwIfAborted();
            if (round + 1 >= getNextRound()) yield release;
            // A backlog arrives at once, and verifying it takes seconds.
            await yieldToEventLoop();
            failureCount = 0;
            round++;
          }
        }
        verifyRelease = await prepareRound();
        stream.setTimeout(genesis.periodMs + STALL_TIMEOUT_MS);
      }
    } catch {
      // Whatever has failed, the next node continues.
    } finally {
      stream.end();
    }
    scope.signal.throwIfAborted();
    nodes.markFailed(endpoint);
    nodes.refreshRoster(scope.signal);
    // A promise that never settled would retain the result of every race that it has lost.
    yield undefined;
    await scope.sleep(getBackoffMs(failureCount));
  }
}
